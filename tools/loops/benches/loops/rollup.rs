//! A rollup's step: from the rows that died and were born, to merged cells. Fetching those rows from their owners is left out.
//!
//! A step pairs and groups its rows once for all of a table's rollups, and each rollup then sums and merges them. A line has both, for
//! one rollup. The floor adds each row to its cell in an array that has every possible cell.

use std::sync::Arc;

use anyhow::Result;
use datafusion::logical_expr::col;
use datafusion::logical_expr::execution_props::ExecutionProps;
use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_cells::{RollupCells, RowChange, SliceRequest};
use silt_core::catalog::Table;
use silt_core::{Lsn, TableId};
use silt_delta::ChangeStamp;
use silt_host::ByteBudget;
use silt_part::{BLOCK_ROWS, VectorBuilder};
use silt_rollup::stages::{CellRecipe, ChangeSum, ChangedRows, ColumnSet, FeedStep, GroupedRows, Pairing};
use silt_rollup::{RollupDefinition, RollupShape};
use silt_scan::leaf::arrow_schema_of;

use crate::database::lines_of;
use crate::orders::{COLUMNS, COUNTRIES, GAMES, Order, Orders, PLAYERS, STATUSES, TRANSACTION_ROWS};
use crate::orders::{all_columns, columns_named, country_code, schema_of};
use crate::timing::{compare, runtime};

const BUILT_ROWS: usize = 500_000;
const STEPS: usize = 40;
/// That is 25 ms of a stream of 400,000 changes a second.
const STEP_TRANSACTIONS: usize = 80;
const BATCH_ROWS: usize = 4096;
/// The feed has the columns that any of the table's rollups reads.
const FED: [&str; 5] = ["player_id", "game_id", "country", "status", "amount_cents"];

type ChangedOrders = Vec<(ChangeStamp, Order)>;

/// A rollup of the count and the amounts by some keys, and how its floor numbers the cells.
struct Shape {
    name: &'static str,
    keys: &'static [&'static str],
    cells: usize,
    cell_of: fn(&Order) -> usize,
    keys_of: fn(usize) -> String,
}

const SHAPES: [Shape; 2] = [
    // Every update changes the status, so this one can skip none.
    Shape {
        name: "rollup/by_status",
        keys: &["game_id", "country", "status"],
        cells: GAMES * COUNTRIES * STATUSES.len(),
        cell_of: |order| {
            (usize::from(order.game) * COUNTRIES + usize::from(order.country)) * STATUSES.len()
                + usize::from(order.status)
        },
        keys_of: |cell| {
            let (market, status) = (cell / STATUSES.len(), STATUSES[cell % STATUSES.len()]);
            format!("{} {} {status}", market / COUNTRIES, country_code(market % COUNTRIES))
        },
    },
    Shape {
        name: "rollup/by_player",
        keys: &["player_id"],
        cells: PLAYERS,
        cell_of: |order| order.player as usize,
        keys_of: |cell| cell.to_string(),
    },
];

pub fn run(seed: u64) -> Result<()> {
    let mut orders = Orders::new(seed, BUILT_ROWS);
    let built = orders.live.iter().map(|&order| (ChangeStamp::birth(Lsn(1)), order)).collect_vec();
    let steps = (0..STEPS).map(|step| next_step(&mut orders, step)).collect_vec();
    let built_rows = built.chunks(BLOCK_ROWS as usize).map(rows_of).collect_vec();
    let step_rows = steps.iter().map(|step| rows_of(step)).collect_vec();
    let (runtime, pairing) = (runtime()?, Pairing::default());
    for shape in SHAPES {
        let recipe = recipe_of(&shape)?;
        let mut start = recipe.no_cells();
        runtime.block_on(follow(&built_rows, &pairing, &recipe, &mut start))?;
        let (built, changed) = (signed_rows(&shape, &built), signed_rows(&shape, &steps.concat()));
        compare(
            shape.name,
            changed.len(),
            |watch| {
                let mut cells = recipe.no_cells();
                start.runs().for_each(|run| cells.push(run.clone()));
                watch.time(|| runtime.block_on(follow(&step_rows, &pairing, &recipe, &mut cells)))?;
                let keys = (0..shape.keys.len()).collect();
                let all = SliceRequest { conditions: Vec::new(), keys, measures: vec![0, 1], needs_only_ends: false };
                lines_of(&cells.into_run()?.to_batches(&recipe.layout, &all)?)
            },
            |watch| {
                let mut cells = vec![[0; 2]; shape.cells];
                floor(&built, &mut cells);
                watch.time(|| floor(&changed, &mut cells));
                let filled = cells.iter().enumerate().filter(|(_, [rows, _])| *rows != 0);
                filled.map(|(cell, [rows, sum])| format!("{} {rows} {sum}", (shape.keys_of)(cell))).sorted().collect()
            },
        )?;
    }
    Ok(())
}

fn next_step(orders: &mut Orders, number: usize) -> ChangedOrders {
    let (mut died, mut born) = (Vec::new(), Vec::new());
    for transaction in 0..STEP_TRANSACTIONS {
        let lsn = Lsn((2 + number * STEP_TRANSACTIONS + transaction) as u64);
        for (old, new) in (0..TRANSACTION_ROWS).map(|_| orders.change()) {
            died.extend(old.map(|old| (ChangeStamp::death(lsn), old)));
            born.push((ChangeStamp::birth(lsn), new));
        }
    }
    [died, born].concat()
}

fn rows_of(changed: &[(ChangeStamp, Order)]) -> ChangedRows {
    let columns = columns_named(&FED);
    let mut builders = columns.iter().map(|&column| VectorBuilder::new(COLUMNS[column].1.class())).collect_vec();
    for (_, order) in changed {
        order.with_values(&columns, |values| builders.iter_mut().zip(values).for_each(|(to, &value)| to.push(value)));
    }
    let stamps = changed.iter().map(|&(stamp, _)| stamp).collect();
    ChangedRows { stamps, vectors: builders.iter().map(VectorBuilder::finish).collect() }
}

fn recipe_of(shape: &Shape) -> Result<CellRecipe> {
    let table = Table::new(TableId(1), "orders".into(), Arc::new(schema_of(&all_columns())));
    let keys = shape.keys.iter().map(|&key| col(key)).collect();
    let shape = RollupShape { keys, sums: vec![col("amount_cents")], ..RollupShape::default() };
    let definition = Arc::new(RollupDefinition::new(&table, shape, &ExecutionProps::new())?);
    Ok(CellRecipe { layout: definition.layout().clone(), definition, budget: ByteBudget::default() })
}

/// Calls the stages in the order in which a feed and a rollup's holder do.
async fn follow(steps: &[ChangedRows], pairing: &Pairing, recipe: &CellRecipe, cells: &mut RollupCells) -> Result<()> {
    let read = recipe.definition.columns_read();
    let place = |name: &str| FED.iter().position(|&fed| fed == name).expect("the feed has it");
    let columns = read.iter().map(|column| (place(&column.name), column.ty)).collect_vec();
    let (schema, read) = (arrow_schema_of(read), ColumnSet::of(columns.iter().map(|&(place, _)| place)));
    for rows in steps {
        let step = FeedStep::new(Lsn::ZERO, Lsn(u64::MAX), Some(GroupedRows::of(rows, &pairing.unchanged(rows))));
        let mut sum = ChangeSum::new(recipe);
        for change in [RowChange::Died, RowChange::Born] {
            let (picked, _) = step.select(change, step.after, step.until, read)?;
            let batches = picked.chunks(BATCH_ROWS).map(|rows| step.batch(rows, &columns, &schema)).collect_vec();
            sum.add(change, stream::iter(batches).boxed()).await?;
        }
        sum.finish()?.into_iter().for_each(|run| cells.push(run));
        while cells.merge_step()? {}
    }
    Ok(())
}

/// Each row's cell, and what it adds to the count and to the amount.
fn signed_rows(shape: &Shape, changed: &[(ChangeStamp, Order)]) -> Vec<(u32, i32, i32)> {
    let signed = |(stamp, order): &(ChangeStamp, Order)| {
        let sign = if stamp.is_birth() { 1 } else { -1 };
        ((shape.cell_of)(order) as u32, sign, sign * order.amount_cents as i32)
    };
    changed.iter().map(signed).collect()
}

fn floor(rows: &[(u32, i32, i32)], cells: &mut [[i64; 2]]) {
    for &(cell, count, amount) in rows {
        let cell = &mut cells[cell as usize];
        cell[0] += i64::from(count);
        cell[1] += i64::from(amount);
    }
}
