//! Turning the [sequences of older data versions](super::old_sequences) into [counters](super::counters).
//!
//! Two columns get the same counter if one names the other as its lender, is the other after an `UNDROP`, is its clone, or is an
//! identity column that was copied from it, or through a chain of those. The links may pass through tables that are gone. The counter goes on from the furthest value that any of them had reserved.
//!
//! Nothing but the defaults changes, so no schema gets a new version, and a manifest's tablets still match its catalog.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use super::{Catalog, Counter, Table};
use crate::access::Privileges;
use crate::{Column, ColumnDefault, ColumnId, CounterId, CounterPointer, Lsn, Sequence, TableId};

type ColumnKey = (TableId, ColumnId);
type OldColumn<'a> = (&'a Table, &'a Column, &'a Sequence);

/// What an old copy that had no lender still says of its original.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kinship<'a> {
    /// A clone has its original's family, and the same ids for its columns.
    Family(ColumnKey),
    /// A copy by `LIKE` has the digest of its original's name, and the same names for its columns.
    Name(u64, &'a str),
}

impl Catalog {
    /// Whether it is from before data version 18, and has sequences. No value can be drawn from those.
    pub fn needs_joining(&self) -> bool {
        self.counters.joined.is_none()
            && (self.old_sequences().next().is_some()
                || self.history.departed.values().any(|it| !it.borrowed.is_empty()))
    }

    pub fn join_sequences(&mut self) {
        if !self.needs_joining() {
            return;
        }
        let originals = self.old_originals();
        let ids = self.counter_ids(&originals);
        // While a borrower's own sequence has lain unused, only its limits count.
        let mut sequences = Vec::from_iter(self.old_sequences());
        sequences.sort_by_key(|(_, column, _)| !self.uses_own_sequence(column));
        let mut counters = BTreeMap::<CounterId, Counter>::new();
        for (table, column, own) in sequences {
            let next = next_value(table, own);
            let counter =
                counters.entry(ids[&(table.id, column.id)]).or_insert(Counter::new(&Sequence { first: next, ..*own }));
            (counter.min, counter.max) = (counter.min.min(own.min), counter.max.max(own.max));
            counter.lifetime = Some((Lsn::ZERO, Lsn::ZERO));
            if next != own.first || self.uses_own_sequence(column) {
                counter.advance(next);
            }
        }
        self.pass_departed(&ids, &mut counters);
        let tables = BTreeMap::from_iter(self.old_sequences().map(|(table, ..)| (table.id, table)));
        let tables = Vec::from_iter(tables.into_values().map(|table| self.with_pointers(table, &ids, &originals)));
        self.counters.by_id.extend(counters);
        self.counters.joined = Some(Arc::new(ids));
        self.borrowers = Arc::default();
        for table in tables {
            let id = table.id;
            self.tables.insert(id, Arc::new(table));
            self.follow_pointers(Lsn::ZERO, id, None);
        }
    }

    /// A table from before data version 18, and its counters as they were, with the ids that those have in this catalog. `then` is
    /// the table's own catalog. A departed table has none, and must come with its own id.
    pub fn join_past_table(&self, then: Option<&Catalog>, table: &Table) -> (Table, BTreeMap<CounterId, Counter>) {
        let mut then = then.cloned().unwrap_or_else(|| Self { history: self.history.clone(), ..Self::new(self.epoch) });
        then.tables.insert(table.id, Arc::new(table.clone()));
        then.join_sequences();
        let mut renamed = BTreeMap::new();
        // Columns that were joined then may be apart now, so the table's own have the last word.
        let mut columns = Vec::from_iter(then.counters.joined.iter().flat_map(|joined| joined.iter()));
        columns.sort_by_key(|((of, _), _)| *of == table.id);
        for (column, &id) in columns {
            renamed.extend(self.counters.joined.as_ref().and_then(|joined| Some((id, *joined.get(column)?))));
        }
        let present_id = |id: CounterId| renamed.get(&id).copied().unwrap_or(id);
        let mut joined = Table::clone(&then.tables[&table.id]);
        let mut counters =
            BTreeMap::from_iter(then.counters_of(&joined).into_iter().map(|(id, it)| (present_id(id), it)));
        // If all its users had been dropped by the upgrade, only they know how far a counter went on.
        self.counters.joined.iter().for_each(|ids| self.pass_departed(ids, &mut counters));
        for column in &mut Arc::make_mut(&mut joined.schema).columns {
            if let ColumnDefault::Counter(pointer) = &mut column.default {
                pointer.id = present_id(pointer.id);
            }
        }
        (joined, counters)
    }

    /// Moves counters past the values that departed borrowers had reached.
    fn pass_departed(&self, ids: &BTreeMap<ColumnKey, CounterId>, counters: &mut BTreeMap<CounterId, Counter>) {
        for departed in self.history.departed.values() {
            for (&column, numbering) in &departed.borrowed {
                if let Some(counter) = ids.get(&(departed.table, column)).and_then(|id| counters.get_mut(id)) {
                    counter.advance(numbering.next);
                }
            }
        }
    }

    fn old_sequences(&self) -> impl Iterator<Item = OldColumn<'_>> {
        let columns = self.tables.values().flat_map(|table| table.schema.columns.iter().map(move |it| (&**table, it)));
        columns.filter_map(|(table, column)| Some((table, column, column.old_sequence()?)))
    }

    /// Pairs each clone and each copy of an identity column with its original. The oldest relative stands in for one that is gone.
    fn old_originals(&self) -> Vec<(ColumnKey, ColumnKey)> {
        let mut columns = Vec::from_iter(self.old_sequences());
        columns.sort_by_key(|(table, ..)| table.identity());
        let mut originals =
            BTreeMap::from_iter(columns.iter().map(|&it| (Kinship::Name(it.0.name_digest(), &it.1.name), it)));
        let mut pairs = Vec::new();
        for copy @ (table, column, sequence) in columns {
            let (own, in_family) = ((table.id, column.id), (table.family(), column.id));
            if let Entry::Vacant(first) = originals.entry(Kinship::Family(in_family)) {
                first.insert(copy);
                pairs.push((own, in_family));
            }
            let name = sequence.original.filter(|_| sequence.lender.is_none());
            for origin in name.map(|it| Kinship::Name(it, &column.name)).into_iter().chain([Kinship::Family(in_family)])
            {
                let original = *originals.entry(origin).or_insert(copy);
                if self.may_share(copy, original) {
                    pairs.push((own, (original.0.id, original.1.id)));
                }
            }
        }
        pairs.retain(|(copy, original)| copy != original);
        pairs
    }

    /// Whether a copy has the right to its original's values, and one counter would leave some to both.
    fn may_share(&self, copy: OldColumn<'_>, original: OldColumn<'_>) -> bool {
        let is_within = |(table, _, one): OldColumn<'_>, (.., other): OldColumn<'_>| {
            (other.min.into()..=other.max.into()).contains(&next_value(table, one))
        };
        let owner = self.access.relation(&copy.0.name).owner;
        self.access.check_named(owner, &original.0.name, Privileges::INSERT).is_ok()
            && copy.2.increment == original.2.increment
            && is_within(copy, original)
            && is_within(original, copy)
    }

    /// Each group of linked columns gets an id that is made from the first of them.
    fn counter_ids(&self, originals: &[(ColumnKey, ColumnKey)]) -> BTreeMap<ColumnKey, CounterId> {
        let mut links = BTreeMap::<ColumnKey, Vec<ColumnKey>>::new();
        let mut link = |one: ColumnKey, other: ColumnKey| {
            links.entry(one).or_default().push(other);
            links.entry(other).or_default().push(one);
        };
        originals.iter().for_each(|&(copy, original)| link(copy, original));
        for (table, column, sequence) in self.old_sequences() {
            let own = (table.id, column.id);
            link(own, sequence.lender.unwrap_or(own));
            table.lineage.dropped_as.iter().for_each(|&earlier| link(own, (earlier, column.id)));
        }
        for departed in self.history.departed.values() {
            for (&column, numbering) in &departed.borrowed {
                let own = (departed.table, column);
                link(own, numbering.lender.unwrap_or(own));
                link(own, (departed.identity(), column));
            }
        }
        let mut ids = BTreeMap::new();
        for &first in links.keys() {
            let (id, mut found) = (CounterId(u64::from(first.0.0) << 32 | u64::from(first.1.0)), vec![first]);
            while let Some(column) = found.pop() {
                if let Entry::Vacant(unjoined) = ids.entry(column) {
                    unjoined.insert(id);
                    found.extend(&links[&column]);
                }
            }
        }
        ids
    }

    fn with_pointers(
        &self,
        table: &Table,
        ids: &BTreeMap<ColumnKey, CounterId>,
        originals: &[(ColumnKey, ColumnKey)],
    ) -> Table {
        let owner = self.access.relation(&table.name).owner;
        let mut pointing = Table { reserved: Default::default(), ..table.clone() };
        for column in &mut Arc::make_mut(&mut pointing.schema).columns {
            let Some(sequence) = column.old_sequence() else { continue };
            let own = CounterPointer { id: ids[&(table.id, column.id)], kind: sequence.kind, is_guest: false };
            let mut copied = originals.iter().filter(|(copy, _)| *copy == (table.id, column.id));
            let original = || copied.find_map(|(_, (id, _))| self.tables.get(id).map(|it| &**it));
            let host = self.lender_of(column).map(|(lender, _)| -> &Table { lender }).or_else(original);
            let pointer = host.map_or(own, |host| self.pointer_for_copy(owner, host, own));
            column.default = ColumnDefault::Counter(pointer);
        }
        pointing
    }
}

fn next_value(table: &Table, sequence: &Sequence) -> i128 {
    Counter::new(sequence).after(sequence.first, table.reserved.get(&sequence.id).copied().unwrap_or(0))
}
