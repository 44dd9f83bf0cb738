//! Columns that take their values from the sequence of another, as the copy that `LIKE … INCLUDING DEFAULTS` makes of a `SERIAL`.
//!
//! Such a *borrower* has a sequence of its own too, which lies unused while its *lender* has one. When the lender goes, the
//! borrower's own skips every value that the lender had reserved. So it goes on from there, and gives no value twice.
//!
//! `UNDROP` makes a table with a new id, so it must join the two again. The lender then skips what its borrowers gave meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Catalog, ColumnNumbering, Table, TableLineage};
use crate::{Column, ColumnDefault, ColumnId, Schema, Sequence, SequenceId, TableId};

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

    pub fn numbering_of(&self, table: &Table, column: &Column) -> Option<ColumnNumbering> {
        let (owner, numbered) = self.lender_of(column).map_or((table, column), |(lender, lent)| (lender, lent));
        Some(ColumnNumbering { lender: column.sequence()?.lender, ..owner.own_numbering(numbered)? })
    }

    /// That of each of its columns that names a lender.
    pub(super) fn borrowed_by(&self, table: &Table) -> BTreeMap<ColumnId, ColumnNumbering> {
        let all = table.schema.columns.iter().filter_map(|it| Some((it.id, self.numbering_of(table, it)?)));
        all.filter(|(_, it)| it.lender.is_some()).collect()
    }

    /// The new schemas by which a table that is being undropped, and gets this lineage, shares its sequences as it did.
    pub fn share_again(&self, returned: &Table, lineage: &TableLineage) -> Vec<(TableId, Schema)> {
        let mut changed = BTreeMap::new();
        for (column, own) in returned.schema.columns.iter().filter_map(|it| Some((it.id, *it.sequence()?))) {
            if let Some((lender, lent)) = own.lender
                && let Some(heir) = self.tables.values().find(|it| it.lineage.dropped_as.contains(&lender))
            {
                changed.insert((returned.id, column), Sequence { lender: Some((heir.id, lent)), ..own });
                continue;
            }
            let mut lenders = BTreeSet::from_iter(lineage.dropped_as.iter().map(|&id| Some((id, column))));
            let mut first = own.first;
            // A borrower may have become the lender of a newer table meanwhile.
            for borrower in
                self.borrowers.iter().filter(|&&id| self.check_not_fed(id, None).is_ok()).map(|id| &self.tables[id])
            {
                for (its_column, its) in borrower.schema.columns.iter().filter_map(|it| Some((it.id, it.sequence()?))) {
                    if lenders.contains(&its.lender) {
                        first = own.further(first, borrower.next_value(its));
                        // The new id keeps nodes from reserving more of its own values.
                        let id = SequenceId(its.id.0.wrapping_add(own.id.0));
                        let lender = own.lender.or(Some((returned.id, column)));
                        changed.insert((borrower.id, its_column), Sequence { id, first, lender, ..*its });
                        lenders.insert(Some((borrower.id, its_column)));
                    }
                }
            }
            let departed = self.history.departed.values().flat_map(|it| it.borrowed.values());
            first =
                departed.filter(|it| lenders.contains(&it.lender)).fold(first, |first, it| own.further(first, it.next));
            if first != own.first {
                changed.entry((returned.id, column)).or_insert(own).first = first;
            }
        }
        self.set_sequences(changed)
    }

    fn set_sequences(&self, sequences: BTreeMap<(TableId, ColumnId), Sequence>) -> Vec<(TableId, Schema)> {
        let alter = |table: TableId| {
            let mut schema = Schema::clone(&self.tables[&table].schema);
            schema.version = schema.version.next();
            for column in &mut schema.columns {
                if let Some(&sequence) = sequences.get(&(table, column.id)) {
                    column.default = ColumnDefault::Sequence(sequence);
                }
            }
            (table, schema)
        };
        BTreeSet::from_iter(sequences.keys().map(|(table, _)| *table)).into_iter().map(alter).collect()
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
        let is_lent = |it: &ColumnNumbering| it.lender == Some((lender.id, column.id));
        for (key, _) in self.history.departed.clone().iter().filter(|(_, it)| it.borrowed.values().any(is_lent)) {
            for numbering in
                Arc::make_mut(&mut self.history.departed[key]).borrowed.values_mut().filter(|it| is_lent(it))
            {
                numbering.next = lost.further(numbering.next, next);
            }
        }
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

impl Table {
    /// That of the column's own sequence, whether or not it is in use.
    pub fn own_numbering(&self, column: &Column) -> Option<ColumnNumbering> {
        let sequence = column.sequence()?;
        Some(ColumnNumbering { sequence: sequence.id, next: self.next_value(sequence), lender: sequence.lender })
    }

    fn next_value(&self, sequence: &Sequence) -> i128 {
        let reserved = self.reserved.get(&sequence.id).copied().unwrap_or(0);
        let past_the_end =
            if sequence.increment > 0 { i128::from(sequence.max) + 1 } else { i128::from(sequence.min) - 1 };
        sequence.value(reserved).map_or(past_the_end, i128::from)
    }
}

fn sequences_of(table: &Table) -> impl Iterator<Item = &Sequence> {
    table.schema.columns.iter().filter_map(Column::sequence)
}
