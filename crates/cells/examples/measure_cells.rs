//! Times the summing, merging and slicing of rollups of several shapes, on one core.
//!
//! `cargo run --release --example measure_cells [ROWS]`

use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use itertools::Itertools;
use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};
use silt_cells::{CellLayout, CellRun, RollupCells, RowChange, SliceRequest, ValueSet};
use silt_core::{Result, Value};
use silt_host::{ByteBudget, thread_cpu_time};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOUR: i64 = 3_600_000_000;
const HOURS: i64 = 17 * 24;
const OWNERS: usize = 4;
const BUILD_ROWS: usize = 1 << 16;
const STREAMED_ROWS: usize = 2_000_000;

fn column(name: &str, rows: usize, hours: std::ops::Range<i64>, rng: &mut SmallRng) -> ArrayRef {
    let zipf = |values: f64| Zipf::new(values, 1.0).expect("it has values");
    let [games, countries, players] = [200.0, 60.0, 1e6].map(zipf);
    let amounts = LogNormal::new(1500_f64.ln(), 1.0).expect("its spread is positive");
    let numbers = (0..rows).map(|_| match name {
        "rows" => 1,
        "hour" => rng.random_range(hours.clone()) * HOUR,
        "game" => games.sample(rng) as i64,
        "country" => countries.sample(rng) as i64,
        "platform" | "status" => rng.random_range(0..6),
        "player" if rng.random() => players.sample(rng) as i64,
        "player" => rng.random_range(0..1_000_000),
        "amount" => amounts.sample(rng) as i64,
        _ => rng.random_range(0..1 << 31),
    });
    if matches!(name, "country" | "platform" | "status") {
        let words = (0..=60).map(|number| format!("{name}{number}")).collect_vec();
        return Arc::new(StringViewArray::from_iter_values(numbers.map(|number| &words[number as usize])));
    }
    Arc::new(Int64Array::from_iter_values(numbers))
}

struct TimedRollup {
    keys: Vec<&'static str>,
    cells: RollupCells,
    rng: SmallRng,
}

impl TimedRollup {
    fn new(keys: &'static str) -> Result<Self> {
        let keys = keys.split(' ').collect_vec();
        let mut rng = SmallRng::from_os_rng();
        let types = keys.iter().map(|key| column(key, 0, 0..1, &mut rng).data_type().clone()).collect_vec();
        let mut layout = CellLayout::new(&types, 3)?;
        if let Some(bucket @ 1..) = keys.iter().position(|&key| key == "hour") {
            layout = layout.with_periods(bucket, 24 * HOUR);
        }
        Ok(Self { keys, cells: RollupCells::new(layout, ByteBudget::default()), rng })
    }

    fn rows(&mut self, rows: usize, hours: std::ops::Range<i64>) -> RecordBatch {
        let names = self.keys.iter().chain(&["rows", "amount", "tag"]);
        let columns = names.map(|name| (name, column(name, rows, hours.clone(), &mut self.rng)));
        RecordBatch::try_from_iter(columns).expect("the columns are equally long")
    }

    /// Each owner sums its part of each step, and sends a holder the run. See journal/one-way-to-reuse.md.
    fn feed_from_owners(&mut self, step_rows: usize) -> Result<()> {
        let [mut at_owners, mut at_holder] = [Duration::ZERO; 2];
        let (mut cells, mut bytes, budget) = (0, 0, ByteBudget::default());
        for _ in 0..STREAMED_ROWS / step_rows * OWNERS {
            let batch = self.rows(step_rows / OWNERS, HOURS - 168..HOURS);
            let began = thread_cpu_time();
            let run = CellRun::sum(self.cells.layout(), &[(RowChange::Born, batch)], &budget)?;
            let (sent, sent_at) = (run.to_bytes(), thread_cpu_time());
            self.cells.push(CellRun::from_bytes(self.cells.layout(), &sent, &budget)?);
            while self.cells.merge_step()? {}
            at_owners += sent_at - began;
            at_holder += thread_cpu_time() - sent_at;
            (cells, bytes) = (cells + run.cells(), bytes + sent.len());
        }
        let [at_owners, at_holder, cells, bytes] =
            [at_owners.as_nanos() as f64, at_holder.as_nanos() as f64, cells as f64, bytes as f64]
                .map(|all| all / STREAMED_ROWS as f64);
        println!(
            "  from owners, {step_rows} at once: {at_owners:.0} + {at_holder:.0} ns a row at owners and a holder; {cells:.2} cells and {bytes:.1} bytes sent"
        );
        Ok(())
    }

    fn feed(
        &mut self,
        what: &str,
        rows: usize,
        at_once: usize,
        hours: impl Fn(usize) -> std::ops::Range<i64>,
    ) -> Result<()> {
        let [mut summing, mut merging] = [Duration::ZERO; 2];
        for start in (0..rows).step_by(at_once) {
            let batch = self.rows(at_once, hours(start));
            let began = thread_cpu_time();
            let run = CellRun::sum(self.cells.layout(), &[(RowChange::Born, batch)], &ByteBudget::default())?;
            let summed = thread_cpu_time();
            self.cells.push(run);
            while self.cells.merge_step()? {}
            summing += summed - began;
            merging += thread_cpu_time() - summed;
        }
        let [summing, merging] = [summing, merging].map(|time| time.as_nanos() as f64 / rows as f64);
        let (cells, runs) = (self.cells.cells(), self.cells.runs().count());
        let bytes = self.cells.size_bytes() as f64 / cells as f64;
        println!(
            "  {what}: {summing:.0} + {merging:.0} ns a row to sum and merge; {cells} cells of {bytes:.1} bytes in {runs} runs"
        );
        Ok(())
    }

    async fn read(&self, hours: i64, game: Option<i64>, groups: &str) -> Result<()> {
        let key = |name: &str| self.keys.iter().position(|&key| key == name);
        let set = |low, high| ValueSet { has_null: false, ranges: vec![(Included(Value::Int(low)), high)] };
        let Some(keys) = groups.split_whitespace().map(key).collect() else { return Ok(()) };
        let mut conditions = Vec::from_iter(key("hour").map(|key| (key, set((HOURS - hours) * HOUR, Unbounded))));
        if let Some(game) = game {
            let Some(key) = key("game") else { return Ok(()) };
            conditions.push((key, set(game, Included(Value::Int(game)))));
        }
        let request =
            SliceRequest { conditions, keys, measures: vec![0, 1], needs_only_ends: groups.ends_with("amount") };
        let (mut times, mut found) = (Vec::new(), 0);
        for _ in 0..5 {
            let began = Instant::now();
            found = self.cells.slice(&request).await?.iter().map(RecordBatch::num_rows).sum();
            times.push(began.elapsed());
        }
        times.sort();
        let began = Instant::now();
        let visited = self.cells.cells_visited(&request);
        let (estimating, median) = (began.elapsed(), times[2]);
        let each = median.as_nanos() as f64 / visited as f64;
        println!(
            "    {hours} h, game {game:?}, by [{groups}]: {median:.0?}, {each:.1} ns for each of {visited} cells, {found} groups; estimate {estimating:.0?}"
        );
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let rows = std::env::args().nth(1).map_or(30_000_000, |rows| rows.parse().expect("a number of rows"));
    for keys in ["status", "game hour status", "game country platform hour", "hour platform player", "game hour amount"]
    {
        println!("{keys}");
        let mut rollup = TimedRollup::new(keys)?;
        let hour_of = |row: usize| row as i64 * HOURS / rows as i64;
        rollup.feed("build", rows, BUILD_ROWS, |row| hour_of(row)..hour_of(row + BUILD_ROWS) + 1)?;
        for at_once in [16_000, 1000] {
            rollup.feed(&format!("a week's, {at_once} at once"), STREAMED_ROWS, at_once, |_| HOURS - 168..HOURS)?;
            rollup.feed_from_owners(at_once)?;
        }
        for (hours, game) in [(24, Some(7)), (168, Some(7)), (24, None), (168, None)] {
            for groups in ["", "hour", "status", "country platform", "player", "platform player", "game amount"] {
                rollup.read(hours, game, groups).await?;
            }
        }
    }
    Ok(())
}
