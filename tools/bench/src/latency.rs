//! Percentiles of waiting times.

use serde::Serialize;

use crate::history::NEVER;
use crate::workload::Micros;

pub const ACK_LIMIT: Micros = 500_000;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Latency {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_ms: f64,
}

impl Latency {
    /// Percentiles are by nearest rank, so each is a wait that someone had.
    pub fn of(waits: impl IntoIterator<Item = Micros>) -> Latency {
        let mut waits = Vec::from_iter(waits);
        waits.sort_unstable();
        let ms = |percent: usize| match waits.get((waits.len() * percent).div_ceil(100).wrapping_sub(1)) {
            Some(&NEVER) => f64::INFINITY,
            wait => wait.map_or(0.0, |&wait| wait as f64 / 1e3),
        };
        Latency { count: waits.len(), p50_ms: ms(50), p99_ms: ms(99), worst_ms: ms(100) }
    }
}
