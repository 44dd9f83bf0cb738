//! The tablets that cannot be rebuilt, because an object that they need is missing from the store or is damaged there.
//!
//! Such a tablet is set aside. Its readers get the error, and the node is up without it. Its rebuild is tried again now and
//! then, since the object may be put back, or the other replica may write a checkpoint that does not need it.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_core::{Error, Lsn, TabletId};
use tokio::time::Instant;

use super::dispatcher::Dispatcher;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct Damage {
    suspects: BTreeMap<TabletId, Suspect>,
    pub set_aside: BTreeMap<TabletId, Error>,
    pause: Duration,
    retry_at: Instant,
}

/// A tablet that has met damage. An object may be gone only because it belonged to an earlier checkpoint, so it takes a
/// second failure under the same checkpoint to set the tablet aside.
struct Suspect {
    /// The serial of the mailbox that failed.
    serial: u64,
    checkpoint: Option<Lsn>,
}

impl Damage {
    pub fn new() -> Self {
        Self { suspects: BTreeMap::new(), set_aside: BTreeMap::new(), pause: FIRST_PAUSE, retry_at: Instant::now() }
    }

    /// Looks at what the dispatcher lacks. `checkpoint` is the LSN of the log's last one.
    pub fn review(&mut self, dispatcher: &Dispatcher, checkpoint: Option<Lsn>) {
        let before = std::mem::take(&mut self.set_aside);
        // A tablet that has just been rebuilt may have yet to reach the entry at which it fails, so it stays a suspect.
        self.suspects.retain(|_, suspect| suspect.checkpoint == checkpoint);
        for mailbox in dispatcher.missing().filter_map(|tablet| dispatcher.mailboxes.get(&tablet.id)) {
            let Some(error) = mailbox.damage_in_store() else { continue };
            let earlier = self.suspects.insert(mailbox.id, Suspect { serial: mailbox.serial, checkpoint });
            if before.contains_key(&mailbox.id) || earlier.is_some_and(|earlier| earlier.serial != mailbox.serial) {
                self.set_aside.insert(mailbox.id, error);
            }
        }
        if before.is_empty() {
            self.retry_at = Instant::now() + self.pause;
        }
        metrics::gauge!("silt_delta_damaged_tablets").set(self.set_aside.len() as f64);
    }

    /// Whether it is time to try again. Each time makes the next pause longer.
    pub fn take_turn(&mut self) -> bool {
        let is_due = !self.set_aside.is_empty() && Instant::now() >= self.retry_at;
        if is_due {
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
            self.retry_at = Instant::now() + self.pause;
        }
        is_due
    }
}
