//! Decides how far the horizon may rise, and when a durable pin expires.
//!
//! The horizon trails the log by a few seconds, and stops at the oldest snapshot that a running statement uses. An old
//! snapshot keeps retired chunks in the delta, so the fuller the delta is, the sooner the horizon passes it anyway.
//!
//! A durable pin, which is recorded in the log, is a promise and is treated differently. Once a checkpoint has saved
//! it, it needs no room in the delta. It then holds the horizon back only while there is plenty of room, which spares
//! its queries a rehydration.

use std::collections::VecDeque;
use std::time::Duration;

use silt_core::Lsn;
use silt_core::catalog::{Catalog, Pin};
use silt_log::Reports;

use crate::FoldSettings;

/// Where the log was, and when. Times count from the scheduler's start, so a change of leader renews every pin.
#[derive(Debug, Default)]
pub struct LsnTimeline(VecDeque<(Duration, Lsn)>);

impl LsnTimeline {
    pub fn note(&mut self, now: Duration, lsn: Lsn, settings: &FoldSettings) {
        if self.0.back().is_none_or(|&(_, last)| last < lsn) {
            self.0.push_back((now, lsn));
        }
        while self.0.get(1).is_some_and(|&(at, _)| at + settings.max_pin_age < now) {
            self.0.pop_front();
        }
    }

    /// `pressure` is the fraction of its budget that the fullest delta node has used.
    pub fn horizon(&self, now: Duration, oldest_pin: Option<Lsn>, pressure: f64, settings: &FoldSettings) -> Lsn {
        let (lag, max_age) = match pressure {
            _ if pressure >= settings.unpin_ratio => (settings.horizon_lag / 3, settings.horizon_lag),
            _ if pressure >= settings.pressure_ratio => (settings.horizon_lag / 3, settings.max_pin_age_under_pressure),
            _ => (settings.horizon_lag, settings.max_pin_age),
        };
        let unpinned = self.lsn_before(now, lag);
        oldest_pin.map_or(unpinned, |pin| pin.max(self.lsn_before(now, max_age)).min(unpinned))
    }

    /// The pins in the log that are over, by the entries that made them.
    pub fn ended_pins(&self, now: Duration, catalog: &Catalog, reports: &Reports, settings: &FoldSettings) -> Vec<Lsn> {
        let is_full = reports.delta_pressure.max(reports.log_pressure) >= Reports::AT_BUDGET;
        let has_ended = |&(&made, pin): &(&Lsn, &Pin)| {
            let report = reports.members.iter().find(|report| report.member.name == pin.holder);
            let max_age = match report {
                Some(report) if report.ended_pins.binary_search(&made).is_ok() => return true,
                _ if is_full && pin.saved.is_none() => settings.horizon_lag,
                Some(_) => settings.max_pin_age,
                // Its holder may only be paused.
                None => settings.max_pin_age_under_pressure,
            };
            made <= self.lsn_before(now, max_age)
        };
        catalog.pins.iter().filter(has_ended).map(|(&made, _)| made).collect()
    }

    fn lsn_before(&self, now: Duration, age: Duration) -> Lsn {
        let older = self.0.partition_point(|&(at, _)| at + age <= now);
        older.checked_sub(1).map_or(Lsn::ZERO, |index| self.0[index].1)
    }
}

/// The oldest LSN that open jobs and the pins in the log keep in the delta.
pub fn oldest_in_use(catalog: &Catalog, pressure: f64, settings: &FoldSettings) -> Option<Lsn> {
    let is_kept = |pin: &&Pin| pin.saved.is_none() || (pin.at >= catalog.horizon && pressure < settings.pressure_ratio);
    catalog.pins.values().filter(is_kept).map(|pin| pin.at).chain(catalog.jobs.values().map(|job| job.begun)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The horizon of a log that has gained one entry a second for `seconds`.
    fn horizon(seconds: u64, pin: Option<u64>, pressure: f64) -> u64 {
        let (mut timeline, settings) = (LsnTimeline::default(), FoldSettings::default());
        (0..=seconds).for_each(|second| timeline.note(Duration::from_secs(second), Lsn(second), &settings));
        timeline.horizon(Duration::from_secs(seconds), pin.map(Lsn), pressure, &settings).0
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
