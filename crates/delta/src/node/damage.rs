//! The tablets that cannot be rebuilt, because an object that they need is missing from the store or is damaged there.
//!
//! Such a tablet is set aside. Its readers get the error, and the node is up without it. Its rebuild is tried again now and
//! then, since the object may be put back, or the other replica may write a checkpoint that does not need it. A query
//! has it tried at once, so that it is not told of damage which has been mended.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use silt_core::{Error, Lsn, TabletId};
use tokio::time::{Instant, timeout};

use super::dispatcher::Dispatcher;
use super::{DeltaState, Served};

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// Checkpoints wait for a rebuild, so queries must not keep one going all the time.
const PAUSE_FOR_QUERIES: Duration = Duration::from_millis(500);
/// How long a query waits for a try that began after it came.
const QUERY_PATIENCE: Duration = Duration::from_secs(10);

pub struct Damage {
    suspects: BTreeMap<TabletId, Suspect>,
    pub set_aside: BTreeMap<TabletId, Error>,
    pause: Duration,
    retry_at: Instant,
    /// How many queries had asked for a try when the last one began.
    asked_before: u64,
    /// When the last try ended, unless it is still going on.
    ended_at: Option<Instant>,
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
        let (suspects, set_aside, asked_before, ended_at) = Default::default();
        Self { suspects, set_aside, pause: FIRST_PAUSE, retry_at: Instant::now(), asked_before, ended_at }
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

    /// Whether it is time to try again, now that so many queries have `asked`. Each time makes the next pause longer.
    pub fn take_turn(&mut self, asked: u64) -> bool {
        let is_wanted = asked > self.asked_before && self.ended_at.is_some_and(|at| at.elapsed() >= PAUSE_FOR_QUERIES);
        let is_due = !self.set_aside.is_empty() && (is_wanted || Instant::now() >= self.retry_at);
        if is_due {
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
            self.retry_at = Instant::now() + self.pause;
            (self.asked_before, self.ended_at) = (asked, None);
        }
        is_due
    }

    /// Notes that no try is going on, and returns how many queries have had theirs.
    pub fn end_turn(&mut self) -> u64 {
        self.ended_at.get_or_insert_with(Instant::now);
        self.asked_before
    }
}

/// Returns once these tablets have been tried again, if any is set aside. If no try has ended meanwhile, their damage may be
/// mended, so it returns a retryable error for each of those.
pub async fn try_again(node: &DeltaState, tablets: &[TabletId]) -> BTreeMap<TabletId, Error> {
    let are_sound = |served: &Served| !tablets.iter().any(|id| served.damaged.contains_key(id));
    if are_sound(&node.served.borrow()) {
        return BTreeMap::new();
    }
    let turn = node.tries_asked.fetch_add(1, Ordering::Relaxed) + 1;
    let mut served = node.served.subscribe();
    let answered_before = served.borrow().tries_answered;
    timeout(QUERY_PATIENCE, served.wait_for(|served| served.tries_answered >= turn || are_sound(served))).await.ok();
    let served = served.borrow();
    let unsettled = served.damaged.iter().filter(|_| served.tries_answered == answered_before);
    let retry = |id, error| Error::retry(format!("tablet {id} is being rebuilt again, after this: {error}"));
    unsettled.map(|(&id, error)| (id, retry(id, error))).collect()
}
