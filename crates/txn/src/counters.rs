//! Handing out the values of [counters](Counter) on one node.
//!
//! A node reserves a range of a counter's values in the log, and its statements borrow from that range. So a value is committed
//! as used before any client sees it, and a crash can only leave a gap. A statement gives back what it did not use, unless
//! another has borrowed after it. A node's values therefore ascend, and a lone client sees 1, 2, 3.
//!
//! A run that a transaction has begun, by making or restarting a counter, is not in the log yet, and nobody else can use it. Its
//! values are private to that transaction, whose commit reserves as many as it used.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silt_core::catalog::{Counter, CounterEdit, Edit};
use silt_core::error::SqlState;
use silt_core::{ColumnType, CounterId, Error, ErrorKind, Result};
use silt_log::{CounterValues, LogClient, Maintenance, Op};
use tokio::time::Instant;

/// The range of one more counter than this is forgotten, which leaves a gap.
const MAX_COUNTERS: usize = 16_384;
const MIN_RESERVATION: u64 = 32;
const MAX_RESERVATION: u64 = 1 << 20;
/// A node whose last reservation was used up sooner than this reserves twice as much.
const BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// A node reserves at most one part in so many of a column's values, so that a few crashes cannot use up a `SMALLSERIAL`.
const FEWEST_RESERVATIONS: u64 = 1024;

/// So many values of a counter, beginning with `next`.
#[derive(Clone, Copy, Default)]
struct ValueRange {
    next: i128,
    increment: i64,
    count: u64,
}

impl ValueRange {
    fn take_first(&mut self, wanted: u64) -> Self {
        let taken = Self { count: self.count.min(wanted), ..*self };
        *self = Self { next: taken.end(), count: self.count - taken.count, ..*self };
        taken
    }

    fn end(&self) -> i128 {
        self.next.saturating_add(i128::from(self.count) * i128::from(self.increment))
    }
}

/// The values of one run of a counter that are reserved and not yet lent.
#[derive(Default)]
struct FreeRange {
    values: Mutex<ValueRange>,
    /// The time and the size of the last reservation. It is locked while the next one is made.
    last_reservation: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

impl FreeRange {
    fn lend(self: &Arc<Self>, request: &ValueRequest) -> Option<BorrowedValues> {
        let ValueRequest { id, counter, ty, wanted } = *request;
        let mut free = self.values.lock();
        let void = counter.steps_between(free.next, counter.floor);
        free.take_first(void);
        let values = free.take_first(wanted);
        let (min, max) = counter.limits_for(ty);
        (values.count > 0).then(|| BorrowedValues {
            id,
            values,
            limits: min..=max,
            lender: self.clone(),
            last_taken: None,
            session: None,
        })
    }
}

/// At least one value for a column of this type, and at most `wanted`. The counter is as the statement sees it.
#[derive(Clone, Copy)]
pub(crate) struct ValueRequest {
    pub id: CounterId,
    pub counter: Counter,
    pub ty: ColumnType,
    pub wanted: u64,
}

/// The last value that one session has had from each counter, for `currval` and `lastval`. A rollback does not change it.
#[derive(Clone, Default)]
pub struct CurrentValues(Arc<Mutex<CurrentValuesState>>);

#[derive(Default)]
struct CurrentValuesState {
    by_counter: BTreeMap<CounterId, i64>,
    last_used: Option<CounterId>,
}

impl CurrentValues {
    pub fn forget(&self) {
        *self.0.lock() = CurrentValuesState::default();
    }

    pub fn of(&self, id: CounterId) -> Option<i64> {
        self.0.lock().by_counter.get(&id).copied()
    }

    pub fn of_last_used(&self) -> Option<i64> {
        let state = self.0.lock();
        state.by_counter.get(&state.last_used?).copied()
    }

    pub fn set(&self, id: CounterId, value: i64) {
        let by_counter = &mut self.0.lock().by_counter;
        if by_counter.len() >= MAX_COUNTERS {
            by_counter.pop_first();
        }
        by_counter.insert(id, value);
    }
}

/// Values that only one statement may use.
pub struct BorrowedValues {
    id: CounterId,
    values: ValueRange,
    /// Those of the column, which may be narrower than the counter's.
    limits: RangeInclusive<i64>,
    lender: Arc<FreeRange>,
    last_taken: Option<i64>,
    /// Where the last value is noted, once the statement has finished with these.
    pub(crate) session: Option<CurrentValues>,
}

impl BorrowedValues {
    pub fn is_empty(&self) -> bool {
        self.values.count == 0
    }

    pub fn take(&mut self) -> Result<i64> {
        assert!(!self.is_empty(), "values are borrowed before they are taken");
        let value = i64::try_from(self.values.next).ok().filter(|value| self.limits.contains(value));
        let ended = || Error::invalid(SqlState::SEQUENCE_EXHAUSTED, "its sequence has reached its last value");
        let value = value.ok_or_else(ended)?;
        self.values.take_first(1);
        Ok(*self.last_taken.insert(value))
    }
}

impl Drop for BorrowedValues {
    fn drop(&mut self) {
        if let Some((session, value)) = self.session.take().zip(self.last_taken) {
            session.set(self.id, value);
            session.0.lock().last_used = Some(self.id);
        }
        let mut free = self.lender.values.lock();
        if free.next == self.values.end() {
            *free = ValueRange { count: free.count.saturating_add(self.values.count), ..self.values };
        }
    }
}

/// The ranges that this node has reserved, by their counters and runs.
pub(crate) struct NodeCounters(Cache<(CounterId, u64), Arc<FreeRange>>);

impl NodeCounters {
    pub fn new() -> Self {
        Self(Cache::new(MAX_COUNTERS))
    }

    /// Borrows from a run that is committed.
    pub async fn borrow(&self, log: &LogClient, request: &ValueRequest) -> Result<BorrowedValues> {
        let ValueRequest { id, counter, ty, wanted } = *request;
        let range = self.0.get_or_insert_with(&(id, counter.run), || Ok::<_, Error>(Arc::default()))?;
        let mut last_reservation = range.last_reservation.lock().await;
        loop {
            if let Some(values) = range.lend(request) {
                return Ok(values);
            }
            let doubled = last_reservation.filter(|(at, _)| at.elapsed() < BUSY_INTERVAL).map_or(0, |(_, it)| 2 * it);
            let (min, max) = counter.limits_for(ty);
            let span = max.abs_diff(min) / counter.increment.unsigned_abs();
            let count =
                doubled.max(wanted).max(MIN_RESERVATION).min((span / FEWEST_RESERVATIONS).clamp(1, MAX_RESERVATION));
            let next = reserve(log, CounterValues { id, run: counter.run, floor: counter.floor, count }).await?;
            *range.values.lock() = ValueRange { next, increment: counter.increment, count };
            *last_reservation = Some((Instant::now(), count));
        }
    }

    /// The value after the last that this node has reserved of the counter's run.
    pub fn reached(&self, id: CounterId, counter: &Counter) -> Option<i128> {
        let range = self.0.get(&(id, counter.run))?;
        let values = *range.values.lock();
        // A range that was never filled has no increment.
        (values.increment != 0).then(|| values.end())
    }
}

/// Returns the first value that was reserved.
async fn reserve(log: &LogClient, values: CounterValues) -> Result<i128> {
    let accepted = log.propose(Maintenance::ReserveCounter(values)).await;
    // Whether or not the values were reserved, no row has been written.
    let accepted = accepted.map_err(|error| match error.kind {
        ErrorKind::OutcomeUnknown => Error::retry("the log did not answer for a sequence; nothing was written"),
        _ => error,
    })?;
    match accepted.edits[..] {
        [Edit::Counter(CounterEdit::Reserve { first, .. })] => Ok(first),
        _ => Err(Error::internal("the log reserved no values")),
    }
}

/// The runs that a transaction has begun and used. A rollback to a savepoint gives none of their values back.
#[derive(Default)]
pub(crate) struct PrivateRuns(BTreeMap<(CounterId, u64), Arc<FreeRange>>);

impl PrivateRuns {
    pub fn borrow(&mut self, request: &ValueRequest) -> BorrowedValues {
        let ValueRequest { id, counter, .. } = request;
        let next = self.reached(*id, counter).map_or(counter.next, |reached| counter.further(reached, counter.next));
        let range = self.0.entry((*id, counter.run)).or_default();
        *range.values.lock() = ValueRange { next, increment: counter.increment, count: u64::MAX };
        range.lend(request).expect("no transaction uses 2^64 values")
    }

    /// The value after the last that has been used of the counter's run, if that is one of these.
    pub fn reached(&self, id: CounterId, counter: &Counter) -> Option<i128> {
        Some(self.0.get(&(id, counter.run))?.values.lock().next)
    }

    /// What the commit must end with.
    pub fn ops(&self) -> impl Iterator<Item = Op> {
        let used = |(&(id, run), range): (&_, &Arc<FreeRange>)| {
            Op::UsedCounter(CounterValues { id, run, floor: range.values.lock().next, count: 0 })
        };
        self.0.iter().map(used)
    }
}
