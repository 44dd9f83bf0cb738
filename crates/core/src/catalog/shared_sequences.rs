//! Columns that take their values from the sequence of another, as the copy that `LIKE … INCLUDING DEFAULTS` makes of a `SERIAL`.
//!
//! Such a *borrower* has a sequence of its own too, which lies unused while its *lender* has one. When the lender goes, the
//! borrower's own skips every value that the lender had reserved. So it goes on from there, and gives no value twice.

use std::sync::Arc;

use super::{Catalog, Table};
use crate::{Column, Sequence, TableId};

impl Catalog {
    /// The column whose sequence gives this one's values, unless that is its own.
    pub fn lender_of(&self, column: &Column) -> Option<(&Arc<Table>, &Column)> {
        let (table, lender) = column.sequence()?.lender?;
        let table = self.tables.get(&table)?;
        Some((table, table.schema.column(lender).filter(|lender| lender.sequence().is_some())?))
    }

    /// Whether a column has a sequence that is in use, and that SQL knows by [its name](Table::sequence_name).
    pub fn owns_sequence(&self, column: &Column) -> bool {
        column.sequence().is_some() && self.lender_of(column).is_none()
    }

    /// Call this when a table has been created, altered or dropped. `before` is what it was.
    pub(super) fn follow_lenders(&mut self, id: TableId, before: Option<&Table>) {
        let mut sequences = self.tables.get(&id).into_iter().flat_map(|table| sequences_of(table));
        let borrows = sequences.any(|sequence| sequence.lender.is_some());
        drop(sequences);
        if borrows != self.borrowers.contains(&id) {
            let borrowers = Arc::make_mut(&mut self.borrowers);
            _ = if borrows { borrowers.insert(id) } else { borrowers.remove(&id) };
        }
        let Some(before) = before else { return };
        for column in &before.schema.columns {
            let still_has_one = || self.tables.get(&id)?.schema.column(column.id)?.sequence();
            if let Some(lost) = column.sequence().filter(|_| still_has_one().is_none()) {
                self.hand_over(before, column, lost);
            }
        }
    }

    fn hand_over(&mut self, lender: &Table, column: &Column, lost: &Sequence) {
        let reserved = lender.reserved.get(&lost.id).copied().unwrap_or(0);
        let next = lost.first.saturating_add(i128::from(reserved) * i128::from(lost.increment));
        for id in self.borrowers.iter() {
            let borrower = self.tables[id].clone();
            for own in sequences_of(&borrower).filter(|own| own.lender == Some((lender.id, column.id))) {
                let distance = next.saturating_sub(own.first).saturating_mul(own.increment.signum().into()).max(0);
                let skipped = distance.unsigned_abs().div_ceil(own.increment.unsigned_abs().into());
                let reserved = Arc::make_mut(&mut self.tables[id]).reserved.entry(own.id).or_default();
                *reserved = u64::try_from(skipped).unwrap_or(u64::MAX).max(*reserved);
            }
        }
    }
}

fn sequences_of(table: &Table) -> impl Iterator<Item = &Sequence> {
    table.schema.columns.iter().filter_map(Column::sequence)
}
