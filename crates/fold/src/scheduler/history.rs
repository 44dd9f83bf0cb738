//! Tells the log the retention, has it forget what expires, and saves departed tables for a checkpoint.

use std::time::Duration;

use silt_core::catalog::{Catalog, Checkpoint, Edit, HistoryEdit, MemberState, Role};
use silt_core::{Error, Result, UnixMillis};
use silt_delta::checkpoint::write_departed;
use silt_log::{CheckpointState, HistoryCommand, Maintenance};
use tokio::time::{Instant, sleep, timeout};

use super::{Housekeeping, escalating_timeout, note_failure};
use crate::{Context, HistorySettings};

/// How many checkpoints in a row may fail for the sake of a departed table, while every delta node is up.
const MAX_FAILURES: u32 = 2;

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

/// The failures in a row to save departed tables, and when the first was.
#[derive(Default)]
pub(super) struct DepartedSaver(Option<(u32, Instant)>);

impl DepartedSaver {
    /// Fails the open checkpoint if another might save more. In the end it gives up on a table, which may have been dropped
    /// because no replica can read it.
    pub async fn save(
        &mut self,
        context: &Context,
        state: &CheckpointState,
        allowed: Duration,
        is_urgent: bool,
    ) -> Result<()> {
        let (failures, since) = self.0.take().unwrap_or((0, Instant::now()));
        let saving = timeout(
            escalating_timeout(allowed + context.settings.reply_timeout, failures),
            save_departed(context, state),
        );
        let Err(error) = saving.await.unwrap_or_else(|_| Err(Error::retry("it took too long"))) else { return Ok(()) };
        let may_return = !are_all_up(&context.log.latest().catalog) && since.elapsed() < context.settings.lost_after;
        if failures == 0 || (!is_urgent && (failures < MAX_FAILURES || may_return)) {
            self.0 = Some((failures + 1, since));
            return Err(error.context("saving a dropped or truncated table"));
        }
        tracing::warn!(%error, "a dropped or truncated table cannot be saved, and the checkpoint goes on without it");
        Ok(())
    }
}

fn are_all_up(catalog: &Catalog) -> bool {
    catalog.members_with(Role::Delta).all(|member| member.state == MemberState::Up)
}

/// Saves those that it can, and fails unless that is all.
async fn save_departed(context: &Context, state: &CheckpointState) -> Result<()> {
    let latest = context.log.latest().catalog;
    let (written, outcome): (Option<(Checkpoint, _)>, _) =
        write_departed(&context.delta, &context.store, &latest, state).await?;
    if let Some((saved, manifest)) = written {
        context.fence().save_departed(saved, &manifest).await?;
    }
    outcome
}
