//! Estimates the chunks that writes begin because DDL has left their tablets with none open.
//!
//! A chunk keeps the bounds of every column in memory, so one row of a wide table can take a hundred kilobytes. A writer cannot
//! tell whether a chunk is open, and leaves [`Growth::UNCOUNTED_CHUNK_BYTES`] out of its own estimate. This adds that back where
//! it is likely to be real. It decides nothing, and only matters until the delta nodes have reported the true figure.

use std::collections::BTreeMap;

use silt_core::TableId;
use silt_core::catalog::{Catalog, ColumnStats, Edit};

use crate::proposal::Decision;
use crate::{Ddl, Growth};

/// For each table, how many chunks its next rows may begin.
#[derive(Default)]
pub(super) struct NewChunks(BTreeMap<TableId, u64>);

impl NewChunks {
    /// The memory of those that one entry begins. `writes` are its tables and their rows, and `catalog` is the one after it.
    pub fn charge(&mut self, catalog: &Catalog, decisions: &[Decision], writes: &[(TableId, u64)]) -> u64 {
        let (mut created, mut changes) = (None, BTreeMap::<_, u64>::new());
        for decision in decisions {
            let Decision::Edit(edit) = decision else { continue };
            match edit {
                Edit::CreateTable { table, .. } | Edit::AlterTable { table, .. } | Edit::TruncateTable { table } => {
                    *changes.entry(*table).or_default() += 1;
                    created = if matches!(edit, Edit::CreateTable { .. }) { Some(*table) } else { created };
                }
                Edit::DropTable { table } => drop(self.0.remove(table)),
                _ => {}
            }
        }
        let tablets_of = |id: &TableId| catalog.tables.get(id).map(|table| table.tablets.len() as u64);
        for (id, count) in &changes {
            let Some(tablets) = tablets_of(id) else { continue };
            *self.0.entry(*id).or_default() += count * tablets;
        }
        let mut bytes = 0;
        for &(id, rows) in writes {
            let id = created.filter(|_| Ddl::is_alias(id)).unwrap_or(id);
            let Some(left) = self.0.get_mut(&id) else { continue };
            let Some(table) = catalog.tables.get(&id) else { continue };
            let begun = rows.min(*left);
            *left -= begun;
            if *left == 0 {
                self.0.remove(&id);
            }
            bytes += (begun * (table.schema.columns.len() * size_of::<ColumnStats>()) as u64)
                .min(Growth::UNCOUNTED_CHUNK_BYTES);
        }
        // However much DDL there has been, it leaves each tablet only one chunk for later entries to begin.
        for id in changes.keys() {
            if let Some((left, tablets)) = self.0.get_mut(id).zip(tablets_of(id)) {
                *left = tablets.min(*left);
            }
        }
        bytes
    }
}
