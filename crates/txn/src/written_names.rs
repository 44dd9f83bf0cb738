//! What the names meant under which a transaction has written, or has read what it writes.
//!
//! ```text
//! A: BEGIN; COPY t …
//! B: swaps t and other, or two columns of t, by renaming
//! A: COPY t …; COMMIT                would leave half of its rows in each
//! ```
//!
//! PostgreSQL makes B wait. Here A fails, even if it only commits: B may since have copied the rows of the table that was `t`.
//! If A has only read the table, it fails if it then changes the other one: it may be deleting the rows that it thinks it has copied.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::{Catalog, Table};
use silt_core::{ColumnId, Error, RelationName, Result};
use silt_log::{Ddl, Premise};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NameUse {
    Read,
    Write,
}

#[derive(Default)]
pub(crate) struct WrittenNames {
    tables: BTreeMap<RelationName, NameMeanings>,
    /// What each change to those replaced, in order.
    undo: Vec<(RelationName, Option<NameMeanings>)>,
    /// Those that it has only read, and that have gone. Without its schema, such a name may now lead further along the path.
    vacated: Vec<RelationName>,
    /// Whether the transaction can commit only if there has been no DDL at all. No name can then change its meaning.
    pub are_fixed: bool,
}

impl WrittenNames {
    pub fn note(&mut self, table: &Arc<Table>, usage: NameUse) {
        if self.are_fixed {
            return;
        }
        let is_shared = !Ddl::is_alias(table.id) && !table.name.is_temporary();
        let then = self.tables.get(&table.name);
        // Once the name has come to mean something else, its first meaning stays, so that a later write still fails.
        let is_news = |then: &NameMeanings| {
            then.hold_in(table) && (then.table.schema.version != table.schema.version || then.usage < usage)
        };
        if is_shared && then.is_none_or(is_news) {
            let usage = then.map_or(usage, |then| then.usage.max(usage));
            let earlier_columns = then.map(NameMeanings::columns).unwrap_or_default();
            let meanings = NameMeanings { table: table.clone(), earlier_columns, usage };
            self.undo.push((table.name.clone(), self.tables.insert(table.name.clone(), meanings)));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn savepoint(&self) -> usize {
        self.undo.len()
    }

    pub fn roll_back_to(&mut self, savepoint: usize) {
        for (name, before) in self.undo.drain(savepoint.min(self.undo.len())..).rev() {
            match before {
                Some(table) => self.tables.insert(name, table),
                None => self.tables.remove(&name),
            };
        }
    }

    /// Fails if this table's name, or that of a column, meant another one earlier, unless both uses only read.
    pub fn check(&self, table: &Table, usage: NameUse) -> Result<()> {
        let vacated = self.vacated.iter().find(|name| usage == NameUse::Write && name.name() == table.name.name());
        match self.tables.get(vacated.unwrap_or(&table.name)) {
            Some(then) if then.usage.max(usage) == NameUse::Write && !then.hold_in(table) => Err(then.broken()),
            _ => Ok(()),
        }
    }

    /// Fails if a name that has been written under means something else in this catalog, which has the transaction's own DDL.
    pub fn check_written(&mut self, own: &Catalog) -> Result<()> {
        self.vacated = self.tables.keys().filter(|name| !own.names.contains_key(*name)).cloned().collect();
        let is_broken = |then: &&NameMeanings| !own.table_named(&then.table.name).is_some_and(|now| then.hold_in(now));
        self.written().find(is_broken).map_or(Ok(()), |then| Err(then.broken()))
    }

    /// What the log must check for that, after the last step. It notices other columns by their schema's version.
    pub fn premises(&self) -> impl Iterator<Item = Premise> {
        self.written().map(|then| Premise::Table { name: then.table.name.clone(), id: then.table.id, version: None })
    }

    fn written(&self) -> impl Iterator<Item = &NameMeanings> {
        self.tables.values().filter(|then| then.usage == NameUse::Write)
    }

    /// Checks the tables that the transaction's own DDL has changed, and follows them to their new names and columns.
    pub fn follow_own_ddl(&mut self, before: &Catalog, after: &Catalog) -> Result<()> {
        let tables = self.tables.keys().filter_map(|name| Some((before.table_named(name)?, after.table_named(name))));
        let is_changed = |&(old, new): &(&Arc<Table>, Option<&Arc<Table>>)| {
            new.is_none_or(|new| !Arc::ptr_eq(old, new))
                || before.access.relation(&old.name) != after.access.relation(&old.name)
                || before.annotations.get(&old.name) != after.annotations.get(&old.name)
        };
        for (old, new) in Vec::from_iter(tables.filter(is_changed)) {
            self.check(old, NameUse::Write)?;
            if new.is_none_or(|new| !self.tables[&old.name].hold_in(new)) {
                let usage = self.tables[&old.name].usage;
                self.undo.push((old.name.clone(), self.tables.remove(&old.name)));
                after.tables.get(&old.id).into_iter().for_each(|moved| self.note(moved, usage));
            }
        }
        Ok(())
    }
}

/// What a table's name meant, and what each name of a column has meant at any use of it.
#[derive(Clone)]
struct NameMeanings {
    /// As it was at the last use.
    table: Arc<Table>,
    /// Those of the uses before that. Most tables have only one.
    earlier_columns: BTreeMap<String, ColumnId>,
    usage: NameUse,
}

impl NameMeanings {
    fn broken(&self) -> Error {
        Error::retry(format!(
            "{} was renamed, or it or a column was replaced, after this transaction used it; nothing was written",
            self.table.name
        ))
    }

    fn columns(&self) -> BTreeMap<String, ColumnId> {
        let mut columns = self.earlier_columns.clone();
        columns.extend(self.table.schema.columns.iter().map(|column| (column.name.clone(), column.id)));
        columns
    }

    fn hold_in(&self, now: &Table) -> bool {
        let has_traded = |then: BTreeMap<String, ColumnId>| {
            now.schema.columns.iter().any(|column| then.get(&column.name).is_some_and(|&then| then != column.id))
        };
        self.table.id == now.id && (self.table.schema.version == now.schema.version || !has_traded(self.columns()))
    }
}
