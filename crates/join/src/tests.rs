//! Each kind of join, with little memory, against DataFusion's own with all that it wants.

use datafusion::arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, Schema};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{JoinType, NullEquality};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, lit};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::joins::PartitionMode;
use datafusion::physical_plan::joins::utils::{JoinFilter, build_join_schema};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{Partitioning, collect, collect_partitioned};
use datafusion::prelude::SessionConfig;
use itertools::{Itertools, iproduct};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use silt_spill::SpillFolder;
use tempfile::TempDir;

use super::*;

const KINDS: [JoinType; 10] = {
    use JoinType::*;
    [Inner, Left, Right, Full, LeftSemi, RightSemi, LeftAnti, RightAnti, LeftMark, RightMark]
};
const MEMORY_BYTES: usize = 64 << 10;
const PARTITIONS: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Keys {
    Even,
    SomeNull,
    AllNull,
    /// Nine rows in ten have one key.
    Hot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Partitioned,
    Collected,
    NotIn,
    NestedLoop,
}

/// Rows of a key, its text, a number under 1,000 and a list.
fn table(rows: usize, keys: Keys, random: &mut StdRng) -> Plan {
    let mut batch = |len: usize| {
        let mut key = || match keys {
            Keys::AllNull => None,
            Keys::SomeNull if random.random_ratio(1, 10) => None,
            Keys::Hot if random.random_ratio(9, 10) => Some(7),
            _ => Some(random.random_range(0..3000_i64)),
        };
        let keys = (0..len).map(|_| key()).collect_vec();
        let texts = keys.iter().map(|key| key.map(|key| key.to_string().repeat(key as usize % 9)));
        let numbers = (0..len).map(|_| random.random_range(0..1000_i64)).collect_vec();
        let lists = numbers.iter().map(|&number| Some(vec![Some(number); number as usize % 3]));
        let columns: [(&str, ArrayRef); 4] = [
            ("k", Arc::new(Int64Array::from(keys.clone()))),
            ("t", Arc::new(StringViewArray::from_iter(texts))),
            ("n", Arc::new(Int64Array::from(numbers.clone()))),
            ("l", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists))),
        ];
        RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, name != "n"))).unwrap()
    };
    let partitions = (0..PARTITIONS).map(|_| (0..4).map(|_| batch(rows / PARTITIONS / 4)).collect_vec()).collect_vec();
    MemorySourceConfig::try_new_exec(&partitions, partitions[0][0].schema(), None).unwrap()
}

fn column(name: &str, index: usize) -> Arc<dyn PhysicalExpr> {
    Arc::new(Column::new(name, index))
}

/// It passes about one pair in two thousand.
fn rare_filter() -> JoinFilter {
    let sum = Arc::new(BinaryExpr::new(column("a", 0), Operator::Plus, column("b", 1)));
    let schema = Schema::new(["a", "b"].map(|name| Field::new(name, DataType::Int64, true)).to_vec());
    let condition = Arc::new(BinaryExpr::new(sum, Operator::Lt, lit(30_i64)));
    JoinFilter::new(condition, JoinFilter::build_column_indices(vec![2], vec![2]), Arc::new(schema))
}

/// The same seed gives the same join.
async fn join(kind: JoinType, method: Method, sides: [(usize, Keys); 2], seed: u64) -> Plan {
    let random = &mut StdRng::seed_from_u64(seed);
    let is_not_in = method == Method::NotIn;
    let keys = match random.random_range(0..3) {
        0 if !is_not_in => vec![column("k", 0), column("t", 1)],
        1 => vec![column("t", 1)],
        _ => vec![column("k", 0)],
    };
    let mut inputs = Vec::<Plan>::new();
    for (rows, distribution) in sides {
        let rows = table(rows, distribution, random);
        inputs.push(match method {
            Method::Partitioned => {
                let exchange = RepartitionExec::try_new(rows.clone(), Partitioning::Hash(keys.clone(), PARTITIONS));
                let divided = collect_partitioned(Arc::new(exchange.unwrap()), Arc::default()).await.unwrap();
                MemorySourceConfig::try_new_exec(&divided, rows.schema(), None).unwrap()
            }
            _ if inputs.is_empty() => Arc::new(CoalescePartitionsExec::new(rows)),
            _ => rows,
        });
    }
    let (left, right) = inputs.into_iter().collect_tuple().unwrap();

    let has_many_pairs = method == Method::NestedLoop || matches!(sides, [(_, Keys::Hot), (_, Keys::Hot)]);
    let returns_pairs = kind == JoinType::Inner || kind.is_outer();
    let filter = (!is_not_in && (random.random() || (has_many_pairs && returns_pairs))).then(rare_filter);
    let columns = build_join_schema(&left.schema(), &right.schema(), &kind).1.len();
    let kept = random.random_bool(0.7).then(|| (0..columns).rev().filter(|_| random.random_bool(0.4)).collect_vec());
    if method == Method::NestedLoop {
        return Arc::new(NestedLoopJoinExec::try_new(left, right, filter, &kind, kept).unwrap());
    }
    let mode = if method == Method::Partitioned { PartitionMode::Partitioned } else { PartitionMode::CollectLeft };
    let are_nulls_equal = !is_not_in && random.random_bool(0.3);
    let nulls = if are_nulls_equal { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
    let on = keys.iter().cloned().zip(keys.iter().cloned()).collect();
    Arc::new(HashJoinExec::try_new(left, right, on, filter, &kind, kept, mode, nulls, is_not_in).unwrap())
}

fn short_of_memory() -> (Arc<TaskContext>, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let files = SpillFolder::open(Some(folder.path()), u64::MAX, std::time::Duration::ZERO).unwrap();
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(MEMORY_BYTES, 1.0).build_arc().unwrap();
    let config = SessionConfig::new().with_extension(Arc::new(files));
    (Arc::new(TaskContext::default().with_session_config(config).with_runtime(runtime)), folder)
}

async fn sorted_rows(plan: Plan, context: Arc<TaskContext>) -> Vec<Vec<u8>> {
    let fields = plan.schema().fields().iter().map(|field| SortField::new(field.data_type().clone())).collect();
    let converter = RowConverter::new(fields).unwrap();
    let rows_of = |batch: RecordBatch| match batch.columns() {
        [] => vec![Vec::new(); batch.num_rows()],
        columns => converter.convert_columns(columns).unwrap().iter().map(|row| row.data().to_vec()).collect(),
    };
    collect(plan, context).await.unwrap().into_iter().flat_map(rows_of).sorted().collect()
}

async fn assert_spills_rightly(kind: JoinType, method: Method, sides: [(usize, Keys); 2], seed: u64) {
    let expected = sorted_rows(join(kind, method, sides, seed).await, Arc::default()).await;
    let (context, _folder) = short_of_memory();
    let plan = wrap_joins(join(kind, method, sides, seed).await).unwrap();
    let found = sorted_rows(plan.clone(), context.clone()).await;
    let case = format!("{kind}, {method:?}, {sides:?}, seed {seed}");
    assert!(found == expected, "{case}: {} rows, and not {}", found.len(), expected.len());
    // Without its repeats, a side with a hot key may fit.
    assert!(
        plan.metrics().unwrap().spill_count() > Some(0) || matches!(sides[0].1, Keys::Hot | Keys::AllNull),
        "{case}"
    );
    drop(plan);
    assert_eq!(context.memory_pool().reserved(), 0, "{case}");
}

const SIDES: [[(usize, Keys); 2]; 8] = [
    [(3000, Keys::Even), (3000, Keys::Even)],
    [(3000, Keys::SomeNull), (3000, Keys::SomeNull)],
    [(3000, Keys::SomeNull), (24, Keys::Even)],
    [(3000, Keys::SomeNull), (0, Keys::Even)],
    [(3000, Keys::Hot), (3000, Keys::SomeNull)],
    [(3000, Keys::Even), (3000, Keys::Hot)],
    [(1200, Keys::Hot), (1200, Keys::Hot)],
    [(3000, Keys::AllNull), (120, Keys::SomeNull)],
];

#[tokio::test]
async fn a_hash_join_that_spills_gives_the_same_rows() {
    for (seed, (kind, method, sides)) in (0..).zip(iproduct!(KINDS, [Method::Partitioned, Method::Collected], SIDES)) {
        assert_spills_rightly(kind, method, sides, seed).await;
    }
}

#[tokio::test]
async fn not_in_heeds_the_nulls_of_every_bucket() {
    for (seed, sides) in (0..).zip(SIDES) {
        assert_spills_rightly(JoinType::LeftAnti, Method::NotIn, sides, seed).await;
    }
}

#[tokio::test]
async fn a_nested_loop_join_that_spills_repeats_and_loses_no_row() {
    for (seed, (kind, probed_rows)) in (0..).zip(iproduct!(KINDS, [0, 24, 1200])) {
        assert_spills_rightly(kind, Method::NestedLoop, [(1200, Keys::Even), (probed_rows, Keys::Even)], seed).await;
    }
}

#[tokio::test]
async fn a_cross_join_that_spills_gives_every_pair() {
    let join = || {
        let [left, right] = [1200, 12].map(|rows| table(rows, Keys::SomeNull, &mut StdRng::seed_from_u64(0)));
        Arc::new(CrossJoinExec::new(Arc::new(CoalescePartitionsExec::new(left)), right))
    };
    let (context, _folder) = short_of_memory();
    assert!(sorted_rows(wrap_joins(join()).unwrap(), context).await == sorted_rows(join(), Arc::default()).await);
}

#[tokio::test]
async fn a_semi_join_meets_a_hot_key_of_the_searched_side_only_a_few_times() {
    let [left, right] = [0, 1].map(|seed| table(1200, Keys::Hot, &mut StdRng::seed_from_u64(seed)));
    let on = vec![(column("k", 0), column("k", 0))];
    let (kind, mode, nulls) = (JoinType::RightSemi, PartitionMode::CollectLeft, NullEquality::NullEqualsNothing);
    let left = Arc::new(CoalescePartitionsExec::new(left));
    let join = HashJoinExec::try_new(left, right, on, None, &kind, None, mode, nulls, false).unwrap();
    let plan = wrap_joins(Arc::new(join)).unwrap();
    assert!(sorted_rows(plan.clone(), Arc::default()).await.len() > 1000);
    assert!(plan.children()[0].metrics().unwrap().sum_by_name("build_input_rows").unwrap().as_usize() < 200);
}

#[tokio::test]
async fn a_large_join_on_integers_with_gaps_uses_an_array_and_gives_the_same_rows() {
    let nulls = [NullEquality::NullEqualsNothing, NullEquality::NullEqualsNull];
    let cases = iproduct!(KINDS, nulls, [false]).chain([(JoinType::LeftAnti, nulls[0], true)]);
    for ((kind, nulls, is_not_in), first) in cases.zip([-5000, i64::MIN, i64::MAX - 199_999].into_iter().cycle()) {
        // The probe side's keys go beyond both ends of the build side's, and may wrap round.
        let side = |margin: i64, null_rows: usize| {
            let mut random = StdRng::seed_from_u64(margin as u64);
            let key =
                |row| (row >= null_rows).then(|| first.wrapping_add(random.random_range(-margin..200_000 + margin)));
            let keys = Arc::new(Int64Array::from_iter((0..20_000).map(key))) as ArrayRef;
            let batch = RecordBatch::try_from_iter_with_nullable([("k", keys, true)]).unwrap();
            let batches = vec![batch.slice(0, 3), batch.slice(3, 19_997)];
            MemorySourceConfig::try_new_exec(&[batches], batch.schema(), None).unwrap()
        };
        let join = || {
            let [left, right] = [side(0, 3), side(900, if is_not_in { 0 } else { 2 })];
            let on = vec![(column("k", 0), column("k", 0))];
            let mode = PartitionMode::CollectLeft;
            Arc::new(HashJoinExec::try_new(left, right, on, None, &kind, None, mode, nulls, is_not_in).unwrap())
        };
        let plan = wrap_joins(join()).unwrap();
        assert!(sorted_rows(plan.clone(), Arc::default()).await == sorted_rows(join(), Arc::default()).await, "{kind}");
        let arrays = plan.children()[0].metrics().unwrap().sum_by_name("array_map_created_count").unwrap();
        assert_eq!(arrays.as_usize() == 1, nulls == NullEquality::NullEqualsNothing);
    }
}

#[tokio::test]
async fn a_join_that_is_dropped_midway_leaves_no_file() {
    let (context, folder) = short_of_memory();
    let files = || std::fs::read_dir(folder.path()).unwrap().count();
    let plan = wrap_joins(join(JoinType::Right, Method::Collected, SIDES[0], 0).await).unwrap();
    let mut batches = plan.execute(0, context.clone()).unwrap();
    batches.next().await.unwrap().unwrap();
    assert!(files() >= 2);
    drop((plan, batches));
    assert_eq!(context.memory_pool().reserved(), 0);
    let removed = async {
        while files() > 0 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), removed).await.unwrap();
}
