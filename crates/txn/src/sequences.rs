//! Handing out the values of sequences on one node.
//!
//! A node reserves a range of a sequence's values in the log, and its statements borrow from that range. So a value is committed
//! as used before any client sees it, and a crash can only leave a gap. A statement gives back what it did not use, unless
//! another has borrowed after it. A node's values therefore ascend, and a lone client sees 1, 2, 3.
//!
//! A sequence that a transaction has created is not in the log yet, and nobody else can use it. Its values are private to that
//! transaction, whose commit reserves as many as it used.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silt_core::catalog::{Catalog, Edit};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnId, ColumnType, Error, ErrorKind, RelationName, Result, Sequence, SequenceId, TableId};
use silt_log::{LogClient, Maintenance, Op};
use tokio::time::Instant;

/// The range of one more sequence than this is forgotten, which leaves a gap.
const MAX_SEQUENCES: usize = 16_384;
const MIN_RESERVATION: u64 = 32;
const MAX_RESERVATION: u64 = 1 << 20;
/// A node whose last reservation was used up sooner than this reserves twice as much.
const BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// A node reserves at most one part in so many of a sequence, so that a few crashes cannot use up a `SMALLSERIAL`.
const FEWEST_RESERVATIONS: u64 = 1024;

/// The ordinals of one sequence that are reserved and not yet lent.
#[derive(Default)]
struct FreeRange {
    ordinals: Mutex<Range<u64>>,
    /// The time and the size of the last reservation. It is locked while the next one is made.
    last_reservation: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

impl FreeRange {
    fn lend(self: &Arc<Self>, sequence: &Sequence, wanted: u64) -> Option<BorrowedValues> {
        let mut free = self.ordinals.lock();
        let ordinals = free.start..free.end.min(free.start.saturating_add(wanted));
        free.start = ordinals.end;
        (!ordinals.is_empty()).then(|| BorrowedValues {
            sequence: *sequence,
            ordinals,
            lender: self.clone(),
            last_taken: None,
            session: None,
        })
    }
}

/// The last value that one session has had from each sequence, for `currval` and `lastval`. A rollback does not change it.
#[derive(Clone, Default)]
pub struct CurrentValues(Arc<Mutex<CurrentValuesState>>);

#[derive(Default)]
struct CurrentValuesState {
    /// A value counts only while the name still means the sequence with this id.
    by_name: BTreeMap<RelationName, (SequenceId, i64)>,
    last_used: Option<RelationName>,
}

impl CurrentValues {
    pub fn forget(&self) {
        *self.0.lock() = CurrentValuesState::default();
    }

    pub fn of(&self, name: &RelationName, sequence: &Sequence) -> Option<i64> {
        self.0.lock().by_name.get(name).filter(|(id, _)| *id == sequence.id).map(|&(_, value)| value)
    }

    pub fn of_last_used(&self) -> Option<i64> {
        let state = self.0.lock();
        Some(state.by_name.get(state.last_used.as_ref()?)?.1)
    }

    pub fn set(&self, name: RelationName, sequence: &Sequence, value: i64) {
        let by_name = &mut self.0.lock().by_name;
        if by_name.len() >= MAX_SEQUENCES {
            by_name.pop_first();
        }
        by_name.insert(name, (sequence.id, value));
    }
}

/// Values that only one statement may use.
pub struct BorrowedValues {
    sequence: Sequence,
    ordinals: Range<u64>,
    lender: Arc<FreeRange>,
    last_taken: Option<i64>,
    /// Where the last value is noted, and under which name, once the statement has finished with these.
    session: Option<(CurrentValues, RelationName)>,
}

impl BorrowedValues {
    pub fn noted_in(mut self, session: CurrentValues, name: RelationName) -> Self {
        self.session = Some((session, name));
        self
    }

    /// Ends the values where a column of this type does, which may be narrower than the sequence's own.
    pub fn within(mut self, ty: ColumnType) -> Self {
        if let Some((least, greatest)) = Sequence::limits_of(ty) {
            self.sequence.min = self.sequence.min.max(least);
            self.sequence.max = self.sequence.max.min(greatest);
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.ordinals.is_empty()
    }

    pub fn take(&mut self) -> Result<i64> {
        let ordinal = self.ordinals.next().expect("values are borrowed before they are taken");
        let ended = || Error::invalid(SqlState::SEQUENCE_EXHAUSTED, "its sequence has reached its last value");
        Ok(*self.last_taken.insert(self.sequence.value(ordinal).ok_or_else(ended)?))
    }
}

impl Drop for BorrowedValues {
    fn drop(&mut self) {
        if let Some(((session, name), value)) = self.session.take().zip(self.last_taken) {
            session.set(name.clone(), &self.sequence, value);
            session.0.lock().last_used = Some(name);
        }
        let mut free = self.lender.ordinals.lock();
        if free.start == self.ordinals.end {
            free.start = self.ordinals.start;
        }
    }
}

/// The ranges that this node has reserved.
pub(crate) struct NodeSequences(Cache<(TableId, SequenceId), Arc<FreeRange>>);

impl NodeSequences {
    pub fn new() -> Self {
        Self(Cache::new(MAX_SEQUENCES))
    }

    /// Borrows at least one value of a committed sequence, and at most `wanted`.
    pub async fn borrow(
        &self,
        log: &LogClient,
        table: TableId,
        sequence: &Sequence,
        wanted: u64,
    ) -> Result<BorrowedValues> {
        let range = self.0.get_or_insert_with(&(table, sequence.id), || Ok::<_, Error>(Arc::default()))?;
        let mut last_reservation = range.last_reservation.lock().await;
        loop {
            if let Some(values) = range.lend(sequence, wanted) {
                return Ok(values);
            }
            let doubled = last_reservation.filter(|(at, _)| at.elapsed() < BUSY_INTERVAL).map_or(0, |(_, it)| 2 * it);
            let most = (sequence.span() / FEWEST_RESERVATIONS).clamp(1, MAX_RESERVATION);
            let count = doubled.max(wanted).max(MIN_RESERVATION).min(most);
            let end = reserve(log, table, sequence.id, count).await?;
            *range.ordinals.lock() = end - count..end;
            *last_reservation = Some((Instant::now(), count));
        }
    }
}

/// Returns the ordinal after the last one that was reserved.
async fn reserve(log: &LogClient, table: TableId, sequence: SequenceId, count: u64) -> Result<u64> {
    let accepted = log.propose(Maintenance::ReserveValues { table, sequence, count: count as u32 }).await;
    // Whether or not the values were reserved, no row has been written.
    let accepted = accepted.map_err(|error| match error.kind {
        ErrorKind::OutcomeUnknown => Error::retry("the log did not answer for a sequence; nothing was written"),
        _ => error,
    })?;
    match accepted.edits[..] {
        [Edit::ReserveValues { count: end, .. }] => Ok(end),
        _ => Err(Error::internal("the log reserved no values")),
    }
}

/// The sequences that a transaction has created and used. A rollback to a savepoint gives none of their values back.
#[derive(Default)]
pub struct PrivateSequences {
    ranges: BTreeMap<(TableId, SequenceId), Arc<FreeRange>>,
    /// The columns that share one of these, and have taken values from it.
    borrowers: BTreeSet<(TableId, ColumnId)>,
    /// Those that restart a column's numbering.
    renumberings: Mutex<BTreeSet<SequenceId>>,
}

impl PrivateSequences {
    pub fn borrow(&mut self, table: TableId, sequence: &Sequence, wanted: u64) -> BorrowedValues {
        let whole = || Arc::new(FreeRange { ordinals: Mutex::new(0..u64::MAX), ..FreeRange::default() });
        let range = self.ranges.entry((table, sequence.id)).or_insert_with(whole);
        range.lend(sequence, wanted).expect("no transaction uses 2^64 values")
    }

    /// How many values of a sequence have been used, if it is one of these.
    pub fn used(&self, table: TableId, sequence: SequenceId) -> Option<u64> {
        Some(self.ranges.get(&(table, sequence))?.ordinals.lock().start)
    }

    pub fn note_renumbering(&self, sequence: SequenceId) {
        self.renumberings.lock().insert(sequence);
    }

    pub fn has_renumbered(&self, column: &Column) -> bool {
        column.sequence().is_some_and(|sequence| self.renumberings.lock().contains(&sequence.id))
    }

    pub fn note_borrower(&mut self, table: TableId, column: ColumnId) {
        self.borrowers.insert((table, column));
    }

    /// The log never learns what a private sequence gave if it is gone by the commit. A column that shared it would give the
    /// same values again. `catalog` is as the transaction leaves it.
    pub fn check_lenders(&self, catalog: &Catalog) -> Result<()> {
        for (table, column) in self.borrowers.iter().filter_map(|(id, column)| Some((catalog.tables.get(id)?, column)))
        {
            if let Some(column) = table.schema.column(*column).filter(|column| catalog.owns_sequence(column)) {
                let name = format!("{}.{}", table.name, column.name);
                let message =
                    format!("cannot drop the sequence that {name} shares in the transaction that made and used it");
                return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
            }
        }
        Ok(())
    }

    /// What the commit must end with.
    pub fn ops(&self) -> impl Iterator<Item = Op> {
        self.ranges.iter().map(|(&(table, sequence), range)| Op::UsedValues {
            table,
            sequence,
            count: range.ordinals.lock().start,
        })
    }
}
