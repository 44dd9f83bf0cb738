//! What the compaction planner costs and gains: `cargo run --release -p silt-fold --example compaction_model`.
//!
//! It plays half an hour of Lanternfall's `orders` on one of eight tablets, with the real planner and make-believe
//! files. One row here stands for 128, and jobs take no time.

use std::collections::{BTreeMap, BinaryHeap};

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use silt_core::{Datum, FileId, JobId};
use silt_fold::FoldSettings;
use silt_fold::plan::compaction::{self, Candidate};

const SCALE: u64 = 128;
const ROW_BYTES: u64 = 100 * SCALE;
const BLOCK_ROWS: usize = 65_536 / SCALE as usize;
/// Time is counted in new orders.
const SECOND: usize = 72_000 / 8 / SCALE as usize;
const DAY: usize = SECOND * 864 / 10;
const HISTORY: usize = 16 * DAY;
const END: usize = HISTORY + 1800 * SECOND;

fn main() {
    println!("dead share  fan-in  file MiB | written/folded  rows read/live: day  week   all | files  jobs/min");
    let defaults = FoldSettings::default;
    let by_dead_fraction =
        [2.0, 0.5, 0.4, 0.3, 0.2, 0.1].map(|max_dead_ratio| FoldSettings { max_dead_ratio, ..defaults() });
    let by_fan_in = [3, 4, 8].map(|fan_in| FoldSettings { fan_in, ..defaults() });
    let by_size = [32, 128, 256].map(|mib| FoldSettings { min_file_bytes: mib << 20, ..defaults() });
    by_dead_fraction.iter().chain(&by_fan_in).chain(&by_size).for_each(play);
}

#[derive(Default)]
struct Tablet {
    /// The orders in each file, sorted, and how many of them are dead.
    files: BTreeMap<FileId, (Vec<usize>, usize)>,
    /// The file that has each order's live row.
    homes: Vec<Option<FileId>>,
    delta: Vec<usize>,
    jobs: u64,
    written: usize,
}

impl Tablet {
    fn change(&mut self, order: usize) {
        if let Some(file) = self.homes[order].take() {
            self.files.get_mut(&file).expect("a live row's file exists").1 += 1;
        }
        self.delta.push(order);
    }

    fn write(&mut self, orders: Vec<usize>, file_bytes: u64) -> usize {
        let orders = orders.into_iter().sorted().dedup().collect_vec();
        let file_rows = ((file_bytes / ROW_BYTES) as usize).next_multiple_of(BLOCK_ROWS);
        (self.jobs, self.written) = (self.jobs + 1, self.written + orders.len());
        for (orders, serial) in orders.chunks(file_rows).zip(0..) {
            let id = FileId { job: JobId(self.jobs), serial };
            orders.iter().for_each(|&order| self.homes[order] = Some(id));
            self.files.insert(id, (orders.to_vec(), 0));
        }
        orders.len()
    }

    fn compact(&mut self, settings: &FoldSettings) {
        let candidates = self.files.iter().map(|(&id, (orders, dead))| Candidate {
            id,
            size_bytes: orders.len() as u64 * ROW_BYTES,
            block_bytes: orders.len().min(BLOCK_ROWS) as u64 * ROW_BYTES * 5 / 2,
            keys: orders.len() as u64 * SCALE,
            markers: 0,
            dead_fraction: *dead as f64 / orders.len() as f64,
            min: Datum::Int(orders[0] as i64),
            max: Datum::Int(orders[orders.len() - 1] as i64),
        });
        let mut live = Vec::new();
        let inputs = compaction::choose(&candidates.collect_vec(), settings.min_file_bytes, settings);
        for id in &inputs {
            let (orders, _) = self.files.remove(id).expect("the planner chose it");
            live.extend(orders.into_iter().filter(|&order| self.homes[order] == Some(*id)));
        }
        if !inputs.is_empty() {
            self.write(live, settings.min_file_bytes);
        }
    }

    /// The rows that a scan of the orders from `first` on cannot skip: some blocks, and the whole delta.
    fn rows_read(&self, first: usize) -> usize {
        let blocks = self.files.values().flat_map(|(orders, _)| orders.chunks(BLOCK_ROWS));
        blocks.filter(|block| block[block.len() - 1] >= first).map(<[_]>::len).sum::<usize>() + self.delta.len()
    }
}

fn play(settings: &FoldSettings) {
    let mut random = StdRng::seed_from_u64(1);
    let mut tablet = Tablet { homes: vec![None; END], ..Tablet::default() };
    tablet.write((0..HISTORY).collect(), settings.min_file_bytes);
    let (mut due, mut folded, mut samples) = (BinaryHeap::new(), 0, Vec::new());
    for now in 0..END {
        // Paid and shipped within the day, delivered and closed within the week. 2% of updates fall anywhere.
        for delay in [0..DAY / 8, DAY / 8..DAY / 2, DAY..4 * DAY, 4 * DAY..7 * DAY] {
            let order = if random.random_bool(0.02) { random.random_range(0..=now) } else { now };
            due.push(std::cmp::Reverse((now + random.random_range(delay), order)));
        }
        due.push(std::cmp::Reverse((now, now)));
        while let Some(&std::cmp::Reverse((_, order))) = due.peek().filter(|next| next.0.0 <= now) {
            due.pop();
            (now >= HISTORY).then(|| tablet.change(order));
        }
        if now > HISTORY && now % (15 * SECOND) == 0 {
            let delta = std::mem::take(&mut tablet.delta);
            folded += tablet.write(delta, settings.min_file_bytes);
        }
        if now > HISTORY && now % SECOND == 0 {
            tablet.compact(settings);
            let read = [DAY, 7 * DAY, now].map(|window| tablet.rows_read(now - window) as f64 / window as f64);
            samples.extend((now > HISTORY + 600 * SECOND).then_some(read));
        }
    }
    let [day, week, all] = [0, 1, 2].map(|at| samples.iter().map(|read| read[at]).sum::<f64>() / samples.len() as f64);
    let FoldSettings { max_dead_ratio, fan_in, min_file_bytes, .. } = settings;
    let (mib, amplification) = (min_file_bytes >> 20, (tablet.written - HISTORY) as f64 / folded as f64);
    let (files, jobs) = (tablet.files.len(), tablet.jobs as f64 / 30.0);
    println!(
        "{max_dead_ratio:10} {fan_in:7} {mib:9} | {amplification:14.2} {day:20.2} {week:5.2} {all:5.2} | {files:5} {jobs:9.1}"
    );
}
