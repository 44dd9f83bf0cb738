//! The rows that were born and that died between two LSNs, each with its own LSN. Rollups are kept exact by these.
//!
//! A part's two counts already say so: the rows past the first count were born, and those that the later tombstones name died.
//! Only two things move a row without changing it:
//!
//! - A swap retires its inputs and adds files, neither of which is counted. The tombstones that it carries over have its own LSN, and
//!   are skipped, because those rows have died in its inputs already. So a fold or a compaction yields nothing.
//! - Compacting a chunk appends its live rows again, at a writer's LSN, where they look like births. So they also count as deaths.

use std::iter::repeat_n;

use silt_core::{Column, ColumnType, Error, Lsn, Position, Result};
use silt_part::vector::Values;
use silt_part::{Vector, VectorBuilder};

use super::DeltaTablet;
use super::chunk::{Chunk, Slice};
use super::read::view;
use crate::messages::{ChangeStamp, DeadRowsPart, GetChanges, PartDeaths, TabletChanges};

/// About the most that the rows of one answer may take, with all their columns.
const MAX_BYTES: u64 = 32 << 20;

/// The answer to [`GetChanges`]. [`Self::load`] finishes it, and needs no lock on the tablet.
pub struct FoundChanges {
    born: Vec<ChangeStamp>,
    died: Vec<ChangeStamp>,
    columns: Vec<FoundColumn>,
    elsewhere: Vec<PartDeaths>,
    /// The texts that are copied for one row after another. A chunk holds a default or a dictionary's word once, or not at all.
    copied_bytes: u64,
}

struct FoundColumn {
    column: Column,
    /// Each has the type that it was written with.
    born: Vec<(Slice, ColumnType)>,
    died: VectorBuilder,
}

impl DeltaTablet {
    /// Returns `None` if the changes are too many for one answer. It refuses unless it knows all of them (I7).
    pub(crate) fn changes(&self, until: Lsn, question: &GetChanges) -> Result<Option<FoundChanges>> {
        let after = question.after;
        self.snapshot(after)?;
        self.snapshot(until)?;
        if after > until {
            return Err(Error::internal(format!("no changes lie after {after} and up to {until}")));
        }
        if self.has_too_many_changes(after, until, question.max_rows) {
            return Ok(None);
        }
        let columns = question.columns.iter().map(|&(id, ty)| {
            let column = self.schema.column(id).filter(|column| column.ty == ty);
            let column = column.ok_or_else(|| Error::retry("the table has been altered"))?.clone();
            Ok(FoundColumn { column, born: Vec::new(), died: VectorBuilder::new(ty.class()) })
        });
        let columns = columns.collect::<Result<_>>()?;
        let mut found =
            FoundChanges { born: Vec::new(), died: Vec::new(), columns, elsewhere: Vec::new(), copied_bytes: 0 };
        for chunk in self.chunks.values().filter(|chunk| !chunk.life.ended_by(after)) {
            found.add_births(chunk, after, until);
            found.add_deaths(chunk, after, until);
            if found.copied_bytes > MAX_BYTES {
                return Ok(None);
            }
        }
        for base in self.files.values() {
            let deaths = Vec::from_iter(base.tombstones.between(after.max(base.life.born), until));
            if !deaths.is_empty() {
                let file = &base.file;
                let footer =
                    file.footer.clone().ok_or_else(|| Error::internal("a file without rows has tombstones"))?;
                let part = DeadRowsPart::File { id: file.id, rows: file.rows, footer, checksum: file.footer_checksum };
                found.elsewhere.push(PartDeaths { part, deaths });
            }
        }
        Ok(Some(found))
    }

    fn has_too_many_changes(&self, after: Lsn, until: Lsn, max_rows: u32) -> bool {
        let mut rows = 0;
        let mut size_bytes = 0;
        for chunk in self.chunks.values() {
            let is_emptied = compacted_between(chunk, after, until).is_some();
            let dead = if is_emptied { chunk.rows.now() } else { chunk.tombstones.count_at(until) };
            let changed = chunk.rows.at(until) - chunk.rows.at(after) + dead - chunk.tombstones.count_at(after);
            rows += u64::from(changed);
            size_bytes += u64::from(changed) * chunk.body_bytes() / u64::from(chunk.rows.now().max(1));
        }
        for base in self.files.values() {
            let before = base.tombstones.count_at(after.max(base.life.born));
            rows += u64::from(base.tombstones.count_at(until).saturating_sub(before));
        }
        rows > u64::from(max_rows) || size_bytes > MAX_BYTES
    }
}

fn compacted_between(chunk: &Chunk, after: Lsn, until: Lsn) -> Option<Lsn> {
    chunk.life.retired.filter(|&retired| chunk.is_compacted && after < retired && retired <= until)
}

impl FoundChanges {
    fn add_births(&mut self, chunk: &Chunk, after: Lsn, until: Lsn) {
        let rows = chunk.rows.at(after)..chunk.rows.at(until);
        if rows.is_empty() {
            return;
        }
        for (lsn, rows) in chunk.rows.between(after, until) {
            self.born.extend(repeat_n(ChangeStamp::birth(lsn), rows.len()));
        }
        for FoundColumn { column, born, .. } in &mut self.columns {
            born.push(match chunk.index_of(column.id) {
                Some(index) => (chunk.slice(index, rows.clone()), chunk.column_types[index].1),
                None => {
                    let backfill = Vector::constant(column.ty.class(), column.backfill.as_datum(), rows.len());
                    (Slice::Copied(backfill), column.ty)
                }
            });
        }
    }

    /// It stops short once too much has been copied.
    fn add_deaths(&mut self, chunk: &Chunk, after: Lsn, until: Lsn) {
        let mut deaths = Vec::from_iter(chunk.tombstones.between(after, until));
        if let Some(lsn) = compacted_between(chunk, after, until) {
            let moved = (0..chunk.rows.now()).map(Position).filter(|&row| !chunk.tombstones.contains(row));
            deaths.extend(moved.map(|row| (row, lsn)));
        }
        if deaths.is_empty() {
            return;
        }
        // The disk is not read for this under the tablet's lock. A query node fetches the chunk once, and caches it.
        if chunk.has_spilled() {
            let part = DeadRowsPart::Chunk(view(chunk, chunk.rows.at(until), 0, &[]));
            return self.elsewhere.push(PartDeaths { part, deaths });
        }
        self.died.extend(deaths.iter().map(|&(_, lsn)| ChangeStamp::death(lsn)));
        for FoundColumn { column, died, .. } in &mut self.columns {
            let index = chunk.index_of(column.id);
            let value = |row| index.map_or(column.backfill.as_datum(), |index| chunk.value_in_memory(index, row));
            // Each value is a cache miss. In a loop of their own, the misses overlap.
            let values = Vec::from_iter(deaths.iter().map(|&(row, _)| value(row)));
            self.copied_bytes += values.iter().map(|value| value.length_bytes() as u64).sum::<u64>();
            if self.copied_bytes > MAX_BYTES {
                return;
            }
            let written_as = index.map_or(column.ty, |index| chunk.column_types[index].1);
            values.into_iter().for_each(|value| died.push(column.widen(written_as, value)));
        }
    }

    /// Returns `None` if the changes prove too large.
    pub fn load(mut self) -> Result<Option<TabletChanges>> {
        let stamps = [self.born, self.died].concat();
        let mut columns = Vec::new();
        for FoundColumn { column, born, died } in self.columns.into_iter().filter(|_| !stamps.is_empty()) {
            let born = born.into_iter().map(|(slice, written_as)| Ok(Slice::load(slice)?.widen(written_as, &column)));
            let mut vectors = born.collect::<Result<Vec<_>>>()?;
            // Joined to other rows, a dictionary may have its words spelled out.
            let dictionaries = vectors.iter().filter(|vector| matches!(vector.values(), Values::Dictionary { .. }));
            self.copied_bytes += dictionaries.flat_map(Vector::iter).map(|it| it.length_bytes() as u64).sum::<u64>();
            if self.copied_bytes > MAX_BYTES {
                return Ok(None);
            }
            vectors.extend((!died.is_empty()).then(|| died.finish()));
            columns.push(Vector::concat(&Vec::from_iter(&vectors)).to_bytes());
        }
        Ok(Some(TabletChanges { stamps, columns, elsewhere: self.elsewhere }))
    }
}
