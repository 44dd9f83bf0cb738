//! The thread that holds the process to its limit, and the check that allocating threads make for it.
//!
//! It responds to the process's usage in steps, each at a higher [mark](Watermarks):
//!
//! ```text
//! relaxed    the cache may grow back, up to here; if slack is in its way, large blocks go back to the kernel as they are freed
//! reclaim    freed memory goes back to the kernel, and then the cache shrinks; if that is not enough, new work waits
//! fail       the largest query fails
//! stall      a thread that allocates waits for the steps above to make room
//! limit      never reached
//! ```
//!
//! Sampling alone would be too slow, since one allocation can be larger than the gap between two marks. So each thread also
//! looks at the usage whenever it has allocated a thousandth of the limit.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use metrics::{counter, gauge};
use silt_core::settings::{GIB, MIB};
use silt_core::{Error, Result};

use super::account::{Failure, MemoryAccount};
use super::overflow::Overflow;
use super::slack::{self, Room};
use super::usage::{UsageGauge, allocated_bytes, allow_huge_pages};
use crate::stall::waiting_for;

/// How often the usage is sampled at most, while threads allocate near the limit, and otherwise.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a query's huge allocation waits for room. The wait must end, because its thread may hold a lock that making room needs.
const MAX_HUGE_STALL: Duration = Duration::from_millis(500);
/// Any other allocation may be needed to answer a heartbeat, or to consume a batch and so free it.
const MAX_OTHER_STALL: Duration = Duration::from_millis(20);
/// How often, at most, each thread gives up its own free memory.
const THREAD_PURGE_INTERVAL: Duration = Duration::from_millis(20);
/// A node with less than this has no room for the slack of huge pages. A larger one has them unless it is short of memory.
const MIN_LIMIT_FOR_HUGE_PAGES: u64 = 4 * GIB;
/// How long a failed query has to free its memory before another is failed.
const VICTIM_GRACE: Duration = Duration::from_millis(200);
/// How long the threads have to give back freed memory before the cache shrinks or a query is failed for it. It is less than [`MAX_HUGE_STALL`].
const PURGE_GRACE: Duration = Duration::from_millis(400);
/// How often a thrifty process returns the rest of its freed memory.
const THRIFTY_PURGE_INTERVAL: Duration = Duration::from_millis(100);
/// How long new work waits for a full node before it is refused. It is less than a task's lease.
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(3);
/// The cache keeps at least one part in this many of its size, because no scan can run without one.
const CACHE_FLOOR_FRACTION: u64 = 16;

static GOVERNOR: OnceLock<Governor> = OnceLock::new();

thread_local! {
    /// What this thread has allocated since it last looked at the usage. It is `None` on the governor's own thread.
    static UNCHECKED_BYTES: Cell<Option<u64>> = const { Cell::new(Some(0)) };
    /// The last request to purge that this thread has answered, and when.
    static LAST_PURGE: Cell<Option<(u64, Instant)>> = const { Cell::new(None) };
}

/// A cache that can give up memory at any time.
pub trait ElasticCache: Send + 'static {
    fn used_bytes(&self) -> u64;
    fn capacity_bytes(&self) -> u64;
    /// Evicts at once whatever no longer fits.
    fn set_capacity(&self, bytes: u64);
}

/// What a query node offers its governor. Without it, the governor only returns freed memory to the kernel, and stalls
/// the threads that allocate while others spill or finish their work.
pub struct QueryNodeMemory {
    pub cache: Box<dyn ElasticCache>,
    pub overflow_folder: PathBuf,
    pub overflow_bytes: u64,
}

#[derive(Clone, Copy)]
struct Watermarks {
    relaxed: u64,
    reclaim: u64,
    fail: u64,
    stall: u64,
    limit: u64,
}

impl Watermarks {
    fn below(limit: u64) -> Self {
        let step = limit / 48 + 24 * MIB;
        let below = |steps: u64| limit.saturating_sub(steps * step);
        Self { relaxed: below(5), reclaim: below(4), fail: below(3), stall: below(2), limit }
    }
}

/// What the governor's thread shares with the threads that allocate.
pub struct Governor {
    marks: Watermarks,
    usage: UsageGauge,
    purge: fn(),
    thread: Thread,
    overflow: Option<Overflow>,
    /// The largest allocation that has found the usage past the reclaim mark since the last sample.
    wanted_bytes: AtomicU64,
    /// Counts the times that every thread has been asked to purge, at its next check.
    purge_requests: AtomicU64,
    /// Set by the threads that allocate, and cleared once in each idle interval.
    is_busy: AtomicBool,
    is_full: AtomicBool,
}

impl Governor {
    /// Starts the process's one governor. `purge` returns free memory to the kernel: all that the allocator shares among
    /// threads, and what it keeps for the calling thread.
    pub fn start(limit_bytes: u64, purge: fn(), query_node: Option<QueryNodeMemory>) -> std::io::Result<()> {
        let overflow = query_node.as_ref().and_then(|node| {
            let created = Overflow::create(&node.overflow_folder, node.overflow_bytes);
            created.inspect_err(|error| tracing::warn!(%error, "failed queries cannot overflow to the disk")).ok()
        });
        if limit_bytes < MIN_LIMIT_FOR_HUGE_PAGES {
            allow_huge_pages(false);
        }
        let cache = query_node.map(|node| (node.cache.capacity_bytes(), node.cache));
        let runtime = tokio::runtime::Handle::current();
        let govern = move || {
            // Evicting may start a write to the disk cache.
            let _entered = runtime.enter();
            UNCHECKED_BYTES.set(None);
            let (victim, reclaiming_since, failing_since, thrifty_at) = Default::default();
            Control { governor: GOVERNOR.wait(), cache, victim, reclaiming_since, failing_since, thrifty_at }.run()
        };
        let governor = Self {
            marks: Watermarks::below(limit_bytes),
            usage: UsageGauge::open(),
            purge,
            thread: thread::Builder::new().name("memory".into()).spawn(govern)?.thread().clone(),
            overflow,
            wanted_bytes: 0.into(),
            purge_requests: 0.into(),
            is_busy: false.into(),
            is_full: false.into(),
        };
        assert!(GOVERNOR.set(governor).is_ok(), "a process has one governor");
        gauge!("silt_memory_limit_bytes").set(limit_bytes as f64);
        Ok(())
    }

    #[inline]
    pub(super) fn running() -> Option<&'static Self> {
        GOVERNOR.get()
    }

    /// Waits briefly if there is no room for these bytes. If no room comes and they are many, the present query fails.
    pub(super) fn before_allocating(&self, bytes: u64) {
        let Some(unchecked_bytes) = UNCHECKED_BYTES.get() else { return };
        if unchecked_bytes + bytes < self.marks.limit / 1024 {
            return UNCHECKED_BYTES.set(Some(unchecked_bytes + bytes));
        }
        UNCHECKED_BYTES.set(Some(0));
        if !self.is_busy.swap(true, Relaxed) {
            self.thread.unpark();
        }
        let is_huge = bytes > self.marks.limit / 256 && MemoryAccount::with_current(|_| ()).is_some();
        if !self.wait_for_room(bytes, if is_huge { MAX_HUGE_STALL } else { MAX_OTHER_STALL }) && is_huge {
            MemoryAccount::with_current(|account| account.fail(self.failure_of(account.bytes() + bytes)));
        }
    }

    /// Returns false if the time runs out first.
    fn wait_for_room(&self, bytes: u64, max_stall: Duration) -> bool {
        let started = Instant::now();
        // A failed query frees its memory sooner if it is not held up.
        while MemoryAccount::with_current(MemoryAccount::has_failed) != Some(true) {
            let usage_bytes = self.usage.bytes() + bytes;
            if usage_bytes > self.marks.reclaim {
                self.wanted_bytes.fetch_max(bytes, Relaxed);
                self.thread.unpark();
            }
            self.purge_own_pages();
            if usage_bytes <= self.marks.stall {
                break;
            }
            if started.elapsed() > max_stall {
                return false;
            }
            thread::sleep(MIN_INTERVAL);
        }
        true
    }

    /// The allocator keeps tens of megabytes for each thread, which only that thread can give up.
    fn purge_own_pages(&self) {
        let request = self.purge_requests.load(Relaxed);
        let is_due = |(answered, when): (u64, Instant)| answered < request && when.elapsed() > THREAD_PURGE_INTERVAL;
        if request > 0 && LAST_PURGE.get().is_none_or(is_due) {
            (self.purge)();
            LAST_PURGE.set(Some((request, Instant::now())));
        }
    }

    /// A query that is failed because the node is full is told to try again, unless it was itself large.
    fn failure_of(&self, query_bytes: u64) -> Failure {
        if query_bytes > self.marks.limit / 8 { Failure::Largest(query_bytes) } else { Failure::Crowded }
    }

    pub(super) fn overflow(&self, bytes: usize) -> Option<*mut u8> {
        self.overflow.as_ref()?.allocate(bytes)
    }

    pub(super) fn free_if_overflow(&self, block: *mut u8) -> bool {
        let Some(overflow) = self.overflow.as_ref().filter(|overflow| overflow.contains(block)) else { return false };
        overflow.free(block);
        true
    }
}

/// Whether the node is too short of memory to start new work.
pub fn is_full() -> bool {
    Governor::running().is_some_and(|governor| governor.is_full.load(Relaxed))
}

/// Waits until the node has memory for another statement, task or fetch, or refuses it with a retryable error.
pub async fn admit() -> Result<()> {
    if !is_full() {
        return Ok(());
    }
    counter!("silt_memory_admissions_delayed_total").increment(1);
    let has_room = async {
        while is_full() {
            tokio::time::sleep(BUSY_INTERVAL).await;
        }
    };
    let waited = tokio::time::timeout(MAX_ADMISSION_WAIT, waiting_for(|| "memory".to_owned(), has_room)).await;
    waited.map_err(|_| Error::over_budget("a node has no memory for more work just now; nothing was written"))
}

/// The state of the governor's thread.
struct Control {
    governor: &'static Governor,
    /// The cache, after the capacity that it has when memory is not short.
    cache: Option<(u64, Box<dyn ElasticCache>)>,
    /// The query that was failed last, and when.
    victim: Option<(MemoryAccount, Instant)>,
    /// Since when the usage has been past the reclaim mark.
    reclaiming_since: Option<Instant>,
    /// When it last purged for being thrifty.
    thrifty_at: Option<Instant>,
    /// Since when the usage has been past the fail mark, with the cache spent.
    failing_since: Option<Instant>,
}

impl Control {
    fn run(mut self) -> ! {
        let governor = self.governor;
        let overflow_bytes = gauge!("silt_memory_overflow_bytes");
        let mut was_busy = false;
        let mut last_review = Instant::now();
        loop {
            self.limit_slack();
            let is_full = self.make_room(governor.wanted_bytes.swap(0, Relaxed));
            governor.is_full.store(is_full, Relaxed);
            overflow_bytes.set(governor.overflow.as_ref().map_or(0, Overflow::used_bytes) as f64);
            if last_review.elapsed() >= IDLE_INTERVAL {
                last_review = Instant::now();
                was_busy = governor.is_busy.swap(false, Relaxed);
                self.review();
            }
            // Far from the limit there is time to spare, and the threads that allocate wake this one as they near it.
            let is_near_limit = governor.usage.bytes() > governor.marks.reclaim / 2;
            let is_busy = is_full || is_near_limit && (was_busy || governor.is_busy.load(Relaxed));
            thread::sleep(MIN_INTERVAL);
            thread::park_timeout(if is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL });
        }
    }

    fn limit_slack(&mut self) {
        let Governor { marks, usage, .. } = self.governor;
        let Some((full_bytes, cache)) = &self.cache else { return };
        let usage_bytes = usage.bytes();
        let room = Room {
            limit_bytes: marks.limit,
            slack_bytes: usage_bytes.saturating_sub(usage.live_bytes()),
            free_bytes: marks.relaxed.saturating_sub(usage_bytes),
            unfilled_bytes: full_bytes.saturating_sub(cache.used_bytes()),
        };
        // What is evicted must leave the process, or more would be evicted for the same excess.
        slack::set_thrifty(room.calls_for_thrift() || usage_bytes > marks.reclaim, usage.page_bytes);
        if slack::is_thrifty() && self.thrifty_at.is_none_or(|at| at.elapsed() >= THRIFTY_PURGE_INTERVAL) {
            self.thrifty_at = Some(Instant::now());
            allow_huge_pages(false);
            self.governor.purge_requests.fetch_add(1, Relaxed);
            self.usage_after_purge();
        }
    }

    /// Takes as many steps as the usage calls for. Returns whether the node is too full for new work.
    fn make_room(&mut self, wanted_bytes: u64) -> bool {
        let marks = self.governor.marks;
        let (reclaiming_since, failing_since) = (self.reclaiming_since.take(), self.failing_since.take());
        if self.governor.usage.bytes() + wanted_bytes <= marks.reclaim {
            return false;
        }
        self.governor.purge_requests.fetch_add(1, Relaxed);
        let mut usage_bytes = self.usage_after_purge() + wanted_bytes;
        let Some((full_bytes, cache)) = &self.cache else { return false };
        let floor_bytes = full_bytes / CACHE_FLOOR_FRACTION;
        let mut cache_bytes = cache.used_bytes();
        let since = *self.reclaiming_since.insert(reclaiming_since.unwrap_or_else(Instant::now));
        let is_only_slack = self.governor.usage.live_bytes() + wanted_bytes <= marks.relaxed;
        let may_wait = is_only_slack && usage_bytes <= marks.fail && since.elapsed() <= PURGE_GRACE;
        if usage_bytes > marks.relaxed && cache_bytes > floor_bytes && !may_wait {
            cache_bytes = cache_bytes.saturating_sub(usage_bytes - marks.relaxed).max(floor_bytes);
            allow_huge_pages(false);
            cache.set_capacity(cache_bytes);
            usage_bytes = self.usage_after_purge() + wanted_bytes;
        }
        let is_cache_spent = cache_bytes <= floor_bytes;
        if is_cache_spent && usage_bytes > marks.fail {
            // What the cache has just let go of may still be with the threads that allocated it.
            let may_pass = usage_bytes - wanted_bytes <= marks.stall
                && self.governor.usage.live_bytes() + wanted_bytes <= marks.reclaim;
            let since = *self.failing_since.insert(failing_since.unwrap_or_else(Instant::now));
            if !may_pass || since.elapsed() > PURGE_GRACE {
                self.fail_largest_query();
            }
        }
        is_cache_spent && usage_bytes > marks.reclaim
    }

    fn usage_after_purge(&self) -> u64 {
        counter!("silt_memory_purges_total").increment(1);
        (self.governor.purge)();
        self.governor.usage.bytes()
    }

    fn fail_largest_query(&mut self) {
        let is_still_freeing =
            |(victim, failed): &(MemoryAccount, Instant)| victim.bytes() > MIB && failed.elapsed() < VICTIM_GRACE;
        if self.victim.as_ref().is_some_and(is_still_freeing) {
            return;
        }
        // Failing a query that holds next to nothing would not help.
        let Some(victim) = MemoryAccount::largest().filter(|account| account.bytes() > MIB) else { return };
        tracing::warn!(query_mib = victim.bytes() / MIB, "failing the largest query, because memory is full");
        victim.fail(self.governor.failure_of(victim.bytes()));
        victim.announce_failure();
        self.victim = Some((victim, Instant::now()));
    }

    /// Lets a cache that was shrunk grow into half of the room that there is, and reports the metrics.
    fn review(&self) {
        gauge!("silt_memory_allocated_bytes").set(allocated_bytes() as f64);
        let Some((full_bytes, cache)) = &self.cache else { return };
        if cache.capacity_bytes() < *full_bytes {
            let room_bytes = self.governor.marks.relaxed.saturating_sub(self.usage_after_purge());
            cache.set_capacity((cache.capacity_bytes() + room_bytes / 2).min(*full_bytes));
        }
        let is_short =
            cache.capacity_bytes() < *full_bytes || self.thrifty_at.is_some_and(|at| at.elapsed() < IDLE_INTERVAL);
        allow_huge_pages(!is_short && self.governor.marks.limit >= MIN_LIMIT_FOR_HUGE_PAGES);
        gauge!("silt_cache_capacity_bytes").set(cache.capacity_bytes() as f64);
    }
}
