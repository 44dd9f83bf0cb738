//! The read sets that one round of a commit sends, and what each of them stands for.

use std::collections::BTreeMap;
use std::ops::Range;

use silt_core::catalog::Catalog;
use silt_log::{Ddl, ReadSet, ReadSetKind};

use super::stale_rows;
use crate::table_write::{ConflictRepair, TableWrite};
use crate::workspace::Workspace;
use crate::write_set::{WriteSet, WriteStep};

pub(super) struct ReadSets {
    /// Those of whole tables come first.
    pub all: Vec<ReadSet>,
    /// Each step that depends on a read, with the index of its read set.
    pub covered_steps: Vec<(usize, usize)>,
    pub of_stale_rows: Range<usize>,
}

impl ReadSets {
    /// The statements of a transaction share one for each table and kind, as of the earliest of them, so that their number does
    /// not follow that of the statements. A key that this wrongly reports as conflicting is only read again.
    pub fn of(workspace: &Workspace) -> Self {
        let mut all = workspace.writes().table_reads().to_vec();
        let mut covered_steps = Vec::new();
        let mut groups = Vec::<Vec<_>>::new();
        let mut group_of_table = BTreeMap::new();
        for (index, step) in workspace.writes().steps().iter().enumerate() {
            // Nobody else can write to a table that does not exist yet.
            if let WriteStep::Write(write @ TableWrite { basis: Some(basis), .. }) = step
                && !Ddl::is_alias(write.table.id)
            {
                let group = match basis.repair {
                    ConflictRepair::Redo | ConflictRepair::StartOver => groups.len(),
                    _ => {
                        let is_of_hints = basis.repair.read_set_kind() == ReadSetKind::HintsFresh;
                        *group_of_table.entry((write.table.id, is_of_hints)).or_insert(groups.len())
                    }
                };
                groups.resize_with(groups.len().max(group + 1), Vec::new);
                groups[group].push((write, basis));
                covered_steps.push((index, all.len() + group));
            }
        }
        let mut keys_left = workspace.resources().settings.max_read_set_keys;
        for group in groups {
            let (first, basis) = group[0];
            let since = group.iter().map(|(_, basis)| basis.since).min().expect("no group is empty");
            let count: usize = group.iter().map(|(write, _)| write.keys_read()).sum();
            // A read set that lists no keys covers its whole table.
            let mut keys = None;
            if count <= keys_left {
                keys_left -= count;
                keys = Some(group.iter().flat_map(|(write, _)| write.hashes_read()).collect());
            }
            all.push(ReadSet { table: first.table.id, since, keys, kind: basis.repair.read_set_kind() });
        }
        let first_stale = all.len();
        all.extend(stale_rows::read_sets(workspace.writes(), keys_left));
        Self { of_stale_rows: first_stale..all.len(), all, covered_steps }
    }

    /// Has the lock cover the tables that have taken the names of dropped ones, since the statement will start over on those.
    pub fn follow_names(&mut self, writes: &WriteSet, catalog: &Catalog) {
        for step in writes.steps() {
            if let WriteStep::Write(TableWrite { table, .. }) = step
                && !catalog.tables.contains_key(&table.id)
                && let Some(namesake) = catalog.table_named(&table.name)
            {
                self.all.iter_mut().filter(|read| read.table == table.id).for_each(|read| read.table = namesake.id);
            }
        }
    }
}
