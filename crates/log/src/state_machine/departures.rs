//! Which rows `UNDROP` and `BEFORE TRUNCATE` will bring back, after each statement of a commit.
//!
//! A drop or a truncation files the table's tablets by itself, unless they were born in the same entry. That is not always what its
//! user means, so the commit corrects it with further edits:
//!
//! | after | is kept |
//! |---|---|
//! | `TRUNCATE` and `DROP` in one commit | the rows from before the commit, as the dropped table |
//! | either, in the entry that loaded or restored the table | the rows that it was given |
//! | `TRUNCATE` with no write since the last | the rows from before that last one |
//! | `TRUNCATE`, `DROP` and `UNDROP` in turn | the truncated rows, for the table that has come back |
//! | an `ALTER TABLE` that empties the table to write its rows again | whatever was kept before |
//! | `ALTER SCHEMA … RENAME` | its dropped tables, under the new name, unless that would displace another |

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::TableId;
use silt_core::catalog::{Catalog, DepartedTable, Departure, Edit, HistoryEdit};

use super::{Decision, StateMachine};
use crate::Ddl;

impl StateMachine {
    /// The edits that must follow one of a commit. `draft` is the catalog just before it, and the state machine's own is that before
    /// the commit.
    pub(super) fn departure_edits(&self, draft: &Catalog, edit: &Edit) -> Vec<Edit> {
        let changes = match *edit {
            Edit::TruncateTable { table } => self.after_truncation(draft, table),
            Edit::DropTable { table } => self.after_drop(draft, table),
            Edit::DropNamespace { ref name } => return draft.move_departed_from(name),
            Edit::CommitLoad { load, table } => {
                let manifest = draft.loads[&load].copy.as_ref().map(|copy| &copy.manifest);
                let dropped = draft.history.departed.get(&Departure::Dropped(draft.tables[&table].name.clone()));
                let returning = dropped.filter(|it| it.saved().is_some_and(|saved| Some(&saved.manifest) == manifest));
                let is_new = !self.catalog.tables.contains_key(&table);
                let inherited = returning.filter(|_| is_new).and_then(|dropped| truncation(draft, dropped.table));
                let inherited = inherited.map(|old| Arc::new(DepartedTable { table, ..DepartedTable::clone(old) }));
                Vec::from_iter(inherited.map(|it| (Departure::Truncated(table), Some(it))))
            }
            _ => Vec::new(),
        };
        changes.into_iter().map(|(key, to)| Edit::History(HistoryEdit::SetDeparted { key, to })).collect()
    }

    /// Follows which tables are still empty, through all of a commit's decisions but its inline writes. `before` is the catalog before it.
    pub(super) fn track_emptied(&mut self, before: &Catalog, decision: &Decision, keeps_departures: bool) {
        match *decision {
            Decision::Edit(Edit::TruncateTable { table }) if keeps_departures => {
                self.emptied.entry(table).or_insert(self.lsn);
            }
            // `UNDROP` would bring it back empty.
            Decision::Edit(Edit::DropTable { table })
                if self.is_still_empty(table) && truncation(before, table).is_some() => {}
            Decision::Edit(Edit::CommitLoad { table, .. } | Edit::DropTable { table })
            | Decision::CommitStaged { table, .. } => {
                self.emptied.remove(&table);
            }
            Decision::Edit(Edit::History(HistoryEdit::SetDeparted {
                key: Departure::Truncated(table),
                to: Some(ref inherited),
            })) if !before.tables.contains_key(&table) => {
                // Any of the tables that have had this truncation may be the one that has come back.
                let holders = before.history.departed.values().filter(|it| it.stand_in == inherited.stand_in);
                if let Some(&at) = holders.map(|it| self.emptied.get(&it.table)).min().flatten() {
                    self.emptied.insert(table, at);
                }
            }
            _ => {}
        }
    }

    /// Forgets the dropped tables whose truncation has expired.
    pub(super) fn prune_emptied(&mut self) {
        let matters = |table| self.catalog.tables.contains_key(&table) || truncation(&self.catalog, table).is_some();
        self.emptied = self.emptied.clone().into_iter().filter(|&(table, _)| matters(table)).collect();
    }

    fn is_still_empty(&self, table: TableId) -> bool {
        self.emptied.get(&table).is_some_and(|&at| at < self.lsn)
    }

    /// Whether this statement's truncation of the table is to leave the last one in place.
    pub(super) fn is_uncounted(&self, ddl: &Ddl, table: TableId) -> bool {
        let is_repeat = self.is_still_empty(table) && truncation(&self.catalog, table).is_some();
        is_repeat || matches!(ddl, Ddl::AlterTable { .. })
    }

    fn after_truncation(&self, draft: &Catalog, table: TableId) -> Changes {
        let kept = match truncation(draft, table) {
            Some(last) if last.at == self.lsn || self.emptied.get(&table) == Some(&self.lsn) => None,
            _ => self.unfiled(draft, table),
        };
        Vec::from_iter(kept.map(|it| (Departure::Truncated(table), Some(it))))
    }

    fn after_drop(&self, draft: &Catalog, table: TableId) -> Changes {
        // Nobody has seen a table that this commit has created.
        if !self.catalog.tables.contains_key(&table) || !draft.has_history(&draft.tables[&table]) {
            return Vec::new();
        }
        let key = Departure::Dropped(draft.tables[&table].name.clone());
        let namesake = draft.history.departed.get(&key).map(|dropped| dropped.table);
        let unreachable = namesake.filter(|&namesake| truncation(draft, namesake).is_some());
        let mut changes = Vec::from_iter(unreachable.map(|namesake| (Departure::Truncated(namesake), None)));
        let (earlier, last) = (truncation(&self.catalog, table), truncation(draft, table));
        let is_truncated_by_commit = last.map(|it| it.stand_in) != earlier.map(|it| it.stand_in);
        let dropped = if is_truncated_by_commit { last.cloned() } else { self.unfiled(draft, table) };
        changes.extend(dropped.map(|it| (key, Some(it))));
        changes.extend(earlier.map(|it| (Departure::Truncated(table), Some(it.clone()))));
        changes
    }

    /// The table as it is, if it is older than this commit but its tablets are too new for the edit to file them.
    fn unfiled(&self, draft: &Catalog, id: TableId) -> Option<Arc<DepartedTable>> {
        let table = &draft.tables[&id];
        let is_passed_over = draft.has_history(table) && !draft.would_keep(self.lsn, table);
        (is_passed_over && self.catalog.tables.contains_key(&id)).then(|| Arc::new(draft.departing(self.lsn, id)))
    }
}

/// The tables whose truncation by a commit [does not count](StateMachine::is_uncounted), each with the one that it had before. The
/// commit's own stays filed until its end, since a `DROP` or `TRUNCATE` that follows needs those rows.
#[derive(Default)]
pub(super) struct UncountedTruncations(BTreeMap<TableId, Option<Arc<DepartedTable>>>);

impl UncountedTruncations {
    /// `draft` is the catalog just before the table is truncated.
    pub fn note(&mut self, draft: &Catalog, table: TableId, is_uncounted: bool) {
        if is_uncounted {
            self.0.entry(table).or_insert_with(|| truncation(draft, table).cloned());
        } else {
            self.0.remove(&table);
        }
    }

    pub fn corrections(mut self, end: &Catalog) -> Vec<Edit> {
        self.0.retain(|table, _| end.tables.contains_key(table) && truncation(end, *table).is_some());
        let put_back = |(table, to)| Edit::History(HistoryEdit::SetDeparted { key: Departure::Truncated(table), to });
        self.0.into_iter().map(put_back).collect()
    }
}

type Changes = Vec<(Departure, Option<Arc<DepartedTable>>)>;

fn truncation(catalog: &Catalog, table: TableId) -> Option<&Arc<DepartedTable>> {
    catalog.history.departed.get(&Departure::Truncated(table))
}
