//! What the names meant under which a transaction has written.
//!
//! ```text
//! A: BEGIN; COPY t …
//! B: swaps t and other, or two columns of t, by renaming
//! A: COPY t …; COMMIT                would leave half of its rows in each
//! ```
//!
//! PostgreSQL makes B wait. Here A's first write counts as having come before B, so A fails if it uses the name again afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::{Catalog, Table};
use silt_core::{Column, Error, RelationName, Result};
use silt_log::Ddl;

#[derive(Default)]
pub(crate) struct WrittenNames {
    /// Each table as it was at the last write under its name.
    tables: BTreeMap<RelationName, Arc<Table>>,
    /// What each change to those replaced, in order.
    undo: Vec<(RelationName, Option<Arc<Table>>)>,
}

impl WrittenNames {
    pub fn note(&mut self, table: &Arc<Table>) {
        let is_shared = !Ddl::is_alias(table.id) && !table.name.is_temporary();
        if is_shared && self.tables.get(&table.name).is_none_or(|then| then.schema.version != table.schema.version) {
            self.undo.push((table.name.clone(), self.tables.insert(table.name.clone(), table.clone())));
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

    /// Fails if this table's name, or that of a column, meant another one in an earlier write.
    pub fn check(&self, table: &Table) -> Result<()> {
        match self.tables.get(&table.name) {
            Some(then) if !means_the_same(then, table) => Err(Error::retry(format!(
                "{} or one of its columns was replaced after this transaction wrote it; nothing was written",
                table.name
            ))),
            _ => Ok(()),
        }
    }

    /// Checks the tables that the transaction's own DDL has changed, and forgets the names to which it has given another meaning.
    pub fn follow_own_ddl(&mut self, before: &Catalog, after: &Catalog) -> Result<()> {
        let tables = self.tables.keys().filter_map(|name| Some((before.table_named(name)?, after.table_named(name))));
        for (old, new) in Vec::from_iter(tables.filter(|(old, new)| new.is_none_or(|new| !Arc::ptr_eq(old, new)))) {
            self.check(old)?;
            if new.is_none_or(|new| !means_the_same(&self.tables[&old.name], new)) {
                self.undo.push((old.name.clone(), self.tables.remove(&old.name)));
            }
        }
        Ok(())
    }
}

fn means_the_same(then: &Table, now: &Table) -> bool {
    let has_traded = |column: &Column| {
        now.schema.column(column.id).is_none_or(|it| it.name != column.name)
            && now.schema.columns.iter().any(|it| it.name == column.name)
    };
    then.id == now.id && (then.schema.version == now.schema.version || !then.schema.columns.iter().any(has_traded))
}
