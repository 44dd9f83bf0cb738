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

/// Each table as it was at the first write under its name, and how many steps came before that write.
#[derive(Default)]
pub(crate) struct WrittenNames(BTreeMap<RelationName, (Arc<Table>, usize)>);

impl WrittenNames {
    pub fn note(&mut self, table: &Arc<Table>, steps_before: usize) {
        let is_shared = !Ddl::is_alias(table.id) && !table.name.is_temporary();
        if is_shared && !self.0.contains_key(&table.name) {
            self.0.insert(table.name.clone(), (table.clone(), steps_before));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn roll_back_to(&mut self, steps: usize) {
        self.0.retain(|_, (_, steps_before)| *steps_before < steps);
    }

    /// Fails if this table's name, or that of a column, meant another one in an earlier write.
    pub fn check(&self, table: &Table) -> Result<()> {
        match self.0.get(&table.name) {
            Some((then, _)) if !means_the_same(then, table) => Err(Error::retry(format!(
                "{} or one of its columns was replaced after this transaction wrote it; nothing was written",
                table.name
            ))),
            _ => Ok(()),
        }
    }

    /// Forgets the names to which the transaction's own DDL has given another meaning.
    pub fn follow_own_ddl(&mut self, before: &Catalog, after: &Catalog) {
        self.0.retain(|name, (then, _)| {
            let holds_in = |catalog: &Catalog| catalog.table_named(name).is_some_and(|now| means_the_same(then, now));
            holds_in(after) || (!holds_in(before) && before.names.contains_key(name))
        });
    }
}

fn means_the_same(then: &Table, now: &Table) -> bool {
    let has_traded = |column: &Column| {
        now.schema.column(column.id).is_none_or(|it| it.name != column.name)
            && now.schema.columns.iter().any(|it| it.name == column.name)
    };
    then.id == now.id && (then.schema.version == now.schema.version || !then.schema.columns.iter().any(has_traded))
}
