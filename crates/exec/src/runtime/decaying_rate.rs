//! Seconds of something for each second of time, averaged so that older seconds count for less.

use std::f64::consts::LN_2;
use std::time::{Duration, Instant};

pub(super) struct DecayingRate {
    seconds: f64,
    as_of: Instant,
    half_life: Duration,
}

impl DecayingRate {
    pub fn new(now: Instant, half_life: Duration) -> Self {
        Self { seconds: 0.0, as_of: now, half_life }
    }

    pub fn add(&mut self, now: Instant, time: Duration) {
        self.seconds = self.seconds_at(now) + time.as_secs_f64();
        self.as_of = self.as_of.max(now);
    }

    pub fn at(&self, now: Instant) -> f64 {
        self.seconds_at(now) * LN_2 / self.half_life.as_secs_f64()
    }

    fn seconds_at(&self, now: Instant) -> f64 {
        self.seconds * 0.5_f64.powf(now.duration_since(self.as_of).div_duration_f64(self.half_life))
    }
}
