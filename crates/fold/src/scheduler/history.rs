//! Tells the log the retention, and has it forget what expires.

use silt_core::UnixMillis;
use silt_core::catalog::{Edit, HistoryEdit};
use silt_log::{HistoryCommand, Maintenance};
use tokio::time::{Instant, sleep};

use super::{Housekeeping, note_failure};
use crate::{Context, HistorySettings};

/// The steady clock moves only with the log's entries. So this asks for a review once, and from its answer knows when the next is due.
pub(super) async fn run(context: &Context, housekeeping: &Housekeeping, settings: &HistorySettings) {
    let retention_ms = settings.retention.as_millis().try_into().unwrap_or(u64::MAX);
    let mut last_review: Option<(Instant, UnixMillis)> = None;
    loop {
        let catalog = context.log.latest().catalog;
        let now = last_review.map(|(at, steady)| UnixMillis(steady.0 + at.elapsed().as_millis() as u64));
        let is_due = catalog.history.next_expiry().is_some_and(|expiry| now.is_none_or(|now| expiry <= now));
        if is_due || catalog.history.retention_ms != retention_ms {
            let review = Maintenance::History(HistoryCommand::Review { retention_ms });
            match context.log.propose_as_leader(&context.name, review).await {
                Ok(accepted) => {
                    housekeeping.note(accepted.lsn);
                    if let [Edit::History(HistoryEdit::Review { now, .. })] = &accepted.edits[..] {
                        last_review = Some((Instant::now(), now.steady));
                    }
                }
                Err(error) => note_failure("history", &error),
            }
        }
        sleep(context.settings.scheduler_interval).await;
    }
}
