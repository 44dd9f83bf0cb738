//! The counters behind `SERIAL` and identity columns.
//!
//! A column only [points](CounterPointer) to its counter. `LIKE`, `CLONE` and `UNDROP` copy that pointer, and drops and renames
//! never touch a counter. So whatever is swapped for whatever, the tables draw from one series of values:
//!
//! ```text
//! t_old ──┐
//! t ──────┼──► counter: next 97, floor 50
//! staging ┘
//! ```
//!
//! A node reserves a range by moving `next`, which only goes forward, and gives no value that lies before `floor`. The one way
//! back is a [restart](CounterEdit::Restart), by the only table that uses the counter. That begins a new *run*, and whatever a node or
//! a transaction still holds of the last one is void.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Catalog, Table};
use crate::access::{Object, Privileges, RoleId};
use crate::{
    Column, ColumnId, ColumnType, CounterId, CounterPointer, Lsn, RelationName, Result, Sequence, SequenceKind, TableId,
};

/// Of the counters that only kept checkpoints point to, the oldest beyond so many are forgotten.
const MAX_REMEMBERED: usize = 1 << 16;
/// In a listed name, this stands between the sequence's own name and the id of its counter.
const SHARED: &str = "_shared_";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// It is drawn at random when the counter is made, and at each restart.
    pub run: u64,
    /// The first value that no node has reserved. It may lie beyond the limits.
    pub next: i128,
    /// The value to which it was last set.
    pub floor: i128,
    /// Where `RESTART IDENTITY` begins again.
    pub start: i64,
    pub increment: i64,
    pub(super) min: i64,
    pub(super) max: i64,
    /// The widest type of a column that has used it.
    pub ty: ColumnType,
    /// Read it through [`Catalog::owner_of_counter`].
    owner: Option<(TableId, ColumnId)>,
    /// When it was made, and when a column last ceased to use it. Only a checkpoint between the two can point to it.
    pub(super) lifetime: Option<(Lsn, Lsn)>,
}

impl Counter {
    pub fn new(sequence: &Sequence) -> Self {
        let Sequence { id, first, start, increment, min, max, .. } = *sequence;
        let ty = ColumnType::SmallInt;
        Self { run: id.0, next: first, floor: first, start, increment, min, max, ty, owner: None, lifetime: None }
    }

    /// Another counter, which goes on from where this one is.
    pub fn fork(&self) -> Self {
        Self { floor: self.next, owner: None, lifetime: None, ..*self }
    }

    /// The least and the greatest value that it gives to a column of this type.
    pub fn limits_for(&self, ty: ColumnType) -> (i64, i64) {
        let (least, greatest) = Sequence::limits_of(ty).unwrap_or((i64::MIN, i64::MAX));
        (self.min.max(least), self.max.min(greatest))
    }

    /// Whichever of two values it comes to later.
    pub fn further(&self, one: i128, other: i128) -> i128 {
        if self.increment > 0 { one.max(other) } else { one.min(other) }
    }

    pub fn is_before(&self, one: i128, other: i128) -> bool {
        self.further(one, other) != one
    }

    /// The value that comes so many steps after another.
    pub fn after(&self, value: i128, steps: u64) -> i128 {
        value.saturating_add(i128::from(steps) * i128::from(self.increment))
    }

    /// Whether it could take the place of the `other` in a column of this type.
    pub fn can_replace(&self, other: &Self, ty: ColumnType) -> bool {
        let ((min, max), (least, greatest)) = (self.limits_for(ty), other.limits_for(ty));
        self.increment == other.increment && min <= least && max >= greatest
    }

    /// How many steps it takes from one value to reach or pass another.
    pub fn steps_between(&self, from: i128, to: i128) -> u64 {
        let distance = self.further(from, to).abs_diff(from);
        distance.div_ceil(self.increment.unsigned_abs().into()).try_into().unwrap_or(u64::MAX)
    }

    /// How many values it has yet to reserve.
    pub fn values_left(&self) -> u64 {
        let (min, max) = self.limits_for(self.ty);
        self.steps_between(self.next, if self.increment > 0 { i128::from(max) + 1 } else { i128::from(min) - 1 })
    }

    /// Skips the values before `floor`, whether or not they have been reserved.
    pub fn advance(&mut self, floor: i128) {
        self.floor = self.further(self.floor, floor);
        self.next = self.further(self.next, floor);
    }

    /// Moves each limit that was only the old type's to that of a wider one.
    pub fn widen(&mut self, from: ColumnType, to: ColumnType) {
        if let (Some(old), Some(new)) = (Sequence::limits_of(from), Sequence::limits_of(to)) {
            self.min = if self.min == old.0 { new.0 } else { self.min };
            self.max = if self.max == old.1 { new.1 } else { self.max };
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_id: OrdMap<CounterId, Counter>,
    /// The columns of live tables that point to each.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    users: OrdMap<(CounterId, TableId, ColumnId), CounterPointer>,
    /// The counter that each column of an older data version was given, once they have been [joined](Catalog::join_sequences).
    pub(super) joined: Option<Arc<BTreeMap<(TableId, ColumnId), CounterId>>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CounterEdit {
    Create(CounterId, Box<Counter>),
    /// Reserves `count` values, beginning with `first`.
    Reserve {
        id: CounterId,
        first: i128,
        count: u64,
    },
    Advance {
        id: CounterId,
        floor: i128,
    },
    Restart {
        id: CounterId,
        run: u64,
        first: i128,
    },
    SetOwner(CounterId, TableId, ColumnId),
    JoinSequences,
    /// Moves the limits out as far as these.
    Extend {
        id: CounterId,
        min: i64,
        max: i64,
    },
}

/// Splits a name that [`Catalog::listed_sequence_name`] may have given into the sequence's own name and the counter that it shares.
pub fn split_listed_name(name: &str) -> (&str, Option<CounterId>) {
    let id = |digits: &str| u64::from_str_radix(digits, 16).ok().filter(|id| format!("{id:016x}") == digits);
    let split = name.rsplit_once(SHARED).and_then(|(own, digits)| Some((own, Some(CounterId(id(digits)?)))));
    split.unwrap_or((name, None))
}

impl Catalog {
    pub fn counter_of(&self, column: &Column) -> Option<&Counter> {
        self.counters.by_id.get(&column.counter()?.id)
    }

    /// The columns of live tables that point to a counter, oldest first.
    pub fn users_of_counter(&self, id: CounterId) -> impl Iterator<Item = (&Arc<Table>, ColumnId, CounterPointer)> {
        let from_first = self.counters.users.range((id, TableId::ZERO, ColumnId::ZERO)..);
        let users = from_first.take_while(move |((used, ..), _)| *used == id);
        users.filter_map(|((_, table, column), pointer)| Some((self.tables.get(table)?, *column, *pointer)))
    }

    /// A table that uses a counter, other than the one with this name.
    pub fn other_user_of_counter(&self, id: CounterId, name: &RelationName) -> Option<&Arc<Table>> {
        self.users_of_counter(id).map(|(table, ..)| table).find(|table| table.name != *name)
    }

    /// The counter that a column pointed to before it lost that default, while another table still uses it or its heir.
    pub fn former_counter(&self, table: &Table, column: &Column) -> Option<CounterId> {
        let before_upgrade = || self.counters.joined.as_ref()?.get(&(table.id, column.id)).copied();
        let former = column.former_counter.or_else(before_upgrade)?;
        match self.other_user_of_counter(former, &table.name) {
            Some(_) => Some(former),
            None => self.heir_of_counter(former, self.access.relation(&table.name).owner),
        }
    }

    /// If no table uses a counter: the new one that a column of this owner's has taken since it left that. Its copies follow it there.
    pub fn heir_of_counter(&self, id: CounterId, owner: RoleId) -> Option<CounterId> {
        let tables = self.tables.values().filter(|table| self.access.relation(&table.name).owner == owner);
        let mut leavers = tables.flat_map(|table| &table.schema.columns).filter(|it| it.former_counter == Some(id));
        self.users_of_counter(id).next().is_none().then(|| leavers.find_map(|it| Some(it.counter()?.id)))?
    }

    /// The name under which PostgreSQL's catalogs list a column's sequence. An identity column must seem to have its own, so only
    /// that name can tell a dump, whatever its options, which counter the column shares: `t_id_seq_shared_00c0ffee00c0ffee`.
    pub fn listed_sequence_name(&self, table: &Table, column: &Column) -> RelationName {
        let own = table.sequence_name(column);
        let is_shared = |id| self.users_of_counter(id).filter(|it| !it.0.name.is_temporary()).nth(1).is_some();
        match column.counter() {
            Some(&CounterPointer { id, kind, .. }) if kind != SequenceKind::Serial && is_shared(id) => {
                RelationName::new(own.schema(), format!("{}{SHARED}{:016x}", own.name(), id.0))
            }
            _ => own,
        }
    }

    /// The column under whose name PostgreSQL's catalogs list a counter: an identity column, since that is listed anyway, or the one
    /// that `OWNED BY` chose, or else its oldest user. It is a temporary table's only if there is no other, since nobody else sees those.
    pub fn owner_of_counter(&self, id: CounterId) -> Option<(&Arc<Table>, &Column)> {
        let chosen = self.counters.by_id.get(&id)?.owner;
        let chosen = chosen.filter(|&(table, column)| self.counters.users.contains_key(&(id, table, column)));
        let chosen = chosen.and_then(|(table, column)| Some((self.tables.get(&table)?, column)));
        let users = || self.users_of_counter(id).map(|(table, column, _)| (table, column));
        let identities = self.users_of_counter(id).filter(|(.., pointer)| pointer.kind != SequenceKind::Serial);
        let mut candidates = identities.map(|(table, column, _)| (table, column)).chain(chosen).chain(users());
        let lasting = candidates.find(|(table, _)| !table.name.is_temporary());
        let (table, column) = lasting.or_else(|| users().next())?;
        Some((table, table.schema.column(column)?))
    }

    /// The column whose sequence PostgreSQL's catalogs show for this one. An identity column must seem to have its own.
    pub fn shown_owner<'a>(&'a self, table: &'a Table, column: &'a Column) -> Option<(&'a Table, &'a Column)> {
        let pointer = column.counter()?;
        let owner = self.owner_of_counter(pointer.id).filter(|_| pointer.kind == SequenceKind::Serial);
        Some(owner.map_or((table, column), |(table, column)| (&**table, column)))
    }

    pub fn owns_sequence(&self, table: &Table, column: &Column) -> bool {
        self.shown_owner(table, column).is_some_and(|(owner, owning)| (owner.id, owning.id) == (table.id, column.id))
    }

    /// The columns whose sequences have this name, or could be listed under it. There can be several, as `a.b_c` and `a_b.c` show.
    pub fn columns_with_sequence(&self, name: &RelationName) -> impl Iterator<Item = (&Table, &Column)> {
        let tables = self.tables.values().filter(|table| table.name.schema() == name.schema());
        let columns = tables.flat_map(|table| table.schema.columns.iter().map(move |column| (&**table, column)));
        let names = [name.name(), split_listed_name(name.name()).0];
        let numbered = columns.filter(|(_, column)| column.counter().is_some());
        numbered.filter(move |(table, column)| names.contains(&table.sequence_name(column).name()))
    }

    /// The pointer for a copy that `role` makes of one of this table's.
    pub fn pointer_for_copy(&self, role: RoleId, table: &Table, pointer: CounterPointer) -> CounterPointer {
        let owns = self.access.check_owner(role, &Object::Relation(table.name.clone())).is_ok();
        CounterPointer { is_guest: pointer.is_guest || !owns, ..pointer }
    }

    /// Checks that a role may use up values through this pointer.
    pub fn check_may_draw(&self, role: RoleId, pointer: CounterPointer) -> Result<()> {
        self.check_guest(pointer, |host| {
            self.access.check_named(role, &host.name, Privileges::INSERT)?;
            // A value tells how many rows the policies hide.
            self.check_unbound(role, host)
        })
    }

    /// Checks that a role which owns the pointer's table may also set its counter.
    pub fn check_may_set(&self, role: RoleId, pointer: CounterPointer) -> Result<()> {
        self.check_guest(pointer, |host| self.access.check_owner(role, &Object::Relation(host.name.clone())))
    }

    /// A guest needs the right to one of the counter's other users, so long as there is one that is no guest.
    fn check_guest(&self, pointer: CounterPointer, check: impl Fn(&Table) -> Result<()>) -> Result<()> {
        if !pointer.is_guest {
            return Ok(());
        }
        let mut checks = self.users_of_counter(pointer.id).filter(|it| !it.2.is_guest).map(|(host, ..)| check(host));
        checks.next().unwrap_or(Ok(())).or_else(|refusal| checks.find(Result::is_ok).unwrap_or(Err(refusal)))
    }

    pub fn counters_of(&self, table: &Table) -> BTreeMap<CounterId, Counter> {
        let both = |column: &Column| Some((column.counter()?.id, *self.counter_of(column)?));
        table.schema.columns.iter().filter_map(both).collect()
    }

    pub(super) fn edit_counter(&mut self, lsn: Lsn, edit: &CounterEdit) {
        let counters = &mut self.counters.by_id;
        match *edit {
            CounterEdit::Create(id, ref counter) => {
                let born = counter.lifetime.map_or(lsn, |(born, _)| born);
                counters.insert(id, Counter { lifetime: Some((born, lsn)), ..**counter });
            }
            CounterEdit::Reserve { id, first, count } => {
                let counter = &mut counters[&id];
                assert!(!counter.is_before(first, counter.next), "a counter's values are never reserved twice");
                counter.next = counter.after(first, count);
            }
            CounterEdit::Advance { id, floor } => counters[&id].advance(floor),
            CounterEdit::Restart { id, run, first } => {
                counters[&id] = Counter { run, next: first, floor: first, ..counters[&id] };
            }
            CounterEdit::SetOwner(id, table, column) => counters[&id].owner = Some((table, column)),
            CounterEdit::Extend { id, min, max } => {
                let counter = &mut counters[&id];
                (counter.min, counter.max) = (counter.min.min(min), counter.max.max(max));
            }
            CounterEdit::JoinSequences => self.join_sequences(),
        }
    }

    /// Call this when a table has been created, altered or dropped. `before` is what it was.
    pub(super) fn follow_pointers(&mut self, lsn: Lsn, id: TableId, before: Option<&Table>) {
        let Counters { by_id, users, .. } = &mut self.counters;
        for column in before.into_iter().flat_map(|table| &table.schema.columns) {
            let Some(pointer) = column.counter() else { continue };
            users.remove(&(pointer.id, id, column.id));
            if let Some(Counter { lifetime: Some((_, last_used)), .. }) = by_id.get_mut(&pointer.id) {
                *last_used = lsn.max(*last_used);
            }
        }
        for column in self.tables.get(&id).into_iter().flat_map(|table| &table.schema.columns) {
            let Some(&pointer) = column.counter() else { continue };
            users.insert((pointer.id, id, column.id), pointer);
            let Some(counter) = by_id.get_mut(&pointer.id) else { continue };
            if let Some(old) = before.and_then(|table| table.schema.column(column.id)) {
                counter.widen(old.ty, column.ty);
            }
            counter.ty = if counter.ty.widens_to(column.ty) { column.ty } else { counter.ty };
        }
    }

    /// Forgets the counters that no live table, departed table or kept checkpoint points to. `finished` is the latest checkpoint.
    pub(super) fn forget_counters(&mut self, finished: Lsn) {
        let departed = BTreeSet::from_iter(self.history.departed.values().flat_map(|it| it.counters.keys().copied()));
        let (mut forgotten, mut remembered) = (Vec::new(), Vec::new());
        for (&id, counter) in &self.counters.by_id {
            let Some((born, last_used)) = counter.lifetime else { continue };
            if last_used >= finished || departed.contains(&id) || self.users_of_counter(id).next().is_some() {
                continue;
            } else if self.history.checkpoints.get_next(&born).is_some_and(|(&kept, _)| kept <= last_used) {
                remembered.push((last_used, id));
            } else {
                forgotten.push(id);
            }
        }
        remembered.sort();
        forgotten.extend(remembered.iter().rev().skip(MAX_REMEMBERED).map(|&(_, id)| id));
        for id in forgotten {
            self.counters.by_id.remove(&id);
        }
    }
}
