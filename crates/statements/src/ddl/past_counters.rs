//! The counters of a table that is cloned, undropped or restored.
//!
//! Its columns point to the same counters as they did. One that has been restarted since would run into the rows that come back, so
//! it is advanced to where it was. One that has been forgotten is made again, unless it has an [heir](Catalog::heir_of_counter).

use std::collections::BTreeMap;

use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Counter, DepartedTable, Table};
use silt_core::{Column, ColumnDefault, CounterId, CounterPointer, Error, Result, Schema};
use silt_history::with_values_skipped;
use silt_log::{CounterDdl, Ddl};
use silt_txn::workspace::Workspace;

use super::counters::{ensure, random};

/// What a new table has to do with the counters of the one that it is made from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CounterSharing {
    Undrop,
    /// The role owns the original.
    OwnClone,
    /// It may insert into the original.
    GuestClone,
    /// It may only read the original, and so must not use up its values.
    SeparateClone,
}

pub(super) struct PastCounters {
    schema: Schema,
    /// As they were then.
    counters: BTreeMap<CounterId, Counter>,
    is_of_other_cluster: bool,
}

impl PastCounters {
    /// `then` is the catalog of the manifest that has the table. That of a departed one has no counters.
    pub fn of(
        workspace: &Workspace,
        now: &Catalog,
        then: &Catalog,
        departed: Option<&DepartedTable>,
        table: &Table,
    ) -> Self {
        let is_of_other_cluster = then.epoch != now.epoch;
        if table.schema.columns.iter().all(|column| column.old_sequence().is_none()) {
            let counters = departed.map_or_else(|| then.counters_of(table), |departed| departed.counters.clone());
            return Self { schema: Schema::clone(&table.schema), counters, is_of_other_cluster };
        }
        let (joined, mut counters) = match departed {
            Some(departed) => now.join_past_table(None, &Table { id: departed.table, ..table.clone() }),
            None => now.join_past_table(Some(then), table),
        };
        // Nothing tells whether an old sequence has been restarted since.
        counters.values_mut().for_each(|counter| counter.run = random(workspace));
        // Nor whose the original of a copy was.
        let is_clone = table.family() != table.identity();
        let mut schema = Schema::clone(&joined.schema);
        for (column, old) in schema.columns.iter_mut().zip(&table.schema.columns) {
            if let ColumnDefault::Counter(pointer) = &mut column.default
                && old.old_sequence().is_some_and(|it| is_clone || it.lender.is_some() || it.original.is_some())
            {
                pointer.is_guest |=
                    now.check_may_set(workspace.role(), CounterPointer { is_guest: true, ..*pointer }).is_err();
            }
        }
        Self { schema, counters, is_of_other_cluster }
    }

    /// Moves the counters past the values that the table had reserved when it was dropped, before data version 18.
    pub fn pass_old(&mut self, dropped: &Table) {
        for column in &self.schema.columns {
            let sequence = dropped.schema.column(column.id).and_then(Column::old_sequence);
            let counter = column.counter().and_then(|pointer| self.counters.get_mut(&pointer.id));
            if let Some((sequence, counter)) = sequence.zip(counter) {
                let reserved = dropped.reserved.get(&sequence.id).copied().unwrap_or(0);
                counter.advance(Counter::new(sequence).after(sequence.first, reserved));
            }
        }
    }

    /// Skips values, as a restore does, if nothing says how far a counter went on before data version 18.
    pub fn pass_unknown(&mut self, now: &Catalog) {
        for (_, counter) in self.counters.iter_mut().filter(|(id, _)| !now.counters.by_id.contains_key(*id)) {
            *counter = with_values_skipped(*counter, now.epoch);
        }
    }

    /// The schema of the new table, whose counters it readies. `owner` is that of the table which it is made from.
    pub async fn into_schema(
        mut self,
        workspace: &mut Workspace,
        now: &Catalog,
        sharing: CounterSharing,
        owner: RoleId,
    ) -> Result<Schema> {
        let salt = random(workspace);
        for column in &mut self.schema.columns {
            column.sequence_name.take_if(|_| sharing != CounterSharing::Undrop);
            column.former_counter.take_if(|_| sharing == CounterSharing::SeparateClone);
            let ColumnDefault::Counter(pointer) = &mut column.default else { continue };
            let mut then = *self.counters.get(&pointer.id).ok_or_else(lacking)?;
            let fits =
                |heir: &CounterId| now.counters.by_id.get(heir).is_some_and(|it| it.can_replace(&then, column.ty));
            if let Some(heir) = now.heir_of_counter(pointer.id, owner).filter(fits) {
                pointer.id = heir;
                pointer.is_guest |=
                    now.check_may_set(workspace.role(), CounterPointer { is_guest: true, ..*pointer }).is_err();
            }
            match sharing {
                // The cluster that this one was restored from may have undropped it too, and given more values. The restore
                // skipped only what suits the live tables, so this counts as another run, which the counter must pass.
                CounterSharing::Undrop if self.is_of_other_cluster => {
                    then = with_values_skipped(then, now.epoch);
                    then.run = salt;
                }
                CounterSharing::Undrop | CounterSharing::OwnClone => {}
                CounterSharing::GuestClone => pointer.is_guest = true,
                CounterSharing::SeparateClone => {
                    then.advance(now.counters.by_id.get(&pointer.id).map_or(then.next, |shared| shared.next));
                    then = then.fork();
                    *pointer = CounterPointer { id: CounterId(pointer.id.0 ^ salt), is_guest: false, ..*pointer };
                }
            }
            ensure(workspace, pointer.id, then).await?;
        }
        Ok(self.schema)
    }

    /// Moves the counters of a table that is given these rows past their values. It may have had others when it had the rows.
    pub async fn catch_up(&self, workspace: &mut Workspace, now: &Catalog, present: &Table) -> Result<()> {
        for (column, old) in present.schema.columns.iter().zip(&self.schema.columns) {
            let Some((&pointer, old)) = column.counter().zip(old.counter()) else { continue };
            let then = *self.counters.get(&old.id).ok_or_else(lacking)?;
            if pointer.id == old.id {
                ensure(workspace, pointer.id, then).await?;
            } else if now.check_may_set(workspace.role(), pointer).is_ok() {
                workspace.push_ddl(Ddl::Counter(CounterDdl::Advance { id: pointer.id, floor: then.next })).await?;
            }
        }
        Ok(())
    }
}

fn lacking() -> Error {
    Error::internal("a table of the past was kept without its counter")
}
