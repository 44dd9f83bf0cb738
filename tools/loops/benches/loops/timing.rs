//! The harness. It counts the calling thread's CPU, so a loop must do all of its work on that thread.

use std::hint::black_box;
use std::time::Duration;

use anyhow::Result;
use silt_host::thread_cpu_time;
use tokio::runtime::{Builder, Runtime};

const PASSES: usize = 7;

/// The CPU that one pass has spent on the work that counts.
#[derive(Default)]
pub struct Stopwatch(Duration);

impl Stopwatch {
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let began = thread_cpu_time();
        let result = black_box(work());
        self.0 += thread_cpu_time() - began;
        result
    }
}

pub fn print_heading(seed: u64) {
    let assertions = if cfg!(debug_assertions) { "on" } else { "off" };
    println!(
        "Nanoseconds of CPU for a row, over {PASSES} passes. The seed is {seed}, and assertions are {assertions}."
    );
    println!("{:<20}{:>10}{:>10}{:>10}{:>10}{:>8}", "loop", "rows", "least", "most", "floor", "ratio");
}

/// Runs a loop and its floor in turns, and prints a line. Each returns a digest of its result, and the two must be equal.
pub fn compare<T: PartialEq>(
    name: &str,
    rows: usize,
    mut product: impl FnMut(&mut Stopwatch) -> Result<T>,
    mut floor: impl FnMut(&mut Stopwatch) -> T,
) -> Result<()> {
    let (mut least, mut most, mut least_floor) = (Duration::MAX, Duration::ZERO, Duration::MAX);
    // The first pass fills caches and the allocator's pools.
    for pass in 0..=PASSES {
        let [mut product_watch, mut floor_watch] = <[Stopwatch; 2]>::default();
        anyhow::ensure!(product(&mut product_watch)? == floor(&mut floor_watch), "{name} disagrees with its floor");
        if pass > 0 {
            least = least.min(product_watch.0);
            most = most.max(product_watch.0);
            least_floor = least_floor.min(floor_watch.0);
        }
    }
    let [least, most, floor] = [least, most, least_floor].map(|time| time.as_nanos() as f64 / rows as f64);
    println!("{name:<20}{rows:>10}{least:>10.2}{most:>10.2}{floor:>10.2}{:>8.1}", least / floor);
    Ok(())
}

/// Its tasks run on the calling thread, and its clock skips every wait.
pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_time().start_paused(true).build()?)
}
