//! What one query has really allocated on this node, and the means to stop it.
//!
//! A thread charges the account of the future that it is polling. A large block is credited to that same account when it
//! is freed, whoever frees it, so that count is exact. Small blocks are only sampled, and are credited to whoever frees
//! them. They help to choose the largest query, and count against a query's own limit only while it is [planned](super::stoppable).

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use pin_project_lite::pin_project;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use tokio::sync::SetOnce;

thread_local! {
    /// Null, or an account that a caller further up this thread's stack holds. It has no destructor, so the allocator may
    /// read it at any time.
    static CURRENT: Cell<*const MemoryAccount> = const { Cell::new(std::ptr::null()) };
}

static ACCOUNTS: Mutex<Vec<Weak<Account>>> = Mutex::new(Vec::new());

/// Clones share one account.
#[derive(Clone, Debug)]
pub struct MemoryAccount(pub(super) Arc<Account>);

#[derive(Debug)]
pub(super) struct Account {
    limit_bytes: u64,
    pub large_bytes: AtomicI64,
    pub small_bytes: AtomicI64,
    peak_bytes: AtomicU64,
    /// What its scans have read, and nobody has yet taken note of.
    read_bytes: AtomicU64,
    /// The allocator may set this. It may not wake anyone, because its caller could be holding any lock.
    failure: OnceLock<Failure>,
    announced: SetOnce<()>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Failure {
    /// The query needed this many bytes, which is more than it may have.
    OverItsLimit(u64),
    /// The node ran out of memory, and this query held a good part of it.
    Largest(u64),
    /// The node ran out of memory, but not because of any one query.
    Crowded,
}

impl MemoryAccount {
    /// Opens an account that fails once its large blocks add up to more than `limit_bytes`.
    pub fn new(limit_bytes: u64) -> Self {
        let account = Arc::new(Account {
            limit_bytes,
            large_bytes: 0.into(),
            small_bytes: 0.into(),
            peak_bytes: 0.into(),
            read_bytes: 0.into(),
            failure: OnceLock::new(),
            announced: SetOnce::new(),
        });
        let mut accounts = ACCOUNTS.lock();
        // Closed accounts are swept out only when the list would otherwise grow.
        if accounts.len() == accounts.capacity() {
            accounts.retain(|account| account.strong_count() > 0);
        }
        accounts.push(Arc::downgrade(&account));
        Self(account)
    }

    /// The account that this thread is charging.
    pub fn current() -> Option<Self> {
        Self::with_current(Self::clone)
    }

    #[inline]
    pub(super) fn with_current<T>(read: impl FnOnce(&Self) -> T) -> Option<T> {
        // SAFETY: `charge` borrows the account for as long as the pointer is set.
        unsafe { CURRENT.get().as_ref() }.map(read)
    }

    /// The account that holds the most, among those that have not failed.
    pub(super) fn largest() -> Option<Self> {
        let accounts = ACCOUNTS.lock();
        let open = accounts.iter().filter_map(Weak::upgrade).map(Self).filter(|account| !account.has_failed());
        open.max_by_key(Self::bytes)
    }

    pub fn bytes(&self) -> u64 {
        (self.0.large_bytes.load(Relaxed) + self.0.small_bytes.load(Relaxed).max(0)) as u64
    }

    /// The most that it has held.
    pub fn peak_bytes(&self) -> u64 {
        self.0.peak_bytes.load(Relaxed)
    }

    pub(super) fn note_growth(&self) {
        self.0.peak_bytes.fetch_max(self.bytes(), Relaxed);
    }

    /// Tells the present account, if there is one, of rows that it has read. Most are a cache's, and so no part of what it holds.
    pub fn note_read(bytes: u64) {
        Self::with_current(|account| account.0.read_bytes.fetch_add(bytes, Relaxed));
    }

    /// What it has read since this was last called.
    pub fn take_read_bytes(&self) -> u64 {
        self.0.read_bytes.swap(0, Relaxed)
    }

    /// Charges what `work` allocates on this thread.
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        /// Restores the outer account after a panic too.
        struct Restore(*const MemoryAccount);

        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }

        let outcome = {
            let _restore = Restore(CURRENT.replace(self));
            work()
        };
        self.announce_failure();
        outcome
    }

    /// Runs `work` on this account. If the account fails first, `work` is dropped and the result is the failure.
    pub async fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let work = pin!(Charged { account: Some(self.clone()), future: work });
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = self.failed() => Err(error),
        }
    }

    /// Waits until the account fails, and returns the error that its query should end with.
    pub async fn failed(&self) -> Error {
        self.0.announced.wait().await;
        self.check().expect_err("a failure is set before it is announced")
    }

    pub fn check(&self) -> Result<()> {
        let out_of_memory = |message: String| Err(Error::invalid(SqlState::OUT_OF_MEMORY, message));
        match self.0.failure.get() {
            None => Ok(()),
            Some(Failure::OverItsLimit(bytes)) => out_of_memory(format!(
                "out of memory: the query needs at least {} MiB on one node, and may allocate {} MiB",
                bytes >> 20,
                self.0.limit_bytes >> 20
            )),
            Some(Failure::Largest(bytes)) => out_of_memory(format!(
                "out of memory: a node is full, and this query was its largest with {} MiB",
                bytes >> 20
            )),
            Some(Failure::Crowded) => Err(Error::over_budget("a node has more work than fits in its memory")),
        }
    }

    /// Fails the present account, if there is one, unless it has room for this much more. Call it before building something
    /// that cannot be stopped half way.
    pub fn check_room(bytes: u64) -> Result<()> {
        let checked = Self::with_current(|account| {
            account.fail_unless_it_fits(bytes);
            account.check()
        });
        checked.unwrap_or(Ok(()))
    }

    pub(super) fn has_failed(&self) -> bool {
        self.0.failure.get().is_some()
    }

    /// Fails the account if a block of this size would take it past its limit.
    pub(super) fn fail_unless_it_fits(&self, block_bytes: u64) {
        let bytes = self.0.large_bytes.load(Relaxed) as u64 + block_bytes;
        if bytes > self.0.limit_bytes {
            self.fail(Failure::OverItsLimit(bytes));
        }
    }

    /// The first failure stays. Nobody hears of it until [`Self::announce_failure`].
    pub(super) fn fail(&self, failure: Failure) {
        self.0.failure.get_or_init(|| failure);
    }

    pub(super) fn announce_failure(&self) {
        if self.has_failed() && self.0.announced.set(()).is_ok() {
            metrics::counter!("silt_memory_queries_failed_total").increment(1);
        }
    }
}

/// Makes a future that is about to be spawned charge the present account, if there is one.
///
/// Once the account has failed, the future is never polled again. So something that [runs](MemoryAccount::run) on the same
/// account must own the task, and abort it when it is dropped.
pub fn inherit<F: Future>(future: F) -> Charged<F> {
    Charged { account: MemoryAccount::current(), future }
}

pin_project! {
    /// A future whose allocations are charged to an account.
    pub struct Charged<F> {
        account: Option<MemoryAccount>,
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Charged<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        match this.account {
            None => this.future.poll(context),
            Some(account) if account.has_failed() => Poll::Pending,
            Some(account) => account.charge(|| this.future.poll(context)),
        }
    }
}
