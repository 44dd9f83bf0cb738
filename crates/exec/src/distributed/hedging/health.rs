//! What a coordinator believes about each of its workers, from their recent behaviour. This file has no clock and sends
//! nothing: [`probes`](super::probes) feeds it.
//!
//! | condition | it begins when | it ends when |
//! |---|---|---|
//! | silent | a probe has gone unanswered for tens of milliseconds | the probe is answered |
//! | lost | a call has failed, or a probe has timed out | anything is heard from the worker |
//! | slow | several assignments were late, with few prompt ones between | a few trial assignments are prompt |
//!
//! Queries avoid such workers, and so would learn nothing more about them. So a lost worker is probed again, and a slow
//! one is given a trial twice a second. A belief that no evidence renews expires.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use silt_core::NodeName;
use tokio::time::Instant;

/// A worker that someone is waiting for is probed once nothing has been heard from it for this long.
pub const QUIET: Duration = Duration::from_millis(20);
/// One who has waited long allows half as long again, but at most this.
const LONGEST_QUIET: Duration = Duration::from_millis(250);
/// A probe must go unanswered for at least this long to show silence, and for this many of the usual round trips.
const LEAST_PATIENCE: Duration = Duration::from_millis(30);
const PATIENCE_IN_ROUND_TRIPS: u32 = 4;
const LOST_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// By this time the log has marked a lost worker `Down`, unless only this node cannot reach it.
const LOST_FOR: Duration = Duration::from_secs(3);
/// A late assignment adds this many strikes, and a prompt one takes one away.
const STRIKES_FOR_LATENESS: u8 = 2;
const STRIKES_WHEN_SLOW: u8 = 6;
const STRIKES_WHEN_RECOVERED: u8 = 3;
const TRIAL_INTERVAL: Duration = Duration::from_millis(500);
const SLOW_FOR: Duration = Duration::from_secs(5);
/// At most one worker in this many is avoided for being silent or slow. If more seem so, the fleet is overloaded or the
/// trouble is the coordinator's own, and avoiding them would only load the rest.
const WORKERS_PER_SUSPECT: usize = 8;
const FORGET_AFTER: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkerCondition {
    Healthy,
    Slow,
    /// It has not answered a probe that was sent this long ago.
    Silent(Duration),
    Lost,
}

#[derive(Default)]
pub struct FleetHealth(BTreeMap<NodeName, WorkerHealth>);

#[derive(Default)]
struct WorkerHealth {
    heard_at: Option<Instant>,
    probed_at: Option<Instant>,
    is_being_probed: bool,
    is_probe_overdue: bool,
    lost_at: Option<Instant>,
    /// The time that its last answered probe took.
    round_trip: Option<Duration>,
    strikes: u8,
    slowness: Option<Slowness>,
}

struct Slowness {
    last_late: Instant,
    last_trial: Instant,
}

fn is_within(span: Duration, then: Option<Instant>, now: Instant) -> bool {
    then.is_some_and(|then| now.saturating_duration_since(then) < span)
}

impl WorkerHealth {
    fn condition(&self, now: Instant) -> WorkerCondition {
        // A reply may have been sent before the worker stopped, so it excuses an overdue probe only for a moment.
        let is_silent = self.is_probe_overdue && !is_within(QUIET, self.heard_at, now);
        if is_within(LOST_FOR, self.lost_at, now) {
            WorkerCondition::Lost
        } else if let Some(probed_at) = self.probed_at.filter(|_| is_silent) {
            WorkerCondition::Silent(now.saturating_duration_since(probed_at))
        } else if self.is_slow(now) {
            WorkerCondition::Slow
        } else {
            WorkerCondition::Healthy
        }
    }

    fn is_slow(&self, now: Instant) -> bool {
        is_within(SLOW_FOR, self.slowness.as_ref().map(|slowness| slowness.last_late), now)
    }
}

impl FleetHealth {
    fn of(&mut self, worker: &NodeName) -> &mut WorkerHealth {
        self.0.entry(worker.clone()).or_default()
    }

    fn most_suspects(&self) -> usize {
        (self.0.len() / WORKERS_PER_SUSPECT).max(1)
    }

    pub fn condition(&self, worker: &NodeName, now: Instant) -> WorkerCondition {
        self.0.get(worker).map_or(WorkerCondition::Healthy, |health| health.condition(now))
    }

    /// Records a reply of any kind.
    pub fn heard(&mut self, worker: &NodeName, now: Instant) {
        let health = self.of(worker);
        health.heard_at = Some(now);
        health.lost_at = None;
    }

    pub fn lost(&mut self, worker: &NodeName, now: Instant) {
        self.of(worker).lost_at = Some(now);
    }

    /// If the worker should be probed now, records that it is, and returns how long it may take before it is silent.
    pub fn begin_probe(&mut self, worker: &NodeName, waited: Duration, now: Instant) -> Option<Duration> {
        let quiet = (waited / 2).clamp(QUIET, LONGEST_QUIET);
        let health = self.of(worker);
        let is_too_soon = health.lost_at.is_some() && is_within(LOST_PROBE_INTERVAL, health.probed_at, now);
        if health.is_being_probed || is_too_soon || is_within(quiet, health.heard_at, now) {
            return None;
        }
        health.is_being_probed = true;
        health.probed_at = Some(now);
        // On a slow network or on overloaded machines every answer takes long, and that is not silence.
        let others = self.0.iter().filter(|(name, _)| *name != worker);
        let round_trips = others.filter_map(|(_, other)| other.round_trip).sorted().collect_vec();
        let usual = round_trips.get(round_trips.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        Some(LEAST_PATIENCE.max(usual * PATIENCE_IN_ROUND_TRIPS))
    }

    /// Records that the probe has taken longer than [`Self::begin_probe`] allowed.
    pub fn probe_overdue(&mut self, worker: &NodeName) {
        self.of(worker).is_probe_overdue = true;
    }

    pub fn end_probe(&mut self, worker: &NodeName, is_answered: bool, now: Instant) {
        let health = self.of(worker);
        health.is_being_probed = false;
        health.is_probe_overdue = false;
        if is_answered {
            health.round_trip = health.probed_at.map(|probed_at| now.saturating_duration_since(probed_at));
            self.heard(worker, now);
        } else {
            self.lost(worker, now);
        }
    }

    /// Records an assignment that a hedge has beaten, or that was very late.
    pub fn was_late(&mut self, worker: &NodeName, now: Instant) {
        let has_room = self.0.values().filter(|health| health.is_slow(now)).count() < self.most_suspects();
        let health = self.of(worker);
        health.strikes = (health.strikes + STRIKES_FOR_LATENESS).min(STRIKES_WHEN_SLOW);
        let is_slow = health.is_slow(now);
        match &mut health.slowness {
            Some(slowness) if is_slow => slowness.last_late = now,
            slowness if has_room && health.strikes == STRIKES_WHEN_SLOW => {
                *slowness = Some(Slowness { last_late: now, last_trial: now });
            }
            _ => {}
        }
    }

    pub fn was_prompt(&mut self, worker: &NodeName) {
        let health = self.of(worker);
        health.strikes = health.strikes.saturating_sub(1);
        if health.strikes <= STRIKES_WHEN_RECOVERED {
            health.slowness = None;
        }
    }

    /// The workers whose condition meets a test.
    pub fn workers(&self, test: fn(WorkerCondition) -> bool, now: Instant) -> Vec<NodeName> {
        self.0.iter().filter(|(_, health)| test(health.condition(now))).map(|(name, _)| name.clone()).collect()
    }

    /// The silent or slow workers that the next query should avoid, if their blocks are cached elsewhere. Call it once
    /// for each query: a slow worker whose trial is due is not listed, which makes that query its trial.
    pub fn lagging(&mut self, now: Instant) -> Vec<NodeName> {
        self.0.retain(|_, health| {
            let last_known = health.heard_at.max(health.lost_at);
            health.is_being_probed || health.is_slow(now) || is_within(FORGET_AFTER, last_known, now)
        });
        let mut lagging = self.workers(|condition| matches!(condition, WorkerCondition::Silent(_)), now);
        for (name, health) in self.0.iter_mut().filter(|(_, health)| health.condition(now) == WorkerCondition::Slow) {
            match &mut health.slowness {
                Some(slowness) if now >= slowness.last_trial + TRIAL_INTERVAL => slowness.last_trial = now,
                _ => lagging.push(name.clone()),
            }
        }
        lagging.truncate(self.most_suspects());
        lagging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn names() -> [NodeName; 3] {
        ["a", "b", "c"].map(NodeName::from)
    }

    #[test]
    fn a_worker_is_silent_from_an_overdue_probe_until_it_is_heard() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        health.heard(&a, start);
        assert_eq!(health.begin_probe(&a, Duration::ZERO, start + QUIET / 2), None, "it has only just been heard");
        assert_eq!(health.begin_probe(&a, Duration::ZERO, start + QUIET), Some(LEAST_PATIENCE));
        assert_eq!(health.begin_probe(&a, Duration::ZERO, start + 2 * QUIET), None, "one probe is enough");

        health.probe_overdue(&a);
        let now = start + QUIET + LEAST_PATIENCE;
        assert_eq!(health.condition(&a, now), WorkerCondition::Silent(LEAST_PATIENCE));
        assert_eq!(health.lagging(now), std::slice::from_ref(&a));
        health.end_probe(&a, true, now);
        assert_eq!(health.lagging(now), []);
    }

    #[test]
    fn a_reply_that_is_read_late_does_not_hide_the_rest_of_a_pause() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        health.begin_probe(&a, Duration::ZERO, start);
        health.probe_overdue(&a);
        let read_at = start + 2 * LEAST_PATIENCE;
        health.heard(&a, read_at);
        assert_eq!(health.condition(&a, read_at), WorkerCondition::Healthy);
        assert!(matches!(health.condition(&a, read_at + QUIET), WorkerCondition::Silent(_)));
    }

    #[test]
    fn patience_follows_the_round_trips_of_the_other_workers() {
        let [a, b, _] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        health.begin_probe(&a, Duration::ZERO, start);
        health.end_probe(&a, true, start + 100 * MILLISECOND);
        let later = start + 200 * MILLISECOND;
        assert_eq!(
            health.begin_probe(&a, Duration::ZERO, later),
            Some(LEAST_PATIENCE),
            "its own pause does not excuse it"
        );
        assert_eq!(health.begin_probe(&b, Duration::ZERO, later), Some(400 * MILLISECOND));
    }

    #[test]
    fn a_lost_worker_is_probed_now_and_then_and_is_not_avoided_for_ever() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        health.begin_probe(&a, Duration::ZERO, start);
        health.end_probe(&a, false, start);
        assert_eq!(health.condition(&a, start), WorkerCondition::Lost);
        assert_eq!(health.begin_probe(&a, Duration::ZERO, start + QUIET), None);
        assert!(health.begin_probe(&a, Duration::ZERO, start + LOST_PROBE_INTERVAL).is_some());
        assert_eq!(health.condition(&a, start + LOST_FOR), WorkerCondition::Healthy);
    }

    #[test]
    fn a_slow_worker_is_avoided_but_for_trials_until_those_are_prompt() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        (0..3).for_each(|_| health.was_late(&a, start));
        assert_eq!(health.lagging(start).len(), 1);

        let trial = start + TRIAL_INTERVAL;
        assert_eq!([0, 1].map(|_| health.lagging(trial).len()), [0, 1]);
        assert_eq!(health.condition(&a, start + SLOW_FOR), WorkerCondition::Healthy, "old evidence expires");
        (0..2).for_each(|_| health.was_prompt(&a));
        assert_eq!(health.condition(&a, trial), WorkerCondition::Slow);
        health.was_prompt(&a);
        assert_eq!(health.condition(&a, trial), WorkerCondition::Healthy);
    }

    #[test]
    fn a_worker_that_is_late_one_time_in_four_is_not_slow() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let now = Instant::now();
        for _ in 0..100 {
            health.was_late(&a, now);
            assert_eq!(health.condition(&a, now), WorkerCondition::Healthy);
            (0..3).for_each(|_| health.was_prompt(&a));
        }
    }

    #[test]
    fn when_every_worker_lags_only_one_is_avoided() {
        let mut health = FleetHealth::default();
        let now = Instant::now();
        for name in names() {
            (0..3).for_each(|_| health.was_late(&name, now));
        }
        assert_eq!(names().iter().filter(|name| health.condition(name, now) == WorkerCondition::Slow).count(), 1);
        for name in names() {
            health.begin_probe(&name, Duration::ZERO, now);
            health.probe_overdue(&name);
        }
        assert_eq!(health.lagging(now).len(), 1);
    }

    #[test]
    fn a_long_wait_for_a_worker_that_answers_costs_few_probes() {
        let [a, ..] = names();
        let mut health = FleetHealth::default();
        let start = Instant::now();
        let is_probed = |&waited: &Duration| {
            let is_probed = health.begin_probe(&a, waited, start + waited).is_some();
            if is_probed {
                health.end_probe(&a, true, start + waited);
            }
            is_probed
        };
        let probes = (2..100).map(|checks| 10 * checks * MILLISECOND).filter(is_probed).count();
        assert!((5..10).contains(&probes), "{probes}");
    }
}
