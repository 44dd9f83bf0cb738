//! What was decided for each entry that is still in the log. With the entries themselves, it makes the feed.
//!
//! It is only in memory: a restart rebuilds it by deciding the entries after the last checkpoint again. Its size
//! follows the number of entries, which admission control bounds.

use std::collections::VecDeque;
use std::sync::Arc;

use silt_core::catalog::Edit;
use silt_core::{Lsn, UnixMillis};

use crate::proposal::Decision;

/// A client further behind than this gets the whole catalog.
const MAX_EDITS: usize = 4096;

pub(super) struct History {
    /// It holds the entries after this.
    start: Lsn,
    before_start: Totals,
    entries: VecDeque<Verdict>,
    /// Every edit after `edits_start`.
    edits: VecDeque<(Lsn, Edit)>,
    edits_start: Lsn,
    /// No later entry is worth a checkpoint.
    pub last_change: Lsn,
}

#[derive(Clone)]
pub(super) struct Verdict {
    pub at: UnixMillis,
    pub decisions: Arc<[Decision]>,
    /// Up to and including this entry.
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub entries: u64,
    pub log_bytes: u64,
    /// What the batches will cost a delta node.
    pub cost_bytes: u64,
}

impl History {
    pub fn after(start: Lsn) -> Self {
        let (before_start, entries, edits) = Default::default();
        Self { start, before_start, entries, edits, edits_start: start, last_change: start }
    }

    fn end(&self) -> Lsn {
        Lsn(self.start.0 + self.entries.len() as u64)
    }

    fn position(&self, after: Lsn) -> usize {
        (after.clamp(self.start, self.end()).0 - self.start.0) as usize
    }

    fn totals_through(&self, lsn: Lsn) -> Totals {
        self.position(lsn).checked_sub(1).map_or(self.before_start, |last| self.entries[last].totals)
    }

    /// The log's clock at this entry, if it is still here.
    pub fn time_of(&self, lsn: Lsn) -> Option<UnixMillis> {
        Some(self.entries.get(lsn.0.checked_sub(self.start.0 + 1)? as usize)?.at)
    }

    /// Of all the entries since this history began, including those that it has forgotten.
    pub fn totals(&self) -> Totals {
        self.totals_through(self.end())
    }

    /// Of the entries after `lsn`.
    pub fn totals_after(&self, lsn: Lsn) -> Totals {
        let all = self.totals();
        let before = self.totals_through(lsn);
        Totals {
            entries: all.entries - before.entries,
            log_bytes: all.log_bytes - before.log_bytes,
            cost_bytes: all.cost_bytes - before.cost_bytes,
        }
    }

    pub fn push(&mut self, at: UnixMillis, decisions: Vec<Decision>, log_bytes: u64, cost_bytes: u64) {
        let lsn = self.end().next();
        let before = self.totals();
        for decision in &decisions {
            if let Decision::Edit(edit) = decision {
                self.edits.push_back((lsn, edit.clone()));
            }
        }
        if let Some((forgotten, _)) = self.edits.drain(..self.edits.len().saturating_sub(MAX_EDITS)).next_back() {
            self.edits_start = forgotten;
        }
        let totals = Totals {
            entries: before.entries + 1,
            log_bytes: before.log_bytes + log_bytes,
            cost_bytes: before.cost_bytes + cost_bytes,
        };
        self.entries.push_back(Verdict { at, decisions: decisions.into(), totals });
    }

    /// For the next entries, until they would unpack to `max_bytes`. `None` if they are gone.
    pub fn verdicts_after(&self, lsn: Lsn, max_entries: usize, max_bytes: u64) -> Option<Vec<Verdict>> {
        let before = self.totals_through(lsn);
        let size_bytes = |it: &Totals| (it.cost_bytes - before.cost_bytes).max(it.log_bytes - before.log_bytes);
        let next = self.entries.range(self.position(lsn)..).take(max_entries).enumerate();
        let fitting = next.take_while(|(taken, verdict)| *taken == 0 || size_bytes(&verdict.totals) <= max_bytes);
        (lsn >= self.start).then(|| fitting.map(|(_, verdict)| verdict.clone()).collect())
    }

    /// `None` if they are gone.
    pub fn edits_after(&self, lsn: Lsn) -> Option<Vec<(Lsn, Edit)>> {
        let seen = self.edits.partition_point(|(at, _)| *at <= lsn);
        (lsn >= self.edits_start).then(|| self.edits.range(seen..).cloned().collect())
    }

    /// It looks at every entry between, so it reaches further back than [`Self::edits_after`].
    pub fn edits_between(&self, after: Lsn, through: Lsn) -> impl Iterator<Item = (Lsn, &Edit)> {
        assert!(after >= self.start, "entries are kept from the last checkpoint on");
        let entries = (after.0 + 1..).zip(self.entries.range(self.position(after)..self.position(through)));
        let decisions = entries.flat_map(|(lsn, verdict)| verdict.decisions.iter().map(move |it| (Lsn(lsn), it)));
        decisions.filter_map(|(lsn, it)| if let Decision::Edit(edit) = it { Some((lsn, edit)) } else { None })
    }

    /// No edit is later than this.
    pub fn last_edit(&self) -> Lsn {
        self.edits.back().map_or(self.edits_start, |(lsn, _)| *lsn)
    }

    /// Forgets the entries up to the checkpoint, except for the latest of them that fit in the slack. Returns the last
    /// LSN that it forgot.
    pub fn trim(&mut self, checkpoint_lsn: Lsn, retention_bytes: u64, retention_entries: u64) -> Lsn {
        let at_checkpoint = self.totals_through(checkpoint_lsn);
        let checkpoint_lsn = checkpoint_lsn.min(self.end());
        while self.start < checkpoint_lsn
            && (at_checkpoint.log_bytes - self.before_start.log_bytes > retention_bytes
                || checkpoint_lsn.0 - self.start.0 > retention_entries)
            && let Some(verdict) = self.entries.pop_front()
        {
            (self.start, self.before_start) = (self.start.next(), verdict.totals);
        }
        self.start
    }
}
