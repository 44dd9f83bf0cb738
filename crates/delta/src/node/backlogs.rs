//! Which tablets have more to apply than one quantum, and how fast they go. The log's leader paces writers by that.
//!
//! A tablet's speed is measured only while it has a queue, and includes its waits for a thread. So it is what the tablet can
//! take on this node as it is now, and not what it happens to be sent.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::TabletId;
use silt_log::TabletBacklog;
use tokio::time::Instant;

use super::mailbox::{Mailbox, Purpose, Stop};

/// A tablet is reported for this long after it last had a queue, so that the next burst finds its speed known.
const REMEMBER_FOR: Duration = Duration::from_secs(5);
/// A speed is the mean over about this much work.
const SPEED_WINDOW: Duration = Duration::from_millis(500);
const MAX_TABLETS: usize = 512;

#[derive(Default)]
pub struct Backlogs(Mutex<BTreeMap<TabletId, Meter>>);

struct Meter {
    mailbox: Weak<Mailbox>,
    applied_bytes: f64,
    busy: Duration,
    yielded_at: Instant,
    /// Whether it has had a queue ever since then.
    is_waiting: bool,
}

impl Backlogs {
    /// Runs the mailbox for a quantum, and measures that.
    pub fn run(&self, mailbox: &Arc<Mailbox>) -> Stop {
        let began = Instant::now();
        let (stop, applied_bytes) = mailbox.run();
        if mailbox.purpose != Purpose::Following {
            return stop;
        }
        let mut meters = self.0.lock();
        if !matches!(stop, Stop::Yield) {
            meters.entry(mailbox.id).and_modify(|meter| meter.is_waiting = false);
        } else if meters.len() < MAX_TABLETS || meters.contains_key(&mailbox.id) {
            let before = meters.get(&mailbox.id);
            let since = before.filter(|meter| meter.is_waiting).map_or(began, |meter| meter.yielded_at);
            let (old_bytes, old_busy) = before.map_or((0.0, Duration::ZERO), Meter::within_window);
            let meter = Meter {
                mailbox: Arc::downgrade(mailbox),
                applied_bytes: old_bytes + applied_bytes as f64,
                busy: old_busy + since.elapsed(),
                yielded_at: Instant::now(),
                is_waiting: true,
            };
            meters.insert(mailbox.id, meter);
        }
        stop
    }

    pub fn report(&self) -> Vec<TabletBacklog> {
        let mut meters = self.0.lock();
        meters.retain(|_, meter| meter.yielded_at.elapsed() < REMEMBER_FOR);
        let backlog = |(&tablet, meter): (&TabletId, &Meter)| {
            let bytes_per_second = (meter.applied_bytes / meter.busy.as_secs_f64()) as u64;
            Some(TabletBacklog { tablet, queued_bytes: meter.mailbox.upgrade()?.queued_bytes(), bytes_per_second })
        };
        meters.iter().filter_map(backlog).collect()
    }
}

impl Meter {
    fn within_window(&self) -> (f64, Duration) {
        (self.applied_bytes * SPEED_WINDOW.div_duration_f64(self.busy).min(1.0), self.busy.min(SPEED_WINDOW))
    }
}
