//! Random rows are born and die, and every slice of every version must be what a plain map of the live rows gives.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Int64Array, RecordBatch};
use itertools::Itertools;
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;
use silt_cells::{CellLayout, CellRun, RollupCells, RowChange, SliceRequest, ValueSet};
use silt_core::{ColumnType, Datum, Numeric, Result, Value};
use silt_host::ByteBudget;
use silt_part::{Vector, arrow_type};

const HOUR: i64 = 3_600_000_000;
const MEASURES: usize = 3;

/// A key's type, and the values that it may have.
struct KeyPool {
    ty: ColumnType,
    values: Vec<Value>,
}

impl KeyPool {
    fn random(rng: &mut StdRng, most_values: usize) -> Self {
        let numeric = |text: String| Value::from(&Numeric::parse(text.as_bytes()).unwrap());
        let kind = rng.random_range(0..14);
        let count = *[1, 3, 20, most_values, most_values, most_values].choose(rng).unwrap();
        let has_null = rng.random();
        let value = |_| {
            let near = rng.random_range(-(count as i64)..=count as i64);
            match kind {
                0 => (ColumnType::Boolean, Value::Int(near & 1)),
                1 => (ColumnType::Int, Value::Int(near)),
                2 => (ColumnType::BigInt, Value::Int(rng.random())),
                3 => (
                    ColumnType::BigInt,
                    Value::Int(*[i64::MIN, i64::MAX, i64::MAX - 1, near * 50, near].choose(rng).unwrap()),
                ),
                4 => (ColumnType::TimestampTz, Value::Int(near * HOUR)),
                5 => (ColumnType::Date, Value::Int(near * 1000)),
                6 => (ColumnType::Text, Value::Bytes("é\0".repeat(near.unsigned_abs() as usize % 7).into())),
                7 => (ColumnType::Text, Value::Bytes(format!("a long prefix {near}").into())),
                8 => (ColumnType::Uuid, Value::Bytes(rng.random::<[u8; 16]>().to_vec().into())),
                9 => (ColumnType::Numeric { precision: 12, scale: 2 }, Value::Decimal(near.into())),
                10 => {
                    (ColumnType::Numeric { precision: 38, scale: 2 }, Value::Decimal(i128::from(near) << (near & 64)))
                }
                11 if near == 0 => (ColumnType::AnyNumeric, numeric("NaN".to_owned())),
                11 => (
                    ColumnType::AnyNumeric,
                    numeric(format!("{}{}", near / 4, ["", ".0", ".00", "e40"][near as usize % 4])),
                ),
                12 => (ColumnType::Bytea, Value::Bytes(vec![near as u8; near as usize % 3].into())),
                _ => (ColumnType::Double, Value::Float(*[0.0, -0.0, f64::NAN, near as f64].choose(rng).unwrap())),
            }
        };
        let (types, mut values): (Vec<_>, Vec<_>) = (0..count).map(value).unzip();
        if has_null {
            values.push(Value::Null);
        }
        Self { ty: types[0], values }
    }

    fn random_set(&self, rng: &mut StdRng) -> ValueSet {
        let bound = |rng: &mut StdRng| match (self.values.choose(rng).unwrap().clone(), rng.random_range(0..5)) {
            (Value::Null, _) | (_, 0) => Unbounded,
            (value, 1 | 2) => Excluded(value),
            (value, _) => Included(value),
        };
        let ranges = (0..rng.random_range(0..5)).map(|_| {
            let low = bound(rng);
            (low.clone(), if rng.random() { low } else { bound(rng) })
        });
        ValueSet { ranges: ranges.collect(), has_null: rng.random() }
    }
}

fn contains(set: &ValueSet, value: &Value) -> bool {
    let reaches = |bound: &Bound<Value>, inside| match bound {
        Included(bound) if value.as_datum().total_cmp(bound.as_datum()).is_eq() => true,
        Included(bound) | Excluded(bound) => value.as_datum().total_cmp(bound.as_datum()) == inside,
        Unbounded => true,
    };
    match value {
        Value::Null => set.has_null,
        _ => set.ranges.iter().any(|(low, high)| reaches(low, 1.cmp(&0)) && reaches(high, 0.cmp(&1))),
    }
}

#[derive(Clone)]
struct ModelRow {
    /// Positions in the pools.
    keys: Vec<usize>,
    measures: [i128; MEASURES],
}

type Groups = BTreeMap<Vec<String>, Vec<i128>>;

struct Model {
    pools: Vec<KeyPool>,
    layout: CellLayout,
    largest_sum: i128,
}

impl Model {
    fn random(rng: &mut StdRng, keys: usize, most_values: usize) -> Self {
        let pools = (0..keys).map(|_| KeyPool::random(rng, most_values)).collect_vec();
        let mut layout =
            CellLayout::new(&pools.iter().map(|pool| arrow_type(pool.ty)).collect_vec(), MEASURES).unwrap();
        if keys > 0 && rng.random() {
            layout = layout.with_periods(rng.random_range(0..keys), *[3, 24 * HOUR].choose(rng).unwrap());
        }
        Self { pools, layout, largest_sum: 1 << [1, 20, 62, 100].choose(rng).unwrap() }
    }

    fn random_row(&self, rng: &mut StdRng) -> ModelRow {
        ModelRow {
            keys: self.pools.iter().map(|pool| rng.random_range(0..pool.values.len())).collect(),
            measures: [1, rng.random_range(-2..3), rng.random_range(-self.largest_sum..self.largest_sum)],
        }
    }

    fn batch(&self, rows: &[ModelRow]) -> RecordBatch {
        let key = |(key, pool): (usize, &KeyPool)| {
            Vector::arrow_of(pool.ty, rows.iter().map(|row| pool.values[row.keys[key]].as_datum())).unwrap()
        };
        let narrow = |at: usize| Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.measures[at] as i64)));
        let wide = Arc::new(Decimal128Array::from_iter_values(rows.iter().map(|row| row.measures[2])));
        let columns = self.pools.iter().enumerate().map(key).chain([narrow(0) as ArrayRef, narrow(1), wide]);
        RecordBatch::try_from_iter(columns.map(|column| ("", column))).unwrap()
    }

    fn random_request(&self, rng: &mut StdRng) -> SliceRequest {
        let mut some_of =
            |count: usize| (0..rng.random_range(0..=count)).map(|_| rng.random_range(0..count)).collect_vec();
        let [tested, keys, measures] = [self.pools.len(), self.pools.len(), MEASURES].map(&mut some_of);
        let conditions = tested.into_iter().map(|key| (key, self.pools[key].random_set(rng))).collect();
        SliceRequest { conditions, keys, measures, needs_only_ends: false }
    }

    fn whole(&self) -> SliceRequest {
        SliceRequest { keys: (0..self.pools.len()).collect(), measures: (0..MEASURES).collect(), ..Default::default() }
    }

    fn expected(&self, rows: &[ModelRow], request: &SliceRequest) -> Groups {
        let mut groups = Groups::new();
        for row in rows {
            let value = |key: usize| &self.pools[key].values[row.keys[key]];
            if request.conditions.iter().all(|(key, set)| contains(set, value(*key))) {
                let keys = request.keys.iter().map(|&key| format!("{:?}", value(key))).collect();
                let sums = groups.entry(keys).or_insert_with(|| vec![0; request.measures.len()]);
                sums.iter_mut().zip(&request.measures).for_each(|(sum, &measure)| *sum += row.measures[measure]);
            }
        }
        groups
    }
}

fn groups_in(batches: &[RecordBatch], request: &SliceRequest) -> Groups {
    let mut groups = Groups::new();
    for batch in batches {
        let columns = batch.columns().iter().map(|column| Vector::from_arrow(column).unwrap()).collect_vec();
        let (keys, measures) = columns.split_at(request.keys.len());
        for row in 0..batch.num_rows() {
            let sum = |sums: &Vector| match sums.get(row) {
                Datum::Int(count) => count.into(),
                Datum::Decimal(sum) => sum,
                other => panic!("{other:?} is no sum"),
            };
            let key = keys.iter().map(|key| format!("{:?}", key.get(row).to_value())).collect();
            assert!(groups.insert(key, measures.iter().map(sum).collect()).is_none(), "a group came twice");
        }
    }
    groups
}

fn wait<T>(work: impl Future<Output = T> + Send) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}

/// Whatever is left out, each group must have its least and greatest value and its null, and all that it has must be exact.
fn check_ends(model: &Model, cells: &RollupCells, live: &[ModelRow], mut request: SliceRequest) -> Result<usize> {
    let Some(pool) = model.pools.last() else { return Ok(0) };
    request.keys.push(model.pools.len() - 1);
    request.needs_only_ends = true;
    let found = groups_in(&wait(cells.slice(&request))?, &request);
    let expected = model.expected(live, &request);
    assert!(found.iter().all(|(key, sums)| expected.get(key) == Some(sums)), "{request:?}");
    let values = BTreeMap::from_iter(pool.values.iter().map(|value| (format!("{value:?}"), value.as_datum())));
    let value = |key: &&Vec<String>| values[&key[key.len() - 1]];
    for (_, group) in &expected.keys().chunk_by(|key| &key[..key.len() - 1]) {
        let (nulls, others): (Vec<_>, Vec<_>) = group.partition(|key| value(key).is_null());
        let order = |a: &&Vec<String>, b: &&Vec<String>| value(a).total_cmp(value(b));
        for equals in [nulls, others.iter().copied().min_set_by(order), others.iter().copied().max_set_by(order)] {
            assert!(equals.is_empty() || equals.iter().any(|&key| found.contains_key(key)), "{request:?}");
        }
    }
    Ok(found.len())
}

fn check_history(seed: u64, keys: usize, most_rows: usize, steps: usize) -> Result<u64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let model = Model::random(rng, keys, most_rows);
    let (layout, budget) = (&model.layout, ByteBudget::default());
    let mut cells = RollupCells::new(layout.clone(), budget.clone());
    let (mut live, mut versions) = (Vec::<ModelRow>::new(), Vec::new());
    for _ in 0..steps {
        let born =
            (0..rng.random_range(0..=most_rows) >> rng.random_range(0..3)).map(|_| model.random_row(rng)).collect_vec();
        live.extend(born.iter().cloned());
        let deaths = if rng.random_ratio(1, 12) { live.len() } else { rng.random_range(0..=live.len() / 3) };
        let died = (0..deaths).map(|_| live.swap_remove(rng.random_range(0..live.len()))).collect_vec();
        let changes = [(RowChange::Died, model.batch(&died)), (RowChange::Born, model.batch(&born))];
        for changes in changes.chunks(rng.random_range(1..=2)) {
            let run = CellRun::sum(layout, changes, &budget)?;
            cells.push(if rng.random() { run } else { CellRun::from_bytes(layout, &run.to_bytes(), &budget)? });
        }
        for _ in 0..rng.random_range(0..4) {
            cells.merge_step()?;
        }
        versions.push((cells.clone(), live.clone()));
    }
    let most_cells = versions.iter().map(|(cells, _)| cells.cells()).max().unwrap_or(0);
    for (cells, live) in versions {
        let request = model.random_request(rng);
        let expected = model.expected(&live, &request);
        assert!(groups_in(&wait(cells.slice(&request))?, &request) == expected, "seed {seed}: {request:?}");
        check_ends(&model, &cells, &live, request.clone())?;
        let sent = wait(cells.slice_run(&request))?.to_bytes();
        let received = CellRun::from_bytes(&layout.of_slice(&request), &sent, &budget)?.to_batches(layout, &request)?;
        assert!(groups_in(&received, &request) == expected, "seed {seed}: {request:?}");
    }

    let pieces: Vec<_> = cells.clone().into_pieces().try_collect()?;
    let whole = CellRun::end_to_end(&pieces).to_bytes();
    drop(pieces);
    if rng.random() {
        cells = RollupCells::new(layout.clone(), budget.clone());
        cells.push(CellRun::from_bytes(layout, &whole, &budget)?);
    }
    while cells.settle_step()? {}
    let expected = model.expected(&live, &model.whole());
    assert_eq!(cells.cells(), expected.len() as u64, "seed {seed}: a dead cell is left, or a key is there twice");
    assert!(groups_in(&wait(cells.slice(&model.whole()))?, &model.whole()) == expected, "seed {seed}");
    assert_eq!(budget.used_bytes(), cells.size_bytes());
    drop(cells);
    assert_eq!(budget.used_bytes(), 0);
    Ok(most_cells)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 400, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn small_rollups_agree_with_the_model(seed: u64, keys in 0_usize..7, most_rows in 1_usize..400) {
        check_history(seed, keys, most_rows, 16).unwrap();
    }
}

#[test]
fn rollups_of_many_blocks_agree_with_the_model_in_the_middle_of_merges() {
    let most_cells = (0..12).map(|seed| check_history(seed, 2 + seed as usize % 4, 90_000, 8).unwrap());
    assert!(most_cells.filter(|&cells| cells > 150_000).count() >= 4, "too few rollups had many blocks");
}

/// Two keys, each of which is one of the integers below `values`.
fn of_integers(values: i64) -> Model {
    let pool = || KeyPool { ty: ColumnType::BigInt, values: (0..values).map(Value::Int).collect() };
    let layout = CellLayout::new(&[ColumnType::BigInt; 2].map(arrow_type), MEASURES).unwrap();
    Model { pools: vec![pool(), pool()], layout, largest_sum: 1 }
}

fn row(group: usize, value: usize, sum: i128) -> ModelRow {
    ModelRow { keys: vec![group, value], measures: [1, 0, sum] }
}

#[test]
fn a_maximum_is_found_below_any_number_of_dead_ones() -> Result<()> {
    let (model, budget) = (of_integers(1000), ByteBudget::default());
    let rows = (0..2000).map(|at| row(at % 2, at / 2, 7)).collect_vec();
    for (deaths, groups_found) in [(0, 4), (6, 4), (7, 4), (124, 4), (125, 1875), (2000, 0)] {
        let (live, dead) = rows.split_at(rows.len() - deaths);
        let mut cells = RollupCells::new(model.layout.clone(), budget.clone());
        cells.push(CellRun::sum(&model.layout, &[(RowChange::Born, model.batch(&rows))], &budget)?);
        cells.push(CellRun::sum(&model.layout, &[(RowChange::Died, model.batch(dead))], &budget)?);
        let request = SliceRequest { keys: vec![0], measures: vec![0, 2], ..Default::default() };
        assert_eq!(check_ends(&model, &cells, live, request)?, groups_found);
    }
    Ok(())
}

#[test]
fn a_sum_never_wraps_and_a_row_never_dies_twice() -> Result<()> {
    let (model, budget) = (of_integers(2), ByteBudget::default());
    let run = |change, rows: &[ModelRow]| CellRun::sum(&model.layout, &[(change, model.batch(rows))], &budget);
    assert!(run(RowChange::Born, &[row(0, 0, i128::MAX), row(0, 0, 1)]).unwrap_err().message.contains("128 bits"));
    let mut cells = RollupCells::new(model.layout.clone(), budget.clone());
    cells.push(run(RowChange::Born, &[row(0, 0, i128::MAX), row(0, 1, 1)])?);
    assert_eq!(wait(cells.slice(&model.whole()))?[0].num_rows(), 2);
    let total = SliceRequest { measures: vec![2], ..Default::default() };
    assert!(wait(cells.slice(&total)).unwrap_err().message.contains("128 bits"));
    cells.push(run(RowChange::Died, &[row(1, 1, 0)])?);
    assert!(wait(cells.slice(&model.whole())).unwrap_err().message.contains("never had"));
    Ok(())
}

#[test]
fn a_stream_of_small_runs_leaves_few_runs_of_small_cells_within_the_budget() -> Result<()> {
    let (model, budget) = (of_integers(1000), ByteBudget::new(1 << 20));
    let mut cells = RollupCells::new(model.layout.clone(), budget.clone());
    let mut add = |value| {
        let rows = model.batch(&(0..500).map(|group| row(group, value, 1)).collect_vec());
        cells.push(CellRun::sum(&model.layout, &[(RowChange::Born, rows)], &budget)?);
        while cells.merge_step()? {}
        assert!(cells.runs().count() < 24 && budget.used_bytes() <= budget.limit_bytes());
        Result::<()>::Ok(())
    };
    assert!((0..1000).try_for_each(&mut add).unwrap_err().message.contains("bytes of memory"));
    assert!(cells.cells() > budget.limit_bytes() / 16, "{} cells fitted", cells.cells());
    let count = SliceRequest { measures: vec![0], ..Default::default() };
    assert_eq!(groups_in(&wait(cells.slice(&count))?, &count)[&Vec::new()], [cells.cells().into()]);
    Ok(())
}

#[test]
fn the_ends_of_a_group_are_found_even_if_each_stretch_has_one_cell() -> Result<()> {
    let (model, budget) = (of_integers(1000), ByteBudget::default());
    let rows = (0..1000).map(|value| row(value * 7 % 1000, value, 7)).collect_vec();
    for (deaths, groups_found) in [(0, 2), (2, 2), (3, 2), (62, 2), (63, 937), (999, 1), (1000, 0)] {
        for (live, dead) in [rows.split_at(rows.len() - deaths), (&rows[deaths..], &rows[..deaths])] {
            let mut cells = RollupCells::new(model.layout.clone(), budget.clone());
            cells.push(CellRun::sum(&model.layout, &[(RowChange::Born, model.batch(&rows))], &budget)?);
            cells.push(CellRun::sum(&model.layout, &[(RowChange::Died, model.batch(dead))], &budget)?);
            let request = SliceRequest { measures: vec![0, 2], ..Default::default() };
            assert_eq!(check_ends(&model, &cells, live, request)?, groups_found, "{deaths}");
        }
    }
    Ok(())
}
