//! The node's budget for data in flight: bytes are reserved before they are fetched.
//!
//! Data is in flight in two stages, and each has half of the budget.
//!
//! 1. A **fetch** holds the stored bytes and the values that it decodes from them. It waits for a [`FetchPermit`], in
//!    order of [`ReadPriority`] and then of arrival. A fetch ends whether or not anyone consumes it, so every permit
//!    comes back and the wait cannot deadlock. Warming gets a turn now and then, since it is what ends a crowd of cold queries.
//! 2. A batch that a scan has **read ahead** is held until the scan consumes it. That may be never, if the scan is the
//!    probe side of a join whose build side is not done, so nothing waits for these bytes. A scan reads ahead only while
//!    there is room, and may always hold the one batch that it needs next.
//!
//! A small file may be fetched whole with its footer, and every scan holds its footers to its end. If the cache cannot keep
//! them, each scan has copies of its own. So whole files have a bound too, as large as either half, and beyond it only the
//! footer is fetched.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_host::stall::waiting_for_store;
use silt_host::{ByteBudget, Reservation};
use tokio::sync::Notify;

/// A fetch for warming goes ahead of the queries once this many other fetches have gone ahead of it.
const MAX_TURNS_LOST: u32 = 4;

/// Who is waiting for a read. The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadPriority {
    /// A look-up by key.
    Lookup,
    Query,
    /// A job that waits to swap its output in.
    NewFile,
    /// Nobody yet.
    Warming,
}

impl ReadPriority {
    /// How much of the fetches' budget may be in use after a fetch of this priority has started. The lower priorities
    /// leave room for the higher ones, which then seldom wait at all.
    fn limit_bytes(self, budget_bytes: u64) -> u64 {
        let eighths = match self {
            Self::Lookup => 8,
            Self::Query => 7,
            Self::NewFile => 6,
            Self::Warming => 5,
        };
        budget_bytes / 8 * eighths
    }
}

pub(super) struct InFlight {
    fetches: Arc<Mutex<FetchQueue>>,
    read_ahead: ByteBudget,
    whole_files: ByteBudget,
}

/// A place in the queue: the priority, and then a number that counts arrivals.
type Ticket = (ReadPriority, u64);

struct FetchQueue {
    budget_bytes: u64,
    used_bytes: u64,
    arrivals: u64,
    /// How many fetches have started while warming waited, since it last had a turn.
    turns_lost: u32,
    /// The bytes that each waiting fetch needs, and how to wake it.
    waiting: BTreeMap<Ticket, (u64, Arc<Notify>)>,
}

/// Room for one fetch, which is given back when this is dropped. Never wait for a permit while holding another.
pub struct FetchPermit {
    queue: Arc<Mutex<FetchQueue>>,
    ticket: Ticket,
    bytes: u64,
}

impl InFlight {
    pub fn new(budget_bytes: u64) -> Self {
        let queue = FetchQueue {
            budget_bytes: budget_bytes / 2,
            used_bytes: 0,
            arrivals: 0,
            turns_lost: 0,
            waiting: BTreeMap::new(),
        };
        Self {
            fetches: Arc::new(Mutex::new(queue)),
            read_ahead: ByteBudget::new(budget_bytes / 2),
            whole_files: ByteBudget::new(budget_bytes / 2),
        }
    }

    /// Waits until there is room. A fetch that is larger than the whole budget runs alone.
    pub async fn reserve_fetch(&self, priority: ReadPriority, bytes: u64) -> FetchPermit {
        let granted = Arc::new(Notify::new());
        let (ticket, must_wait) = {
            let mut queue = self.fetches.lock();
            queue.arrivals += 1;
            let ticket = (priority, queue.arrivals);
            queue.waiting.insert(ticket, (bytes, granted.clone()));
            queue.grant();
            (ticket, queue.waiting.contains_key(&ticket))
        };
        let permit = FetchPermit { queue: self.fetches.clone(), ticket, bytes };
        if must_wait {
            metrics::counter!("silt_scan_fetches_queued_total").increment(1);
            waiting_for_store(|| "memory to fetch into".to_owned(), granted.notified()).await;
        }
        permit
    }

    /// An empty reservation, for a small file that is kept with its footer.
    pub fn whole_file(&self) -> Reservation {
        self.whole_files.reserve(0)
    }

    /// An empty reservation, for a batch that is read ahead.
    pub fn read_ahead(&self) -> Reservation {
        self.read_ahead.reserve(0)
    }
}

impl FetchQueue {
    /// Starts fetches from the front of the queue, for as long as they fit.
    fn grant(&mut self) {
        while let Some((ticket, priority)) = self.next_in_line() {
            let (bytes, _) = self.waiting[&ticket];
            if self.used_bytes > 0 && self.used_bytes + bytes > priority.limit_bytes(self.budget_bytes) {
                break;
            }
            self.used_bytes += bytes;
            let (_, granted) = self.waiting.remove(&ticket).expect("it is waiting");
            granted.notify_one();
            let has_passed_warming = ticket.0 != ReadPriority::Warming && self.first_of_warming().is_some();
            self.turns_lost = if has_passed_warming { self.turns_lost.saturating_add(1) } else { 0 };
        }
    }

    /// The fetch that starts next, and the priority that it has for that.
    fn next_in_line(&self) -> Option<(Ticket, ReadPriority)> {
        let first = *self.waiting.keys().next()?;
        let is_due = first.0 == ReadPriority::Query && self.turns_lost >= MAX_TURNS_LOST;
        // A large fetch would hold up the queries until most of the others had ended.
        let overdue = self.first_of_warming().filter(|&(_, bytes)| is_due && bytes <= self.budget_bytes / 8);
        Some((overdue.map_or(first, |(ticket, _)| ticket), first.0))
    }

    fn first_of_warming(&self) -> Option<(Ticket, u64)> {
        self.waiting.range((ReadPriority::Warming, 0)..).next().map(|(&ticket, &(bytes, _))| (ticket, bytes))
    }
}

impl Drop for FetchPermit {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        let was_granted = queue.waiting.remove(&self.ticket).is_none();
        if was_granted {
            queue.used_bytes -= self.bytes;
        }
        queue.grant();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::ReadPriority::*;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fetches_start_by_priority_and_then_by_arrival() {
        let in_flight = InFlight::new(160);
        let started = Mutex::new(Vec::new());
        let fetch = async |(number, priority)| {
            let _permit = in_flight.reserve_fetch(priority, 1000).await;
            started.lock().push(number);
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        join_all([Warming, Warming, Query, NewFile, Query, Lookup].into_iter().enumerate().map(fetch)).await;
        assert_eq!(*started.lock(), [0, 5, 2, 4, 3, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_never_stop_leave_warming_one_fetch_in_five() {
        let in_flight = InFlight::new(160);
        let started = Mutex::new(Vec::new());
        let fetch = async |priority| loop {
            let _permit = in_flight.reserve_fetch(priority, 5).await;
            started.lock().push(priority);
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        let all = join_all([Query; 100].into_iter().chain([Warming; 8]).map(fetch));
        tokio::time::timeout(Duration::from_secs(100), all).await.unwrap_err();
        let started = started.lock();
        let percent = 100 * started.iter().filter(|&&priority| priority == Warming).count() / started.len();
        assert!((18..=20).contains(&percent), "{percent}");
    }

    #[test]
    fn warming_leaves_room_for_queries_and_an_abandoned_wait_holds_nothing() {
        let in_flight = InFlight::new(160);
        let reserve = |priority, bytes| in_flight.reserve_fetch(priority, bytes).now_or_never();
        let warming = reserve(Warming, 50).unwrap();
        assert!(reserve(Warming, 1).is_none());
        let query = reserve(Query, 20).unwrap();
        assert!(reserve(Query, 1).is_none());
        assert!(reserve(Lookup, 10).is_some());
        drop((warming, query));
        assert_eq!(in_flight.fetches.lock().used_bytes, 0);
    }
}
