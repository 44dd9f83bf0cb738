//! Answers look-ups of a tablet that is far behind, as it is after a large commit, from the events that wait in its mailbox.
//!
//! The events are searched with no lock, while apply goes on. Then the tablet is [peeked at](DeltaTablet::peek), with what was found
//! in those that it has still not finished.

use std::sync::Arc;

use silt_core::{Error, KeyHash, Lsn, Result};

use super::DeltaState;
use super::mailbox::{Event, Mailbox};
use crate::PeekedRow;
use crate::messages::{Ask, Peek};
use crate::tablet::{DeltaTablet, WaitingStep, must_wait};

/// A search reads the hashes of all the small writes that wait. More at once would take the threads that are applying them.
pub const MAX_CONCURRENT_PEEKS: usize = 3;

pub async fn answer(
    node: Arc<DeltaState>,
    Ask { at, questions, .. }: Ask<Peek>,
) -> Result<Vec<Result<Vec<Option<PeekedRow>>>>> {
    let tablets = Vec::from_iter(questions.iter().map(|(tablet, _)| *tablet));
    let ready = async {
        let mailboxes = node.mailboxes_through(at, &tablets).await;
        (mailboxes, node.peeks.clone().acquire_owned().await.expect("it is never closed"))
    };
    let late = |_| Error::retry(format!("{} has yet to read LSN {at}", node.name));
    let (mailboxes, turn) = tokio::time::timeout(node.settings.read_timeout, ready).await.map_err(late)?;
    let peek_all = move || {
        // The thread has the turn, because it goes on even if the request is dropped.
        let _turn = turn;
        mailboxes.into_iter().zip(questions).map(|(mailbox, (_, asked))| peek(&*mailbox?, at, &asked)).collect()
    };
    Ok(node.host.cores.foreground(peek_all).await)
}

fn peek(mailbox: &Mailbox, at: Lsn, Peek { schema, keys }: &Peek) -> Result<Vec<Option<PeekedRow>>> {
    let mut hashes = Vec::from_iter(keys.iter().map(|key| KeyHash::of(key)));
    hashes.sort_unstable();
    let (first, events) = mailbox.unfinished(at)?;
    let mut steps = Vec::new();
    for (number, event) in (first..).zip(events) {
        steps.extend(mailbox.check_disk(step_of(event, &hashes))?.map(|step| (number, step)));
    }
    let read = |tablet: &DeltaTablet| {
        // No event can begin to change the tablet while it is being read.
        let first = mailbox.first_unfinished()?;
        if tablet.schema().version != *schema {
            return Err(must_wait("an ALTER"));
        }
        tablet.peek(at, keys, steps.iter().filter(|(number, _)| *number >= first).map(|(_, step)| step))
    };
    let rows = mailbox.read(read)?;
    // It may have brought pages of dead rows into memory, which upkeep must count.
    mailbox.mark_dirty();
    metrics::counter!("silt_delta_peeked_keys_total").increment(keys.len() as u64);
    Ok(rows)
}

/// What an event does to the keys that have these sorted hashes, if anything.
fn step_of(event: Event, hashes: &[KeyHash]) -> Result<Option<WaitingStep>> {
    let changes = match event {
        Event::Write(write, _) => write.1.changes_to(&write.0, hashes)?,
        Event::WriteStaged(write) if write.0.may_have_any(hashes) => write.1.changes_to(&write.0.read()?, hashes)?,
        Event::Swap { job, indexes } => {
            let indexes = indexes.iter().map(|index| index.outcome()?.ok()).collect();
            return Ok(Some(WaitingStep::Swap(job, indexes)));
        }
        Event::WriteStaged(_) | Event::BeginJob(_) | Event::AbortJob(_) | Event::BeginSplit(_) | Event::Checkpoint => {
            None
        }
        Event::Alter(_) => return Err(must_wait("an ALTER")),
        Event::Load { .. } | Event::FinishSplit { .. } | Event::Retire | Event::Depart => {
            return Err(must_wait("the birth or the end of its tablet"));
        }
    };
    Ok(changes.map(WaitingStep::Write))
}
