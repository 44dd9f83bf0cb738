//! Making counters, and setting them by `setval`, `RESTART` and `RESTART IDENTITY`.
//!
//! Only a counter's only user may move it back. Otherwise an old table that was swapped out, or a staging table that is emptied, could
//! have the live table give its keys again.

use silt_core::access::Object;
use silt_core::catalog::{Catalog, Counter, Table};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnType, CounterId, CounterPointer, Error, RelationName, Result, Sequence, SequenceKind};
use silt_log::{CounterDdl, Ddl, counter_gone};
use silt_txn::workspace::Workspace;

pub(super) fn random(workspace: &Workspace) -> u64 {
    workspace.resources().host.random.next_u64()
}

/// Makes the counter that a sequence declares, unless another column has been given that already.
pub(super) async fn create(workspace: &mut Workspace, sequence: &Sequence) -> Result<CounterPointer> {
    let id = CounterId(sequence.id.0);
    ensure(workspace, id, Counter::new(sequence)).await?;
    Ok(CounterPointer { id, kind: sequence.kind, is_guest: false })
}

/// The counter of an existing column that is given a sequence. It is the one that a dump has `named`, or the one that the column has
/// left to its copies, or else a new one.
pub(super) async fn declare(
    workspace: &mut Workspace,
    table: &Table,
    column: &Column,
    sequence: &Sequence,
    named: Option<CounterId>,
) -> Result<CounterPointer> {
    let catalog = workspace.catalog().await?;
    let Some(id) = named.or_else(|| catalog.former_counter(table, column)) else {
        return create(workspace, sequence).await;
    };
    let declared = Counter::new(sequence);
    let shared = catalog.counters.by_id.get(&id).copied().unwrap_or(declared);
    let ((min, max), (least, greatest)) = (declared.limits_for(column.ty), shared.limits_for(column.ty));
    if !declared.can_replace(&shared, column.ty) {
        let message =
            format!("{}.{} shares a counter that has another increment or other limits", table.name, column.name);
        let hint = format!(
            "Declare it with INCREMENT BY {} MINVALUE {least} MAXVALUE {greatest}, or first drop the tables that share it.",
            shared.increment
        );
        return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message).with_hint(hint));
    }
    let guest = CounterPointer { id, kind: sequence.kind, is_guest: true };
    let may_set = catalog.check_may_set(workspace.role(), guest);
    if let Err(refusal) = may_set {
        // Whether this succeeds must not tell how far the counter has got, unless the role could draw from it.
        let reached = catalog.check_may_draw(workspace.role(), guest).map_or(shared.start.into(), |()| shared.next);
        let is_unchanged = (min, max) == (least, greatest) && !shared.is_before(reached, declared.next);
        return if is_unchanged { Ok(guest) } else { Err(refusal) };
    }
    ensure(workspace, id, declared).await?;
    workspace.push_ddl(Ddl::Counter(CounterDdl::Extend { id, min, max })).await?;
    Ok(CounterPointer { is_guest: false, ..guest })
}

/// Makes sure that a counter exists, and is no further back than it was `then`.
pub(super) async fn ensure(workspace: &mut Workspace, id: CounterId, then: Counter) -> Result<()> {
    let ddl = CounterDdl::Ensure { id, then: Box::new(then), run: random(workspace) };
    workspace.push_ddl(Ddl::Counter(ddl)).await.map(drop)
}

/// A column's counter, which the role may set.
pub(crate) struct SettableCounter {
    id: CounterId,
    pub counter: Counter,
    name: RelationName,
    user: RelationName,
    other_user: Option<RelationName>,
    limits: (i64, i64),
    next: i128,
}

impl SettableCounter {
    pub fn of(workspace: &Workspace, catalog: &Catalog, table: &Table, column: &Column) -> Result<Self> {
        let (&pointer, &counter) = column.counter().zip(catalog.counter_of(column)).ok_or_else(counter_gone)?;
        catalog.access.check_owner(workspace.role(), &Object::Relation(table.name.clone()))?;
        catalog.check_may_set(workspace.role(), pointer)?;
        Ok(Self {
            id: pointer.id,
            counter,
            name: table.sequence_name(column),
            user: table.name.clone(),
            other_user: catalog.other_user_of_counter(pointer.id, &table.name).map(|other| other.name.clone()),
            // A dump sets a shared `SERIAL` by the name of one user, whose own limit the others may have passed.
            limits: counter.limits_for(if pointer.kind == SequenceKind::Serial {
                ColumnType::BigInt
            } else {
                column.ty
            }),
            next: workspace.next_unreserved(pointer.id, &counter),
        })
    }

    /// `setval`. A counter that is shared only skips the values up to this one.
    pub fn set(&self, workspace: &Workspace, value: i64, is_used: bool) -> Result<Ddl> {
        if !(self.limits.0..=self.limits.1).contains(&value) {
            return Err(Error::invalid(
                SqlState::OUT_OF_RANGE,
                format!("{value} is outside the limits of {}", self.name),
            ));
        }
        let (id, first) = (self.id, self.counter.after(value.into(), is_used.into()));
        Ok(Ddl::Counter(if self.other_user.is_none() && self.counter.is_before(first, self.next) {
            CounterDdl::Restart { id, user: self.user.clone(), run: random(workspace), first }
        } else {
            CounterDdl::Advance { id, floor: first }
        }))
    }

    /// `RESTART [WITH value]`, which promises that very value.
    pub fn restart(&self, workspace: &Workspace, value: Option<i64>) -> Result<Ddl> {
        let (name, next, first) = (&self.name, self.next, value.unwrap_or(self.counter.start));
        let ddl = self.set(workspace, first, false)?;
        match self.other_user.as_ref().filter(|_| self.counter.is_before(first.into(), next)) {
            Some(other) => {
                let message = format!("cannot move sequence {name} back to {first}, because {other} shares it");
                let hint = format!(
                    "Its first unreserved value is {next}. To go further back, drop the other tables that use it."
                );
                Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message).with_hint(hint))
            }
            None => Ok(ddl),
        }
    }
}

/// What `RESTART IDENTITY` adds to the truncation of a table. `notice` tells of a counter that it leaves as it is.
pub(super) fn restarts(
    workspace: &Workspace,
    catalog: &Catalog,
    table: &Table,
    notice: &mut Option<String>,
) -> Result<Vec<Ddl>> {
    let mut ddls = Vec::new();
    for column in &table.schema.columns {
        let Some(pointer) = column.counter() else { continue };
        if let Some(other) = catalog.other_user_of_counter(pointer.id, &table.name) {
            let name = table.sequence_name(column);
            *notice = Some(format!("sequence {name} is not restarted, because {} shares it", other.name));
        } else {
            ddls.push(SettableCounter::of(workspace, catalog, table, column)?.restart(workspace, None)?);
        }
    }
    Ok(ddls)
}
