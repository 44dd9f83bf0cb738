//! One request, seen through to an answer or a deadline.
//!
//! ```text
//! get a permit ────▶ attempt ──slow──▶ and a second, the hedge: the first answer wins
//!        ▲              │ failed
//!        └── back off ◀─┘
//! ```
//!
//! So every request must be idempotent, even while an earlier attempt is still on its way.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use metrics::{counter, histogram};
use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_host::Random;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::StoreSettings;
use crate::concurrency::ConcurrencyLimit;
use crate::diagnosis::{RecentFailures, StoreProblem, is_bare_404, is_bare_503, is_throttling};
use crate::hedging::{Hedging, LatencyClass};
use crate::pacing::Pacer;
use crate::window::TransferWindow;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// A throttled store serves whoever asks most often. So background work that it has refused pauses this many times as long as
/// a query would, up to the second of these.
const BACKGROUND_BACKOFF_FACTOR: u32 = 16;
const LONGEST_BACKGROUND_BACKOFF: Duration = Duration::from_secs(2);
const SOONEST_OVERDUE: Duration = Duration::from_millis(500);
const MOST_HEDGES: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Query,
    Background,
    /// Background work that also waits for the [`Pacer`].
    Paced,
}

#[derive(Clone, Copy)]
pub(crate) struct StoreRequest {
    /// Its label in metrics.
    pub kind: &'static str,
    pub size_bytes: u64,
    pub hedged: bool,
    pub priority: Priority,
    /// Whether it first waits for room in a [`TransferWindow`].
    pub is_windowed: bool,
    /// Whether its deadline counts from the last answer to any request. It is never hedged, since that only takes from the link.
    pub is_patient: bool,
}

/// Why an attempt failed, by what to do next.
pub(crate) enum AttemptFailure {
    Throttled(String),
    Transient(String),
    /// It is either of those two, so it shrinks the limits and also counts towards an outage.
    Unavailable(String),
    /// The key, the bucket or the region is wrong.
    Refused(String),
    Permanent(Error),
}

impl From<object_store::Error> for AttemptFailure {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::*;
        // The library keeps HTTP statuses private, so they are read from its message.
        let message = error.to_string();
        let explanation = match StoreProblem::of(&error) {
            StoreProblem::Refused(why) => return Self::Refused(why),
            problem => problem.to_string(),
        };
        match error {
            NotFound { .. } if is_bare_404(&message) => {
                Self::Transient("something other than S3 answers 404; check AWS_ENDPOINT_URL".into())
            }
            NotFound { .. } => Self::Permanent(Error::corrupt(message)),
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Refused(explanation),
            InvalidPath { .. } | NotImplemented { .. } => Self::Permanent(Error::internal(message)),
            _ if is_throttling(&message) => Self::Throttled(explanation),
            _ if is_bare_503(&message) => Self::Unavailable(explanation),
            _ => Self::Transient(explanation),
        }
    }
}

/// What all of a process's requests share.
pub(crate) struct RequestSender {
    pub settings: StoreSettings,
    pub failures: RecentFailures,
    all: ConcurrencyLimit,
    /// Background work passes through this first, so it can never fill `all`, nor queue far ahead of a query.
    background: ConcurrencyLimit,
    pub pacer: Pacer,
    downloads: TransferWindow,
    uploads: TransferWindow,
    hedging: Mutex<Hedging>,
    answers: AtomicU64,
    random: Random,
}

impl RequestSender {
    pub fn new(settings: StoreSettings, random: Random) -> Self {
        Self {
            failures: RecentFailures::default(),
            all: ConcurrencyLimit::new(settings.max_requests),
            background: ConcurrencyLimit::new(settings.max_background_requests),
            pacer: Pacer::new(),
            downloads: TransferWindow::new(),
            uploads: TransferWindow::new(),
            hedging: Mutex::new(Hedging::new(settings.max_hedge_percent)),
            answers: AtomicU64::new(0),
            settings,
            random,
        }
    }

    pub async fn send<T, F>(&self, mut request: StoreRequest, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, AttemptFailure>>,
    {
        // The wait for a first turn is our own doing, so it does not count towards the deadline.
        self.pace(request).await;
        let window = if request.kind == "get" { &self.downloads } else { &self.uploads };
        let _transfer = if request.is_windowed && request.size_bytes > 0 {
            Some(window.enter(request.size_bytes).await)
        } else {
            None
        };
        request.hedged &= !request.is_patient && !window.is_congested();
        let mut last_failure = String::from("no reply");
        let keep_trying = async {
            let mut backoff = FIRST_BACKOFF;
            loop {
                let mut pause = backoff;
                last_failure = match self.send_hedged(request, &attempt).await {
                    Ok(answer) => return Ok(answer),
                    Err(AttemptFailure::Permanent(error)) => return Err(error),
                    Err(AttemptFailure::Refused(why)) => {
                        // To a client this is an outage, which ends when the operator mends the key or the clock.
                        return Err(Error::retry(format!("the object store refused the request: {why}")));
                    }
                    Err(AttemptFailure::Throttled(why)) if self.insists_on(request) => {
                        pause = FIRST_BACKOFF;
                        why
                    }
                    Err(AttemptFailure::Throttled(why)) if request.priority != Priority::Query => {
                        pause = LONGEST_BACKGROUND_BACKOFF.min(backoff * BACKGROUND_BACKOFF_FACTOR);
                        why
                    }
                    Err(
                        AttemptFailure::Throttled(why)
                        | AttemptFailure::Transient(why)
                        | AttemptFailure::Unavailable(why),
                    ) => why,
                };
                counter!("silt_store_retries_total", "kind" => request.kind).increment(1);
                sleep(self.random.jitter(pause)).await;
                self.pace(request).await;
                backoff = LONGEST_BACKOFF.min(backoff * 2);
            }
        };
        let outcome = self.within_deadline(request, keep_trying).await;
        outcome.unwrap_or_else(|_| {
            counter!("silt_store_timeouts_total", "kind" => request.kind).increment(1);
            Err(Error::retry(format!("the object store is away: {last_failure}")))
        })
    }

    async fn within_deadline<T>(&self, request: StoreRequest, work: impl Future<Output = T>) -> Result<T, Elapsed> {
        let mut work = std::pin::pin!(work);
        loop {
            let answers = self.answers.load(Relaxed);
            match timeout(self.time_allowed(self.settings.request_timeout, request), &mut work).await {
                Err(_) if request.is_patient && self.answers.load(Relaxed) > answers => {}
                outcome => return outcome,
            }
        }
    }

    fn insists_on(&self, request: StoreRequest) -> bool {
        // A loader reads footers and bitmaps as background work, after it has waited for its turn.
        request.priority != Priority::Query && self.pacer.is_insisting()
    }

    async fn pace(&self, request: StoreRequest) {
        if request.priority == Priority::Paced {
            self.pacer.wait_for_turn().await;
        }
    }

    /// An attempt, and its hedges if it needs them. They share one permit.
    async fn send_hedged<T, F>(&self, request: StoreRequest, attempt: &impl Fn() -> F) -> Result<T, AttemptFailure>
    where
        F: Future<Output = Result<T, AttemptFailure>>,
    {
        let _background_permit =
            if request.priority != Priority::Query { Some(self.background.acquire().await) } else { None };
        // That limit is at its lowest, and the node's own queries fill its queue.
        let _permit = if self.insists_on(request) { None } else { Some(self.all.acquire().await) };
        let class = LatencyClass::of(request.kind, request.size_bytes);
        let started = Instant::now();

        let mut attempts = FuturesUnordered::from_iter([self.attempt(request, attempt)]);
        let mut hedges = 0;
        let answer = loop {
            let outcome = tokio::select! {
                biased;
                outcome = attempts.next() => outcome,
                () = self.wait_to_hedge(request, class, hedges) => None,
            };
            match outcome {
                Some(Err(
                    AttemptFailure::Throttled(_) | AttemptFailure::Transient(_) | AttemptFailure::Unavailable(_),
                )) if !attempts.is_empty() => {}
                Some(outcome) => break outcome?,
                None => {
                    counter!("silt_store_hedges_total", "kind" => request.kind).increment(1);
                    attempts.push(self.attempt(request, attempt));
                    hedges += 1;
                }
            }
        };

        self.hedging.lock().record(class, started.elapsed());
        self.answers.fetch_add(1, Relaxed);
        self.all.succeeded();
        self.background.succeeded();
        histogram!("silt_store_request_seconds", "kind" => request.kind).record(started.elapsed());
        Ok(answer)
    }

    /// Returns when the request should be hedged. A slow request gets its first hedge if there is credit for one, and a
    /// busy or throttled process has none. But a query waits for its slowest read, so a request that is long overdue is
    /// hedged without credit, and once more if that did not help.
    async fn wait_to_hedge(&self, request: StoreRequest, class: LatencyClass, hedges: u32) {
        if !request.hedged || hedges == MOST_HEDGES {
            return std::future::pending().await;
        }
        let slow_after = self.hedging.lock().slow_after(class);
        let afforded = async {
            sleep(slow_after).await;
            while hedges > 0 || !self.hedging.lock().spend() {
                sleep(slow_after).await;
            }
        };
        timeout(SOONEST_OVERDUE.max(slow_after * 3), afforded).await.ok();
    }

    async fn attempt<T, F>(&self, request: StoreRequest, attempt: &impl Fn() -> F) -> Result<T, AttemptFailure>
    where
        F: Future<Output = Result<T, AttemptFailure>>,
    {
        counter!("silt_store_requests_total", "kind" => request.kind).increment(1);
        // It may have to share a slow link with all else in the window.
        let shared_bytes = if request.is_patient { TransferWindow::MIN_BYTES } else { 0 };
        let with_others = StoreRequest { size_bytes: request.size_bytes + shared_bytes, ..request };
        let allowed = self.time_allowed(self.settings.attempt_timeout, with_others);
        let outcome = timeout(allowed, Box::pin(attempt())).await;
        let outcome =
            outcome.unwrap_or_else(|_| Err(AttemptFailure::Transient(format!("no reply within {allowed:?}"))));
        match &outcome {
            Err(AttemptFailure::Transient(why) | AttemptFailure::Unavailable(why)) => {
                self.failures.record(StoreProblem::Away(why.clone()))
            }
            Err(AttemptFailure::Refused(why)) => self.failures.record(StoreProblem::Refused(why.clone())),
            Ok(_) | Err(AttemptFailure::Throttled(_) | AttemptFailure::Permanent(_)) => self.failures.clear(),
        }
        if let Err(AttemptFailure::Throttled(_) | AttemptFailure::Unavailable(_)) = outcome {
            counter!("silt_store_throttled_total").increment(1);
            // Background work gives way whoever was refused. Queries give way only to their own refusals.
            if request.priority == Priority::Query {
                self.all.throttled();
            }
            self.pacer.throttled();
            if !self.pacer.is_insisting() {
                self.background.throttled();
            }
            self.hedging.lock().throttled();
        }
        outcome
    }

    fn time_allowed(&self, base: Duration, request: StoreRequest) -> Duration {
        base + Duration::from_millis(request.size_bytes * 1000 / self.settings.min_bytes_per_second.max(1))
    }
}
