//! The backstop against a query that would wait for ever, or would make others do so.
//!
//! A query *advances* on a node when it reads a block, makes a batch or computes. Its workers [report](ProgressReport) that in
//! their answers to heartbeats. The coordinator [watches](QueryProgress::watch) the query once it has been admitted, and fails it in
//! two cases:
//!
//! - Its client is waiting for rows, and it has advanced on no node for `engine.stall_timeout`. The error is retryable, and
//!   says what each node was waiting for.
//! - It is waiting for its client, and has held memory for some seconds on a node that is too full for new work, or whose
//!   budget keeps failing other queries. Nothing else would ever free that memory.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::settings::MIB;
use silt_core::{Error, NodeName, Result};
use silt_host::Reservation;
use silt_host::memory::{self, MemoryAccount};
use silt_host::stall::{StallWatch, note_progress};
use tokio::time::{Instant, timeout};

use super::fairness::{CpuAccount, CpuLedger};
use crate::receipt::QueryCost;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Computing for this long is one advance. The timers of a query that is stuck use much less in minutes.
const TIME_PER_ADVANCE: Duration = Duration::from_millis(50);
/// A query that has waited this long for one read is *cold*. A store that is not throttled seldom takes so long.
const COLD_AFTER: Duration = Duration::from_millis(150);
/// How long an idle query may keep memory that a full node needs.
const MAX_CROWDING: Duration = Duration::from_secs(5);
/// Failing a query that holds less would not help.
const MIN_CROWDING_BYTES: u64 = MIB;
/// A node's budget counts as short for this long after it has failed a query. So one failure alone ends no idle query.
const SHORTAGE_LASTS: Duration = Duration::from_secs(3);

/// When a query was last refused memory that it could not do without, because others held the node's budget. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct BudgetShortage(Arc<Mutex<Option<Instant>>>);

impl BudgetShortage {
    pub(super) fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < SHORTAGE_LASTS)
    }
}

/// How one query is doing on this node, and on its workers if this is its coordinator.
#[derive(Debug)]
pub struct QueryProgress {
    pub(super) waits: StallWatch,
    memory: MemoryAccount,
    /// What its operators hold of the node's budget.
    reservation: Weak<Reservation>,
    shortage: BudgetShortage,
    times: Mutex<Vec<CpuAccount>>,
    /// How many advances the last report had.
    reported: AtomicU64,
    /// How much of its time has been taken note of, in nanoseconds.
    taken_ns: AtomicU64,
    workers: Mutex<BTreeMap<NodeName, ProgressReport>>,
    advances_heard: AtomicU64,
}

/// How a query is doing on one worker.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgressReport {
    advances: u64,
    /// What it is waiting for, if it has not advanced since the last report.
    waits: Option<String>,
    is_cold: bool,
    /// Whether that node's cores are busy.
    is_saturated: bool,
    /// Whether it holds memory on a node that is full.
    is_crowding: bool,
    /// Why its memory account has failed. None of its tasks there will run again.
    failure: Option<Error>,
}

#[cfg(test)]
impl ProgressReport {
    pub(crate) fn of(advances: u64) -> Self {
        Self { advances, waits: None, is_cold: false, is_saturated: false, is_crowding: false, failure: None }
    }
}

impl QueryProgress {
    #[cfg(test)]
    pub(crate) fn unlimited() -> Self {
        Self::new(MemoryAccount::new(u64::MAX), Weak::new(), BudgetShortage::default())
    }

    pub(super) fn new(memory: MemoryAccount, reservation: Weak<Reservation>, shortage: BudgetShortage) -> Self {
        let (times, reported, taken_ns, workers, advances_heard) = Default::default();
        Self {
            waits: StallWatch::of_part(),
            memory,
            reservation,
            shortage,
            times,
            reported,
            taken_ns,
            workers,
            advances_heard,
        }
    }

    pub(super) fn count_time_of(&self, account: &CpuAccount) {
        let mut times = self.times.lock();
        if !account.is_of_simulation() && !times.iter().any(|known| known.is_same_as(account)) {
            times.push(account.clone());
        }
    }

    /// A number that changes whenever the query advances here.
    pub(super) fn advances(&self) -> u64 {
        let times = self.times.lock();
        // A stint is counted only when it ends, and one call of a function can take minutes.
        if times.iter().any(CpuAccount::is_running) {
            self.waits.enter(note_progress);
        }
        let used: Duration = times.iter().map(CpuAccount::used).sum();
        self.waits.progress() + (used.as_nanos() / TIME_PER_ADVANCE.as_nanos()) as u64
    }

    /// How often the query has advanced on its workers, as far as they have said.
    pub fn advances_elsewhere(&self) -> u64 {
        self.advances_heard.load(Relaxed)
    }

    /// Whether the store is holding it up, here or on a worker.
    pub(super) fn is_cold(&self) -> bool {
        self.workers.lock().values().any(|report| report.is_cold) || self.waits.cold_for() >= COLD_AFTER
    }

    fn ledger(&self) -> Option<Arc<CpuLedger>> {
        self.times.lock().first().map(CpuAccount::ledger)
    }

    pub(super) fn reserved_bytes(&self) -> u64 {
        self.reservation.upgrade().map_or(0, |reservation| reservation.bytes())
    }

    fn is_crowding(&self) -> bool {
        (memory::is_full() && self.memory.bytes() > MIN_CROWDING_BYTES)
            || (self.shortage.is_recent() && self.reserved_bytes() > MIN_CROWDING_BYTES)
    }

    /// What it has cost on this node since this was last called. In a simulation it has no time, and no peak.
    pub fn take_cost(&self) -> QueryCost {
        let times = self.times.lock();
        let used_ns = times.iter().map(CpuAccount::used).sum::<Duration>().as_nanos() as u64;
        QueryCost {
            cpu: Duration::from_nanos(used_ns - self.taken_ns.swap(used_ns, Relaxed)),
            bytes_read: self.memory.take_read_bytes(),
            peak_bytes: if times.is_empty() { 0 } else { self.memory.peak_bytes() },
        }
    }

    pub(crate) fn report(&self) -> ProgressReport {
        let advances = self.advances();
        let is_still = self.reported.swap(advances, Relaxed) == advances;
        ProgressReport {
            advances,
            waits: is_still.then(|| self.waits.named_waits()).flatten(),
            is_cold: self.waits.cold_for() >= COLD_AFTER,
            is_saturated: self.ledger().is_some_and(|ledger| ledger.is_saturated()),
            is_crowding: self.is_crowding(),
            failure: self.memory.check().err(),
        }
    }

    /// Takes a worker's answer to a heartbeat. It has no report if it has none of the query's work.
    pub fn hear_from(&self, worker: &NodeName, report: Option<ProgressReport>) {
        let mut workers = self.workers.lock();
        let before = workers.remove(worker);
        let Some(report) = report else { return };
        if let Some(ledger) = self.ledger().filter(|_| report.is_saturated) {
            ledger.note_saturated_worker();
        }
        let advances = report.advances.saturating_sub(before.as_ref().map_or(0, |before| before.advances));
        self.advances_heard.fetch_add(advances, Relaxed);
        if before.is_none_or(|before| before.advances != report.advances) {
            self.waits.enter(note_progress);
        }
        workers.insert(worker.clone(), report);
    }

    /// Forgets a worker that is no longer asked, because its tasks have ended.
    pub(crate) fn retain_workers(&self, is_busy: impl Fn(&NodeName) -> bool) {
        self.workers.lock().retain(|worker, _| is_busy(worker));
    }

    pub(crate) fn failure_on(&self, worker: &NodeName) -> Option<Error> {
        self.workers.lock().get(worker)?.failure.clone()
    }

    /// Runs the query's `work`, and drops it if the query must fail. With a `stall_timeout` of zero it may stall for ever.
    pub async fn watch(
        self: Arc<Self>,
        stall_timeout: Duration,
        waits_for_client: impl Fn() -> bool,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // The set polls the work only when it has been woken, so the timer below does not make it look busy.
        let work = pin!(work);
        let mut work = FuturesUnordered::from_iter([work]);
        let mut seen = self.advances();
        // Checks are counted, and not the time between them, so a pause of this whole node does not count.
        let mut stalled = Duration::ZERO;
        let mut crowding = Duration::ZERO;
        loop {
            if let Ok(Some(outcome)) = timeout(CHECK_INTERVAL, work.next()).await {
                return outcome;
            }
            let latest = self.advances();
            let is_still = std::mem::replace(&mut seen, latest) == latest;
            let is_idle = waits_for_client();
            let is_crowding = self.is_crowding() || self.workers.lock().values().any(|worker| worker.is_crowding);
            stalled = if is_still && !is_idle { stalled + CHECK_INTERVAL } else { Duration::ZERO };
            crowding = if is_still && is_idle && is_crowding { crowding + CHECK_INTERVAL } else { Duration::ZERO };
            if crowding >= MAX_CROWDING {
                return Err(Error::over_budget("a node is full, and needed the memory of this unread result"));
            }
            if stalled >= stall_timeout && !stall_timeout.is_zero() {
                let waits = self.describe_waits();
                tracing::warn!(waits_for = waits, "failing a query that is making no progress");
                metrics::counter!("silt_query_stalls_total").increment(1);
                let seconds = stalled.as_secs();
                return Err(Error::retry(format!(
                    "the query made no progress for {seconds} s, and waited for {waits}"
                )));
            }
        }
    }

    fn describe_waits(&self) -> String {
        let or_its_own = |waits: Option<String>| waits.unwrap_or_else(|| "rows from its own operators".to_owned());
        let workers = self.workers.lock();
        let there = workers.iter().map(|(name, report)| format!("on {name} for {}", or_its_own(report.waits.clone())));
        std::iter::once(or_its_own(self.waits.named_waits())).chain(there).join(", and ")
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use silt_host::stall::waiting_for;
    use tokio::time::sleep;

    use super::*;

    const STALL_TIMEOUT: Duration = Duration::from_secs(10);

    fn progress() -> Arc<QueryProgress> {
        Arc::new(QueryProgress::unlimited())
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_fails_only_once_no_node_has_advanced_and_says_what_each_waited_for() {
        let (here, there, began) = (progress(), progress(), Instant::now());
        let advance_slowly = async |node: &QueryProgress| {
            for _ in 0..5 {
                sleep(STALL_TIMEOUT / 2).await;
                node.waits.enter(note_progress);
            }
        };
        let work = async {
            advance_slowly(&here).await;
            advance_slowly(&there).await;
            let stuck = there.waits.enclose(async { waiting_for(|| "a permit".into(), pending::<()>()).await });
            tokio::select! {
                () = stuck => Ok(()),
                outcome = here.waits.enclose(async { waiting_for(|| "a page".into(), pending()).await }) => outcome,
            }
        };
        let heartbeats = async {
            loop {
                sleep(CHECK_INTERVAL / 4).await;
                here.hear_from(&"query-2".into(), Some(there.report()));
            }
        };
        let error = tokio::select! {
            outcome = here.clone().watch(STALL_TIMEOUT, || false, work) => outcome.unwrap_err(),
            never = heartbeats => never,
        };
        let expected = "the query made no progress for 10 s, and waited for a page, and on query-2 for a permit";
        assert_eq!(error, Error::retry(expected));
        assert!((60..=61).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_may_wait_for_its_client_for_ever() {
        timeout(100 * STALL_TIMEOUT, progress().watch(STALL_TIMEOUT, || true, pending())).await.unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn unless_a_full_node_needs_its_memory() {
        let here = progress();
        here.hear_from(&"query-2".into(), Some(ProgressReport { is_crowding: true, ..progress().report() }));
        timeout(2 * MAX_CROWDING, here.clone().watch(Duration::ZERO, || false, pending())).await.unwrap_err();
        let outcome = timeout(2 * MAX_CROWDING, here.watch(Duration::ZERO, || true, pending())).await.unwrap();
        assert_eq!(outcome.unwrap_err().kind, Error::over_budget("").kind);
    }
}
