//! Statements that make and set [counters](Counter).
//!
//! All but a restart only move a counter forward, so they are right in whatever order they commit. A restart relies on
//! [premises](super::Premise). A counter has no rights of its own, so those to advance it are checked only when the statement runs.

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Counter, CounterEdit, Edit};
use silt_core::{ColumnId, CounterId, Error, RelationName, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CounterDdl {
    /// Makes sure that the counter exists, and is no further back than it was `then`. It begins `run` if it has to be made.
    Ensure {
        id: CounterId,
        then: Box<Counter>,
        run: u64,
    },
    Advance {
        id: CounterId,
        floor: i128,
    },
    /// `user` is the only table that uses it.
    Restart {
        id: CounterId,
        user: RelationName,
        run: u64,
        first: i128,
    },
    SetOwner {
        id: CounterId,
        table: RelationName,
        column: ColumnId,
    },
    /// Moves the limits out as far as these.
    Extend {
        id: CounterId,
        min: i64,
        max: i64,
    },
}

impl CounterDdl {
    pub(super) fn edits(&self, catalog: &Catalog) -> Result<Vec<Edit>> {
        let (Self::Ensure { id, .. }
        | Self::Advance { id, .. }
        | Self::Restart { id, .. }
        | Self::SetOwner { id, .. }
        | Self::Extend { id, .. }) = *self;
        let edit = match (self, catalog.counters.by_id.get(&id)) {
            (Self::Ensure { then, run, .. }, None) => {
                let mut counter = then.clone();
                counter.run = *run;
                CounterEdit::Create(id, counter)
            }
            (_, None) => return Err(counter_gone()),
            // Within a run it has only gone forward. The edit then changes nothing, but keeps the step among its transaction's, since
            // someone may yet restart the counter before the commit.
            (Self::Ensure { then, .. }, Some(now)) => {
                CounterEdit::Advance { id, floor: if then.run == now.run { now.floor } else { then.next } }
            }
            (&Self::Advance { floor, .. }, _) => CounterEdit::Advance { id, floor },
            (&Self::Extend { min, max, .. }, _) => CounterEdit::Extend { id, min, max },
            (&Self::Restart { run, first, .. }, _) => CounterEdit::Restart { id, run, first },
            (Self::SetOwner { table, column, .. }, _) => {
                CounterEdit::SetOwner(id, super::table(catalog, table)?.id, *column)
            }
        };
        Ok(vec![Edit::Counter(edit)])
    }
}

/// The error of a transaction whose counter has been set or forgotten.
pub fn counter_gone() -> Error {
    Error::retry("a sequence was set or dropped meanwhile; nothing was written")
}

/// Fails if a table would point to a counter that has been forgotten.
pub(super) fn check_pointers(catalog: &Catalog, edit: &Edit) -> Result<()> {
    let (Edit::CreateTable { schema, .. } | Edit::AlterTable { schema, .. }) = edit else { return Ok(()) };
    let dangles = schema.columns.iter().any(|it| it.counter().is_some() && catalog.counter_of(it).is_none());
    if dangles { Err(counter_gone()) } else { Ok(()) }
}
