//! How far the horizon may rise.
//!
//! It trails the log by a few seconds, and stops at the oldest snapshot that a query node has pinned. But a pin keeps
//! retired chunks in the delta, so the fuller the delta is, the sooner a pin is given up on.

use std::collections::VecDeque;
use std::time::Duration;

use silt_core::Lsn;

use crate::Settings;

/// Where the log was, and when. Times count from the steward's start, so a change of leader renews every pin.
#[derive(Debug, Default)]
pub struct Trail(VecDeque<(Duration, Lsn)>);

impl Trail {
    pub fn note(&mut self, now: Duration, lsn: Lsn, settings: &Settings) {
        if self.0.back().is_none_or(|&(_, last)| last < lsn) {
            self.0.push_back((now, lsn));
        }
        while self.0.get(1).is_some_and(|&(at, _)| at + settings.longest_pin < now) {
            self.0.pop_front();
        }
    }

    /// `pressure` is the share of its budget that the fullest delta node has used.
    pub fn horizon(&self, now: Duration, oldest_pin: Option<Lsn>, pressure: f64, settings: &Settings) -> Lsn {
        let (lag, patience) = match pressure {
            _ if pressure >= settings.unpin_share => (settings.horizon_lag / 3, settings.horizon_lag),
            _ if pressure >= settings.pressure_share => (settings.horizon_lag / 3, settings.promised_pin),
            _ => (settings.horizon_lag, settings.longest_pin),
        };
        let lsn_before = |age: Duration| {
            let older = self.0.partition_point(|&(at, _)| at + age <= now);
            older.checked_sub(1).map_or(Lsn::ZERO, |index| self.0[index].1)
        };
        let unpinned = lsn_before(lag);
        oldest_pin.map_or(unpinned, |pin| pin.max(lsn_before(patience)).min(unpinned))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The horizon of a log that has gained one entry a second for `seconds`.
    fn horizon(seconds: u64, pin: Option<u64>, pressure: f64) -> u64 {
        let (mut trail, settings) = (Trail::default(), Settings::default());
        (0..=seconds).for_each(|second| trail.note(Duration::from_secs(second), Lsn(second), &settings));
        trail.horizon(Duration::from_secs(seconds), pin.map(Lsn), pressure, &settings).0
    }

    #[test]
    fn it_trails_the_log() {
        assert_eq!([horizon(2, None, 0.0), horizon(100, None, 0.0), horizon(100, Some(99), 0.0)], [0, 97, 97]);
    }

    #[test]
    fn a_pin_lasts_five_minutes_unless_the_delta_is_full() {
        assert_eq!([horizon(310, Some(10), 0.8), horizon(310, Some(10), 0.95)], [10, 307]);
        assert_eq!([horizon(1000, Some(10), 0.1), horizon(1000, Some(10), 0.8)], [10, 670]);
        assert_eq!(horizon(5000, Some(10), 0.1), 1400);
    }
}
