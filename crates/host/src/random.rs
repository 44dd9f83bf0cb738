//! Randomness that a seed can replay.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

/// Clones draw from one stream.
#[derive(Clone)]
pub struct Random(Arc<Mutex<StdRng>>);

impl Random {
    pub fn from_os() -> Self {
        Self(Arc::new(Mutex::new(StdRng::from_os_rng())))
    }

    pub fn seeded(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(StdRng::seed_from_u64(seed))))
    }

    pub fn next_u64(&self) -> u64 {
        self.0.lock().next_u64()
    }

    /// Between half of `wait` and all of it, so that nodes that failed together do not retry together.
    pub fn jitter(&self, wait: std::time::Duration) -> std::time::Duration {
        wait.mul_f64(self.0.lock().random_range(0.5..=1.0))
    }
}
