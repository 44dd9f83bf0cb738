//! How many query nodes there should be, given how many queries are waiting for a core. It is pure.
//!
//! ```text
//! waiting, for each node     0 ─── shrink ─── ¼ ───── stay ─── 1 ─── grow ───▶
//! for how long                      30 s                              4 s
//! ```
//!
//! A queue says how many nodes are lacking, but an empty one cannot say how many are spare. So it grows in one or two
//! large steps, and shrinks by trial. If a trial brings the queue back, the next waits for twice as long a quiet period.

use std::time::Duration;

use crate::local::plan::AutoscaleRange;
use silt_node::settings::AutoscaleSettings;

/// The quiet period before a trial doubles at most this many times.
const MOST_BACKOFFS: u32 = 5;

#[derive(Clone, Copy, Default, PartialEq)]
enum QueueLevel {
    High,
    #[default]
    Normal,
    Low,
}

#[derive(Default)]
pub struct ScalingPolicy {
    settings: AutoscaleSettings,
    level: QueueLevel,
    /// When the level, or the number of nodes, last changed.
    since: Duration,
    nodes: u16,
    /// When it last shrank, unless it has grown since.
    shrank: Option<Duration>,
    backoffs: u32,
}

impl ScalingPolicy {
    pub fn new(settings: AutoscaleSettings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// The mean of the queues that the running nodes have reported. One that is silent may be too busy to answer, so the
    /// others alone cannot show that there are nodes to spare.
    pub fn mean_queue(&self, answers: &[Option<f64>]) -> Option<f64> {
        let heard = Vec::from_iter(answers.iter().flatten().copied());
        let mean = (!heard.is_empty()).then(|| heard.iter().sum::<f64>() / heard.len() as f64);
        mean.filter(|&mean| heard.len() == answers.len() || mean >= self.settings.scale_down_queue)
    }

    /// `waiting` is the [mean queue](Self::mean_queue), if it is known. `now` counts from any fixed moment.
    pub fn wanted(&mut self, now: Duration, nodes: u16, waiting: Option<f64>, bounds: AutoscaleRange) -> u16 {
        let AutoscaleSettings { scale_up_queue, scale_up_after, scale_down_queue, scale_down_after } = self.settings;
        let level = match waiting {
            Some(waiting) if waiting > scale_up_queue => QueueLevel::High,
            Some(waiting) if waiting < scale_down_queue => QueueLevel::Low,
            _ => QueueLevel::Normal,
        };
        let is_shrinking = self.shrank == Some(self.since) && level == QueueLevel::Low;
        if level != self.level || nodes != self.nodes {
            (self.level, self.nodes, self.since) = (level, nodes, now);
            self.shrank = if is_shrinking { Some(now) } else { self.shrank };
        }
        let calm_for = scale_down_after * (1 << self.backoffs);
        let lasted = now - self.since;
        let wanted = bounds.clamp(match level {
            QueueLevel::High if lasted >= scale_up_after => {
                let lacking = waiting.unwrap_or(scale_up_queue) / scale_up_queue;
                (f64::from(nodes) * lacking.min(2.0)).ceil() as u16
            }
            QueueLevel::Low if lasted >= calm_for / if is_shrinking { 3 } else { 1 } => nodes - (nodes / 3).max(1),
            _ => nodes,
        });
        if wanted > nodes {
            let is_regret = self.shrank.take().is_some_and(|at| now - at < calm_for);
            self.backoffs = if is_regret { (self.backoffs + 1).min(MOST_BACKOFFS) } else { 0 };
            self.since = now;
        } else if wanted < nodes {
            (self.shrank, self.since) = (Some(now), now);
        }
        wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks once a second, from 2 nodes. `waiting` is told the second and the nodes. Returns each change.
    fn changes(seconds: u64, waiting: impl Fn(u64, u16) -> Option<f64>) -> Vec<(u64, u16)> {
        let (mut policy, mut nodes) = (ScalingPolicy::default(), 2);
        let look = |second| {
            let bounds = AutoscaleRange { min: 2, max: 24 };
            let wanted = policy.wanted(Duration::from_secs(second), nodes, waiting(second, nodes), bounds);
            (wanted != std::mem::replace(&mut nodes, wanted)).then_some((second, wanted))
        };
        (0..seconds).filter_map(look).collect()
    }

    #[test]
    fn it_leaps_up_and_steps_down_within_its_bounds() {
        assert_eq!(
            changes(600, |second, _| Some(if second < 60 { 50.0 } else { 0.0 })),
            [(4, 4), (9, 8), (14, 16), (19, 24), (90, 16), (101, 11), (112, 8), (123, 6), (134, 4), (145, 3), (156, 2)]
        );
    }

    #[test]
    fn bursts_a_fair_queue_and_silence_change_nothing() {
        assert_eq!(changes(600, |second, _| Some(if second % 20 < 4 { 50.0 } else { 0.0 })), []);
        assert_eq!(changes(600, |second, _| Some(if second < 5 { 1.4 } else { 0.5 })), [(4, 3)]);
        assert_eq!(changes(600, |second, _| (second < 5).then_some(1.4)), [(4, 3)]);
    }

    #[test]
    fn a_load_that_needs_exactly_three_nodes_is_tried_ever_more_rarely() {
        let changes = changes(3600, |_, nodes| Some(if nodes < 3 { 1.4 } else { 0.0 }));
        let tries = Vec::from_iter(changes.iter().filter(|(_, nodes)| *nodes == 2).map(|(second, _)| *second));
        assert_eq!(tries, [35, 101, 227, 473, 959, 1925, 2891]);
    }

    #[test]
    fn bounds_are_checked() {
        assert_eq!("2..8".parse(), Ok(AutoscaleRange { min: 2, max: 8 }));
        assert!(["", "4", "0..2", "3..2", "2..999", "a..b"].iter().all(|text| text.parse::<AutoscaleRange>().is_err()));
    }
}
