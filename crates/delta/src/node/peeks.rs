//! Answers look-ups of a tablet that is far behind, as it is after a large commit, from the events that wait in its mailbox.
//!
//! The events are searched with no lock, while apply goes on. Then the tablet is [peeked at](DeltaTablet::peek), with what was found
//! in those that it has still not finished.
//!
//! Apply cannot go on meanwhile, and the further it falls behind, the more look-ups peek. So peeks [rest](PeekTurns) for as long as they
//! have held tablets.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, KeyHash, Lsn, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::DeltaState;
use super::mailbox::{Event, Mailbox};
use crate::PeekedRow;
use crate::messages::{Ask, Peek};
use crate::tablet::{DeltaTablet, PeekBudget, WaitingStep, must_wait};

/// A search reads the hashes of all the small writes that wait. More at once would take the threads that are applying them.
const MAX_CONCURRENT_PEEKS: usize = 3;
/// A timer is no finer than this, so shorter rests are saved up.
const LEAST_REST: Duration = Duration::from_millis(2);

pub struct PeekTurns {
    running: Arc<Semaphore>,
    rest_until: Mutex<Instant>,
}

impl Default for PeekTurns {
    fn default() -> Self {
        Self { running: Arc::new(Semaphore::new(MAX_CONCURRENT_PEEKS)), rest_until: Mutex::new(Instant::now()) }
    }
}

impl PeekTurns {
    async fn take(&self) -> OwnedSemaphorePermit {
        let turn = self.running.clone().acquire_owned().await.expect("it is never closed");
        loop {
            let until = *self.rest_until.lock();
            if until <= Instant::now() + LEAST_REST {
                return turn;
            }
            sleep_until(until).await;
        }
    }

    fn note_hold(&self, held: Duration) {
        let mut until = self.rest_until.lock();
        *until = Instant::now().max(*until) + held;
    }
}

pub async fn answer(
    node: Arc<DeltaState>,
    Ask { at, questions, .. }: Ask<Peek>,
) -> Result<Vec<Result<Vec<Option<PeekedRow>>>>> {
    let tablets = Vec::from_iter(questions.iter().map(|(tablet, _)| *tablet));
    let ready = async {
        let mailboxes = node.mailboxes_through(at, &tablets).await;
        (mailboxes, node.peeks.take().await)
    };
    let late = |_| Error::retry(format!("{} has yet to read LSN {at}", node.name));
    let (mailboxes, turn) = tokio::time::timeout(node.settings.read_timeout, ready).await.map_err(late)?;
    let shared = node.clone();
    let peek_all = move || {
        // The thread has the turn, because it goes on even if the request is dropped.
        let _turn = turn;
        mailboxes
            .into_iter()
            .zip(questions)
            .map(|(mailbox, (_, asked))| peek(&shared.peeks, &*mailbox?, at, &asked))
            .collect()
    };
    Ok(node.host.cores.foreground(peek_all).await)
}

fn peek(turns: &PeekTurns, mailbox: &Mailbox, at: Lsn, Peek { schema, keys }: &Peek) -> Result<Vec<Option<PeekedRow>>> {
    let mut hashes = Vec::from_iter(keys.iter().map(|key| KeyHash::of(key)));
    hashes.sort_unstable();
    let (first, events) = mailbox.unfinished(at)?;
    let (mut steps, mut budget) = (Vec::new(), PeekBudget::default());
    for (number, event) in (first..).zip(events) {
        let Some(step) = mailbox.check_disk(step_of(event, &hashes))? else { continue };
        if let WaitingStep::Write(changes) = &step {
            budget.spend(changes.size_bytes())?;
        }
        steps.push((number, step));
    }
    let read = |tablet: &DeltaTablet| {
        // No event can begin to change the tablet while it is being read.
        let first = mailbox.first_unfinished()?;
        if tablet.schema().version != *schema {
            return Err(must_wait("an ALTER"));
        }
        let began = Instant::now();
        let rows = tablet.peek(at, keys, steps.iter().filter(|(number, _)| *number >= first).map(|(_, step)| step));
        turns.note_hold(began.elapsed());
        rows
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn peeks_rest_for_as_long_as_they_have_held_tablets() {
        let (turns, began) = (PeekTurns::default(), Instant::now());
        turns.note_hold(LEAST_REST / 2);
        drop(turns.take().await);
        assert_eq!(began.elapsed(), Duration::ZERO);
        (0..3).for_each(|_| turns.note_hold(Duration::from_secs(1)));
        drop(turns.take().await);
        assert_eq!(began.elapsed().as_secs(), 3);
    }
}
