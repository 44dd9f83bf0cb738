//! How log entries from before data version 18 are decided. Nothing here may change, and none of it acts on a catalog whose sequences
//! have been [joined](super::joining).
//!
//! A column then held its own sequence, and the copy that `LIKE` made of a `SERIAL` took its values from that of the original.
//! Such a *borrower* has a sequence of its own too, which lies unused while its *lender* has one. When the lender goes, the
//! borrower's own skips every value that the lender had reserved. So it goes on from there, and gives no value twice.
//!
//! A table that is swapped in for its original is a borrower too, and its staging tables must stay with it when the old one goes. So
//! a borrower that has the name of another's original is that one's *heir*, and lends to it from then on.
//!
//! `UNDROP` makes a table with a new id, so it must join the two again. The lender then skips what its borrowers gave meanwhile.
//! If one of them was swapped in for it, it becomes that one's borrower instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Catalog, ColumnNumbering, Edit, Table, TableLineage};
use crate::access::Privileges;
use crate::{Column, ColumnDefault, ColumnId, KeyHash, Schema, Sequence, SequenceId, TableId};

type BorrowingColumn<'a> = (&'a Table, &'a Column, &'a Sequence);

impl Catalog {
    /// The column whose sequence gives this one's values, unless that is its own.
    pub(super) fn lender_of(&self, column: &Column) -> Option<(&Arc<Table>, &Column)> {
        let (table, lender) = column.old_sequence()?.lender?;
        let table = self.tables.get(&table)?;
        Some((table, table.schema.column(lender).filter(|lender| lender.old_sequence().is_some())?))
    }

    pub(super) fn uses_own_sequence(&self, column: &Column) -> bool {
        column.old_sequence().is_some() && self.lender_of(column).is_none()
    }

    fn numbering_of(&self, table: &Table, column: &Column) -> Option<ColumnNumbering> {
        let (owner, numbered) = self.lender_of(column).map_or((table, column), |(lender, lent)| (lender, lent));
        Some(ColumnNumbering { lender: column.old_sequence()?.lender, ..owner.own_numbering(numbered)? })
    }

    /// That of each of its columns that names a lender.
    pub(super) fn borrowed_by(&self, table: &Table) -> BTreeMap<ColumnId, ColumnNumbering> {
        let all = table.schema.columns.iter().filter_map(|it| Some((it.id, self.numbering_of(table, it)?)));
        all.filter(|(_, it)| it.lender.is_some()).collect()
    }

    /// The edits by which a table that is being undropped, and gets this lineage, shares its sequences as it did.
    pub fn share_again(&self, returned: &Table, lineage: &TableLineage) -> Vec<Edit> {
        let mut changed = BTreeMap::new();
        for (whole, own) in returned.schema.columns.iter().filter_map(|it| Some((it, *it.old_sequence()?))) {
            let column = whole.id;
            let giver = own.lender.and_then(|lender| self.giver_after(lender));
            let heir = self.heir_for(returned, whole).or_else(|| self.replacement_of(returned, column, lineage));
            let heir = heir.filter(|_| giver.is_none());
            let giver = giver.or(heir);
            let lender = Some(giver.map_or((returned.id, column), |(table, lent)| (table.id, lent.id)));
            let mut lenders = BTreeSet::from_iter(lineage.dropped_as.iter().map(|&id| Some((id, column))));
            let (mut first, mut were_apart) = (own.first, heir.is_some());
            // A borrower may have become the lender of others meanwhile.
            let mut found = usize::MAX;
            while std::mem::replace(&mut found, lenders.len()) != found {
                for (borrower, its_column, its) in self.borrowing_columns() {
                    // One that was widened, and has left this one's range, could give no more values with it.
                    let is_beyond = its.max > own.max && borrower.next_value(its) > own.max.into();
                    if lenders.contains(&its.lender)
                        && is_beyond
                        && giver.is_none()
                        && self.uses_own_sequence(its_column)
                    {
                        first = own.further(first, i128::from(own.max) + 1);
                    } else if lenders.contains(&its.lender) && lenders.insert(Some((borrower.id, its_column.id))) {
                        (first, were_apart) = (own.further(first, borrower.next_value(its)), true);
                        changed.insert((borrower.id, its_column.id), Sequence { lender, ..renewed(its, &own, first) });
                    }
                }
            }
            let departed = self.history.departed.values().flat_map(|it| it.borrowed.values());
            first =
                departed.filter(|it| lenders.contains(&it.lender)).fold(first, |first, it| own.further(first, it.next));
            match giver.and_then(|(table, lent)| Some((table, lent.id, lent.old_sequence()?))) {
                Some((table, lent, shared)) => {
                    changed
                        .extend((lender != own.lender).then_some(((returned.id, column), Sequence { lender, ..own })));
                    if were_apart {
                        let first = shared.further(first, table.next_value(shared));
                        changed.insert((table.id, lent), renewed(shared, &own, first));
                    }
                }
                None if first != own.first => drop(changed.insert((returned.id, column), Sequence { first, ..own })),
                None => {}
            }
        }
        self.set_sequences(changed)
    }

    /// The column whose sequence now gives the values of this one, which may have been undropped under another id.
    fn giver_after(&self, (table, column): (TableId, ColumnId)) -> Option<(&Arc<Table>, &Column)> {
        let undropped = || self.tables.values().find(|it| it.lineage.dropped_as.contains(&table));
        let table = self.tables.get(&table).or_else(undropped)?;
        let column = table.schema.column(column).filter(|it| it.old_sequence().is_some())?;
        self.lender_of(column).or(Some((table, column)))
    }

    /// The heir that a returning borrower would have been given, had it been there when its lender went.
    fn heir_for(&self, returned: &Table, column: &Column) -> Option<(&Arc<Table>, &Column)> {
        let own = column.old_sequence().filter(|it| it.lender.is_some())?;
        let named = || {
            let all = self.borrowing_columns();
            all.filter(|(table, ..)| table.id != returned.id && Some(table.name_digest()) == own.original)
        };
        // After further swaps it names another lender.
        let namesake = || named().find(|(table, it, _)| it.name == column.name && !table.name.is_temporary());
        let (heir, lent, _) = named().find(|(.., its)| its.lender == own.lender).or_else(namesake)?;
        let (heir, lent) = self.lender_of(lent).unwrap_or((&self.tables[&heir.id], lent));
        self.may_borrow(returned, heir).then_some((heir, lent))
    }

    /// The borrower that was swapped in for a returning lender. It keeps its sequence, and lends to that one too.
    fn replacement_of(
        &self,
        returned: &Table,
        lent: ColumnId,
        lineage: &TableLineage,
    ) -> Option<(&Arc<Table>, &Column)> {
        let (heir, column, _) = self.borrowing_columns().find(|(table, _, its)| {
            its.lender.is_some_and(|(id, column)| column == lent && lineage.dropped_as.contains(&id))
                && !table.name.is_temporary()
                && Some(table.name_digest()) == its.original
        })?;
        self.may_borrow(returned, heir).then(|| (&self.tables[&heir.id], column))
    }

    fn may_borrow(&self, table: &Table, lender: &Table) -> bool {
        let owner = self.access.relation(&table.name).owner;
        self.access.check_named(owner, &lender.name, Privileges::INSERT).is_ok()
    }

    /// The columns that name a lender, whether or not that is still there.
    fn borrowing_columns(&self) -> impl Iterator<Item = BorrowingColumn<'_>> {
        let tables = self.borrowers.iter().filter(|&&id| self.check_not_fed(id, None).is_ok());
        let tables = tables.map(|id| &*self.tables[id]);
        let columns = tables.flat_map(|table| table.schema.columns.iter().map(move |column| (table, column)));
        columns.filter_map(|(table, column)| {
            Some((table, column, column.old_sequence().filter(|it| it.lender.is_some())?))
        })
    }

    /// The edits by which the borrowers of a lender that has gone stay with their heirs. `before` is the catalog before the commit.
    pub fn appoint_heirs(&self, before: &Catalog) -> Vec<Edit> {
        let is_renamed = |table: &Table| before.tables.get(&table.id).is_some_and(|it| it.name != table.name);
        // A copy from before data version 17 learns its original's name when that gives it up.
        let mut changed = BTreeMap::new();
        for (table, column, own) in self.borrowing_columns().filter(|it| it.2.original.is_none()) {
            if let Some((lender, _)) = before.lender_of(column)
                && self.lender_of(column).is_none_or(|(now, _)| is_renamed(now))
            {
                changed.insert((table.id, column.id), Sequence { original: Some(lender.name_digest()), ..*own });
            }
        }
        let named = changed.clone();
        let (mut bereft, mut followers) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (table, column, own) in self.borrowing_columns() {
            let it = (table, column, named.get(&(table.id, column.id)).unwrap_or(own));
            if self.uses_own_sequence(column) {
                // Between two drops, a transaction may have copied a table that was a borrower when it began.
                let shared = before.lender_of(column).and_then(|(_, lent)| before.lender_of(lent));
                bereft.entry(shared.map(|(table, lent)| (table.id, lent.id)).or(own.lender)).or_default().push(it);
            } else {
                followers.entry(own.lender).or_default().push(it);
            }
        }
        for columns in bereft.values() {
            let was_sharing = before.lender_of(columns[0].1).is_some();
            if !was_sharing && !columns.iter().any(|(table, ..)| is_renamed(table)) {
                continue;
            }
            let heirs = heirs(columns, Some(before).filter(|_| was_sharing));
            for (&(table, column, own), (heir, lent, shared)) in columns.iter().zip(heirs) {
                if heir.id == table.id || !(was_sharing || is_renamed(heir)) || !self.may_borrow(table, heir) {
                    continue;
                }
                let followers = followers.get(&Some((table.id, column.id)));
                for (table, column, own) in followers.into_iter().flatten().chain([&(table, column, own)]) {
                    changed.insert((table.id, column.id), Sequence { lender: Some((heir.id, lent.id)), ..**own });
                }
                // Its own sequence may have given values, or been set.
                let is_renumbered = before.tables.get(&table.id).is_some_and(|it| !it.schema.has_old_sequence(own.id));
                if !was_sharing || followers.is_some() || is_renumbered {
                    let renewal = renewed(shared, own, heir.next_value(shared));
                    let is_renewed = |it: &&Sequence| it.id != shared.id;
                    let renewal = *changed.get(&(heir.id, lent.id)).filter(is_renewed).unwrap_or(&renewal);
                    let first = shared.further(renewal.first, table.next_value(own));
                    changed.insert((heir.id, lent.id), Sequence { first, ..renewal });
                }
            }
        }
        self.set_sequences(changed)
    }

    fn set_sequences(&self, sequences: BTreeMap<(TableId, ColumnId), Sequence>) -> Vec<Edit> {
        let alter = |table: TableId| {
            let mut schema = Schema::clone(&self.tables[&table].schema);
            schema.version = schema.version.next();
            for column in &mut schema.columns {
                if let Some(&sequence) = sequences.get(&(table, column.id)) {
                    column.default = ColumnDefault::OldSequence(sequence);
                }
            }
            Edit::AlterTable { table, name: self.tables[&table].name.clone(), schema: Arc::new(schema) }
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
            let still_has_one = || self.tables.get(&id)?.schema.column(column.id)?.old_sequence();
            if let Some(lost) = column.old_sequence().filter(|_| still_has_one().is_none()) {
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
    pub(super) fn name_digest(&self) -> u64 {
        KeyHash::of(format!("{}\0{}", self.name.schema(), self.name.name()).as_bytes()).0
    }

    /// That of the column's own sequence, whether or not it is in use.
    fn own_numbering(&self, column: &Column) -> Option<ColumnNumbering> {
        let sequence = column.old_sequence()?;
        Some(ColumnNumbering { sequence: sequence.id, next: self.next_value(sequence), lender: sequence.lender })
    }

    fn next_value(&self, sequence: &Sequence) -> i128 {
        let reserved = self.reserved.get(&sequence.id).copied().unwrap_or(0);
        let past_the_end =
            if sequence.increment > 0 { i128::from(sequence.max) + 1 } else { i128::from(sequence.min) - 1 };
        sequence.value(reserved).map_or(past_the_end, i128::from)
    }
}

/// The heir of each of one lender's borrowers. It is its own if it has none. A name that none has now counts if one had it `before`.
fn heirs<'a>(columns: &[BorrowingColumn<'a>], before: Option<&Catalog>) -> impl Iterator<Item = BorrowingColumn<'a>> {
    let lasting = columns.iter().filter(|(table, ..)| !table.name.is_temporary());
    let formerly = lasting.clone().filter_map(|&it| Some((Some(before?.tables.get(&it.0.id)?.name_digest()), it)));
    let named = BTreeMap::from_iter(formerly.chain(lasting.map(|&it| (Some(it.0.name_digest()), it))));
    let swapped_in = named.iter().find(|(name, it)| **name == it.2.original).map(|(_, &it)| it);
    columns.iter().map(move |&own| {
        // Its original may be a copy in turn, and names that were exchanged may lead in a circle.
        let mut heir = own;
        for _ in columns {
            match named.get(&heir.2.original).copied().or(swapped_in) {
                Some(next) if next.0.id != heir.0.id => heir = next,
                _ => return heir,
            }
        }
        own
    })
}

/// The new id, which is drawn from that of `fresh`, keeps nodes from giving the values that they have reserved.
fn renewed(old: &Sequence, fresh: &Sequence, first: i128) -> Sequence {
    Sequence { id: SequenceId(old.id.0.wrapping_add(fresh.id.0)), first, ..*old }
}

fn sequences_of(table: &Table) -> impl Iterator<Item = &Sequence> {
    table.schema.columns.iter().filter_map(Column::old_sequence)
}
