//! One table in a slot's stream, and the place in that stream at which its DDL takes effect.
//!
//! A look is ahead of the stream, so what it finds is only *upcoming*. A change of columns takes effect with the first row that is
//! sent in the new shape, or else once the stream has passed a position that is known to be after it. Only what the server has
//! flushed is sent, so no crash can take it back by then.

use std::collections::BTreeSet;

use silt_core::catalog::{OriginTable, SourceOptions};

use crate::doubts::{Doubts, NotedChange};
use crate::postgres::describe::FoundTable;
use crate::postgres::pgoutput::SentShape;
use crate::verdict;

const KEY_REMADE: &str = "has had its key dropped and added again";

#[derive(Default)]
pub(crate) struct FollowedTable {
    pub place: usize,
    /// How the stream last described it.
    sent: SentShape,
    /// Whether that is known to be the mirror's shape.
    pub is_checked: bool,
    /// Under `REPLICA IDENTITY FULL`, the stream does not tell whether a table has its key.
    has_keyless_rows: bool,
    pub upcoming: Option<UpcomingDdl>,
    pub doubts: Doubts,
    /// If it has been renamed, the position by which the stream has passed that, once one is known.
    pub gone_by: Option<u64>,
}

pub(crate) struct UpcomingDdl {
    found: FoundTable,
    /// The position by which the stream has passed its DDL, once one is known. It is zero if no row depends on that.
    pub passed_at: Option<u64>,
}

/// Whether it matters on which side of the change a row was written.
fn is_reshaped(old: &OriginTable, new: &OriginTable) -> bool {
    old.columns != new.columns || old.last_column != new.last_column || verdict::has_remade_key(old, new)
}

pub(crate) fn has_key_of(table: &OriginTable, sent: &SentShape) -> bool {
    let known = table.columns.iter().filter(|it| it.key_place.is_some()).map(|it| &it.name);
    let is_same = |key: &Vec<usize>| BTreeSet::from_iter(known) == key.iter().map(|&at| &sent.columns[at].0).collect();
    sent.key.as_ref().is_none_or(is_same)
}

impl FollowedTable {
    pub fn new(place: usize) -> Self {
        Self { place, ..Self::default() }
    }

    pub fn describe(&mut self, sent: SentShape) {
        self.sent = sent;
        self.is_checked = false;
    }

    pub fn is_sent_as(&self, table: &OriginTable) -> bool {
        let known = table.columns.iter().map(|it| (&it.name, it.type_oid, it.type_modifier));
        known.eq(self.sent.columns.iter().map(|(name, ty, modifier)| (name, *ty, *modifier)))
            && has_key_of(table, &self.sent)
    }

    /// Takes in what a look has found. The error is why the table needs a new copy, here and below.
    pub fn judge(
        &mut self,
        known: &OriginTable,
        found: &FoundTable,
        options: &SourceOptions,
    ) -> Result<(), &'static str> {
        self.gone_by = self.gone_by.filter(|_| found.absence.is_some());
        let earlier = self.upcoming.take();
        if found.table == *known {
            return Ok(());
        }
        if let Some(why) = verdict::staleness(known, found, options) {
            return Err(why);
        }
        if self.has_keyless_rows && verdict::has_remade_key(known, &found.table) {
            return Err(KEY_REMADE);
        }
        let passed_at = match is_reshaped(known, &found.table) {
            true => earlier.filter(|it| !is_reshaped(&it.found.table, &found.table)).and_then(|it| it.passed_at),
            false => Some(0),
        };
        self.upcoming = Some(UpcomingDdl { found: found.clone(), passed_at });
        Ok(())
    }

    /// What the mirror must become to take the rows that are sent now, which are not in its shape.
    pub fn sent_shape(&mut self, known: &OriginTable) -> Result<FoundTable, &'static str> {
        let upcoming = self.upcoming.take().filter(|it| self.is_sent_as(&it.found.table));
        let upcoming = upcoming.ok_or("has had its columns changed again before the last change was followed")?;
        let mut found = upcoming.found.clone();
        if verdict::has_remade_key(known, &found.table) {
            // The time without a key may be yet to come.
            found.table.key_version = known.key_version;
            self.upcoming = Some(upcoming);
        }
        Ok(found)
    }

    /// Accepts rows in the shape that is sent, which is that of `known`.
    pub fn accept(&mut self, known: &OriginTable, latest: &FoundTable) -> Result<(), &'static str> {
        self.has_keyless_rows |= self.sent.key.is_none();
        if self.has_keyless_rows && verdict::has_remade_key(known, &latest.table) {
            return Err(KEY_REMADE);
        }
        self.is_checked = true;
        Ok(())
    }

    /// `partition` is the one that was described just before this change, if any was.
    pub fn note_change(
        &mut self,
        known: &OriginTable,
        change: &NotedChange<'_>,
        partition: Option<(u32, SentShape)>,
        transaction: u32,
    ) -> Result<(), &'static str> {
        if partition.as_ref().is_some_and(|(_, sent)| !has_key_of(known, sent)) {
            return Err("has had a partition with another key");
        }
        self.doubts.note_change(known, change, partition.map(|(oid, _)| oid), transaction);
        Ok(())
    }

    /// Notes that the table was so at the position that the stream has reached.
    pub fn reach(&mut self, table: &OriginTable) {
        if let Some(upcoming) = self.upcoming.as_mut().filter(|it| !is_reshaped(table, &it.found.table)) {
            upcoming.passed_at = Some(0);
        }
    }

    /// What the mirror must become in a commit at this position, if it must change.
    pub fn shape_at(&mut self, known: &OriginTable, position: u64) -> Option<FoundTable> {
        if let Some(passed) = self.upcoming.take_if(|it| it.passed_at.is_some_and(|at| at <= position)) {
            self.is_checked = false;
            return Some(passed.found);
        }
        // The commit may have rows of new partitions, or with new labels. A later look must be able to miss those.
        let OriginTable { partitions, labels, recovery, .. } = self.upcoming.as_ref()?.found.table.clone();
        let table = OriginTable { partitions, labels, recovery, ..known.clone() };
        (table != *known).then(|| FoundTable {
            backfills: vec![None; table.columns.len()],
            table,
            ..FoundTable::default()
        })
    }
}
