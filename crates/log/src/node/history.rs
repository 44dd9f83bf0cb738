//! What was decided for each entry that is still in the log. With the entries themselves, it makes the feed.
//!
//! It is only in memory: a restart rebuilds it by deciding the entries after the last checkpoint again. Its size
//! follows the number of entries, which admission control bounds, and the size of their edits, which the state machine does.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::OrdMap;
use silt_core::catalog::Edit;
use silt_core::envelope::encoded_bytes;
use silt_core::{Lsn, TabletId, UnixMillis};

use super::new_chunks::NewChunks;
use crate::proposal::{BatchHeader, Command, Decision};

/// A client further behind than this must ask for a download.
const MAX_RECENT_EDITS: usize = 4096;
const MAX_RECENT_EDIT_BYTES: u64 = 256 << 10;
/// A client further behind than this is sent the whole catalog.
const MAX_DOWNLOADED_EDIT_BYTES: u64 = 2 * crate::bounds::MAX_COMMIT_BYTES;
/// No more than this of edits is kept from before the last checkpoint.
const MAX_EDIT_BYTES: u64 = 8 << 20;

pub(super) struct History {
    /// It holds the entries after this.
    start: Lsn,
    before_start: Totals,
    entries: VecDeque<Verdict>,
    /// Every edit after `edits_start`.
    edits: VecDeque<(Lsn, Edit)>,
    edits_start: Lsn,
    edits_bytes: u64,
    /// No later entry is worth a checkpoint.
    pub last_change: Lsn,
    pub new_chunks: NewChunks,
    /// When each tablet was last given other replicas, if that was after `start`.
    pub last_moves: OrdMap<TabletId, Lsn>,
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
    /// What their rows take in the delta beyond that, and the part of it all that cannot spill.
    pub growth_bytes: u64,
    pub unspillable_bytes: u64,
    /// The size of the edits when they are sent.
    edit_bytes: u64,
}

impl Totals {
    /// Of one entry, before it is decided.
    pub fn of(command: &Command, log_bytes: u64) -> Self {
        let of_keys = command.batch_headers().map(BatchHeader::unspillable_bytes);
        Self {
            log_bytes,
            cost_bytes: command.batch_headers().map(BatchHeader::cost_bytes).sum(),
            growth_bytes: command.commits().iter().map(|commit| commit.growth.bytes).sum(),
            unspillable_bytes: of_keys
                .chain(command.commits().iter().map(|commit| commit.growth.unspillable_bytes))
                .sum(),
            ..Self::default()
        }
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            entries: by(self.entries, other.entries),
            log_bytes: by(self.log_bytes, other.log_bytes),
            cost_bytes: by(self.cost_bytes, other.cost_bytes),
            growth_bytes: by(self.growth_bytes, other.growth_bytes),
            unspillable_bytes: by(self.unspillable_bytes, other.unspillable_bytes),
            edit_bytes: by(self.edit_bytes, other.edit_bytes),
        }
    }

    fn since(self, earlier: Self) -> Self {
        self.combine(earlier, |all, before| all - before)
    }
}

impl History {
    pub fn after(start: Lsn) -> Self {
        let (before_start, entries, edits, new_chunks, last_moves) = Default::default();
        Self {
            start,
            before_start,
            entries,
            edits,
            edits_start: start,
            edits_bytes: 0,
            last_change: start,
            new_chunks,
            last_moves,
        }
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
        self.totals().since(self.totals_through(lsn))
    }

    pub fn push(&mut self, at: UnixMillis, decisions: Vec<Decision>, entry: Totals) {
        let lsn = self.end().next();
        let mut edit_bytes = 0;
        for decision in &decisions {
            if let Decision::Edit(edit) = decision {
                edit_bytes += encoded_bytes(edit);
                self.edits.push_back((lsn, edit.clone()));
                if let Edit::PlaceTablet { tablet, .. } = edit {
                    self.last_moves.insert(*tablet, lsn);
                }
            }
        }
        self.edits_bytes += edit_bytes;
        while (self.edits.len() > MAX_RECENT_EDITS || self.edits_bytes > MAX_RECENT_EDIT_BYTES)
            && let Some((forgotten, edit)) = self.edits.pop_front()
        {
            self.edits_start = forgotten;
            self.edits_bytes -= encoded_bytes(&edit);
        }
        let totals = self.totals().combine(Totals { entries: 1, edit_bytes, ..entry }, |before, more| before + more);
        self.entries.push_back(Verdict { at, decisions: decisions.into(), totals });
    }

    /// For the next entries, until they would unpack to `max_bytes`. `None` if they are gone.
    pub fn verdicts_after(&self, lsn: Lsn, max_entries: usize, max_bytes: u64) -> Option<Vec<Verdict>> {
        let before = self.totals_through(lsn);
        let size_bytes = |through: &Totals| {
            let page = through.since(before);
            page.cost_bytes.max(page.log_bytes) + page.edit_bytes
        };
        let next = self.entries.range(self.position(lsn)..).take(max_entries).enumerate();
        let fitting = next.take_while(|(taken, verdict)| *taken == 0 || size_bytes(&verdict.totals) <= max_bytes);
        (lsn >= self.start).then(|| fitting.map(|(_, verdict)| verdict.clone()).collect())
    }

    /// `None` if they are too many for a small reply.
    pub fn recent_edits_after(&self, lsn: Lsn) -> Option<Vec<(Lsn, Edit)>> {
        let seen = self.edits.partition_point(|(at, _)| *at <= lsn);
        (lsn >= self.edits_start).then(|| self.edits.range(seen..).cloned().collect())
    }

    /// `None` if they are gone, or if the whole catalog is likely to be smaller.
    pub fn all_edits_after(&self, lsn: Lsn) -> Option<Vec<(Lsn, Edit)>> {
        let are_kept = lsn >= self.start && self.totals_after(lsn).edit_bytes <= MAX_DOWNLOADED_EDIT_BYTES;
        let kept = || self.edits_between(lsn, self.end()).map(|(lsn, edit)| (lsn, edit.clone())).collect();
        self.recent_edits_after(lsn).or_else(|| are_kept.then(kept))
    }

    /// It looks at every entry between, so it reaches further back than [`Self::recent_edits_after`].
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

    /// Forgets the entries up to the checkpoint, except for the latest of them that fit in the slack and come after
    /// `vacuumed_at`. Returns the last LSN that it forgot.
    pub fn trim(&mut self, checkpoint_lsn: Lsn, vacuumed_at: Lsn, retention_bytes: u64, retention_entries: u64) -> Lsn {
        let at_checkpoint = self.totals_through(checkpoint_lsn);
        let checkpoint_lsn = checkpoint_lsn.min(self.end());
        while self.start < checkpoint_lsn
            && (self.start < vacuumed_at
                || at_checkpoint.log_bytes - self.before_start.log_bytes > retention_bytes
                || at_checkpoint.edit_bytes - self.before_start.edit_bytes > MAX_EDIT_BYTES
                || checkpoint_lsn.0 - self.start.0 > retention_entries)
            && let Some(verdict) = self.entries.pop_front()
        {
            (self.start, self.before_start) = (self.start.next(), verdict.totals);
            for decision in verdict.decisions.iter() {
                if let Decision::Edit(Edit::PlaceTablet { tablet, .. }) = decision
                    && self.last_moves.get(tablet) == Some(&self.start)
                {
                    self.last_moves.remove(tablet);
                }
            }
        }
        self.start
    }
}
