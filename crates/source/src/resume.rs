//! Lets a copy go on after a fault, in a new snapshot. What it may rely on is said by [`PartialCopy`].
//!
//! ```text
//! the server's log   ──────┬───────── fault ─────────┬────────────▶
//!                   the first snapshot         the next snapshot
//! the ranges read there    what the log changes ───▶ is mended here,
//! the other ranges                                   and these are read here
//! ```
//!
//! No DDL is followed meanwhile. A table starts over if it has another description, or if there is any doubt of the log.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use silt_core::Result;
use silt_core::catalog::{OriginTable, PartialCopy};
use silt_core::error::ErrorKind;
use silt_log::ddl::SourceEvent;
use tokio::time::Instant;

use crate::run::SourceRun;

/// Each note changes the catalog, so they become rarer as a try goes on. A fault costs it a tenth of its time, within these bounds.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);
const LONGEST_INTERVAL: Duration = Duration::from_secs(60);

/// Another build may give another digest, which costs only a new start.
pub(crate) fn description_digest(table: &OriginTable) -> u64 {
    let table = OriginTable { recovery: String::new(), ..table.clone() };
    BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{table:?}"))
}

/// Whether a part of the table at this place has been read under another description.
pub(crate) fn has_changed(run: &SourceRun, place: usize, now: &OriginTable) -> bool {
    run.source.partial_table(place).is_some_and(|partial| partial.description != description_digest(now))
}

/// Gives up what has been read of the spoiled tables, which are named by their places. If there were any, the try must end.
pub(crate) async fn forget(run: &mut SourceRun, is_spoiled: impl Fn(usize) -> bool) -> Result<bool> {
    let is_lost = |&place: &usize| run.source.partial_table(place).is_some() && is_spoiled(place);
    let places = Vec::from_iter((0..run.source.tables.len()).filter(is_lost));
    if places.is_empty() {
        return Ok(false);
    }
    tracing::warn!(source = run.source.name, tables = places.len(), "an interrupted copy starts over");
    run.note(SourceEvent::Stale(places)).await.map(|()| true)
}

/// Commits how far a copy has got, now and then.
pub(crate) struct CopyNotes {
    /// It lists the tables of which nothing has been read too.
    pub partial: PartialCopy,
    began: Instant,
    noted_at: Instant,
}

impl CopyNotes {
    pub fn new(partial: PartialCopy) -> Self {
        Self { partial, began: Instant::now(), noted_at: Instant::now() }
    }

    /// Call it before anything of a new snapshot is written. There are none if there is no copy to go on with.
    pub async fn resume(run: &mut SourceRun, history: u64) -> Result<Option<Self>> {
        let Some(partial) = run.source.partial_copy.clone() else { return Ok(None) };
        let partial = PartialCopy { history, ..partial };
        run.note(SourceEvent::CopyResumed(partial.clone())).await?;
        tracing::info!(source = run.source.name, tables = partial.tables.len(), "an interrupted copy goes on");
        Ok(Some(Self::new(partial)))
    }

    pub fn is_due(&self) -> bool {
        self.noted_at.elapsed() > (self.began.elapsed() / 10).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
    }

    /// The last note stays true if this one is refused. One that is in doubt ends the run, so that it cannot arrive after a later one.
    pub async fn commit(&mut self, run: &SourceRun) -> Result<()> {
        let mut partial = self.partial.clone();
        partial.tables.retain(|table| table.read_to > 0 || table.rest.is_some());
        if partial.tables.is_empty() {
            return Ok(());
        }
        let outcome = Box::pin(async {
            let mut transaction = run.begin().await?;
            run.add_event(&mut transaction, SourceEvent::CopyAdvanced(partial)).await?;
            transaction.commit().await
        })
        .await;
        self.noted_at = Instant::now();
        outcome.or_else(|error| {
            if matches!(error.kind, ErrorKind::OverBudget | ErrorKind::Retry) { Ok(()) } else { Err(error) }
        })
    }
}
