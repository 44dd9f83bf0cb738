//! The values that a transaction draws from counters.

use silt_core::catalog::{Counter, Table};
use silt_core::{Column, CounterId, Result};
use silt_log::{Op, Premise, counter_gone};

use super::Workspace;
use crate::counters::{BorrowedValues, ValueRequest};

impl Workspace {
    /// Borrows at least one value for a column that has a counter, and at most `wanted`. The commit fails if another transaction
    /// sets that counter meanwhile, since the values may then be given again, or be those of rows that it has loaded.
    pub async fn borrow_values(&mut self, table: &Table, column: &Column, wanted: u64) -> Result<BorrowedValues> {
        self.refuse_if_assumed()?;
        let pointer = *column.counter().expect("only a column with a counter has values to borrow");
        let (id, catalog) = (pointer.id, self.catalog().await?);
        let owner = catalog.tables.get(&table.id).map_or(self.role, |it| catalog.access.relation(&it.name).owner);
        catalog.check_may_draw(owner, pointer).or_else(|_| catalog.check_may_draw(self.role, pointer))?;
        let counter = *catalog.counter_of(column).ok_or_else(counter_gone)?;
        self.rely_on([Premise::counter(&catalog, id)]);
        let request = ValueRequest { id, counter, ty: column.ty, wanted };
        let committed = &self.view.as_ref().expect("a refresh leaves a view").snapshot().catalog;
        let mut values = if committed.counter_of(column).is_some_and(|it| it.run == counter.run) {
            self.resources.counters.borrow(self.resources.engine.log(), &request).await?
        } else {
            self.private_runs.borrow(&request)
        };
        values.session.clone_from(&self.current_values);
        Ok(values)
    }

    /// The first value of a counter that is not known to have been reserved. The statement's catalog lacks what has been drawn since
    /// its snapshot, and what the transaction has drawn privately.
    pub fn next_unreserved(&self, id: CounterId, counter: &Counter) -> i128 {
        let reached = self.private_runs.reached(id, counter).or_else(|| self.resources.counters.reached(id, counter));
        reached.map_or(counter.next, |reached| counter.further(reached, counter.next))
    }

    /// What the commit must end with.
    pub(crate) fn used_counters(&self) -> impl Iterator<Item = Op> {
        self.private_runs.ops()
    }
}
