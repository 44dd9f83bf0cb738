//! Says what a statement is waiting for, once it has made no progress for a minute.
//!
//! Code that may wait for long wraps that wait in [`waiting_for`]. The waits under way form a tree, whose root is the
//! [`StallWatch`] of a session. A stalled statement logs the path to each leaf:
//!
//! ```text
//! a lock on table stock > log.hold from 10.0.0.2:7000; file 7.0 of table orders > object 3f/files/7.0.parquet
//! ```
//!
//! - The present wait is task-local, so a task that works for a statement must be spawned through [`inherit`].
//! - A wait is in the tree for as long as its future exists. The tree is read from outside, without the help of
//!   the tasks that wait, so it also describes one that has lost its wake-up.
//! - Only [`note_progress`] counts as progress. A request that times out and is sent again does not.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::futures::TaskLocalFuture;
use tokio::time::{Instant, timeout};

const STALLED_AFTER: Duration = Duration::from_secs(60);
/// How often a running statement is checked for progress.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A scan may have thousands of reads under way.
const MOST_PATHS_LOGGED: usize = 16;

tokio::task_local! {
    static CURRENT: Option<Arc<Wait>>;
}

/// A future whose waits are recorded in the tree.
pub type Traced<F> = TaskLocalFuture<Option<Arc<Wait>>, F>;

/// One node of the tree.
#[derive(Debug, Default)]
pub struct Wait {
    /// Empty for a node that only groups others.
    what: String,
    /// When it began, if it is a wait for the object store.
    cold_since: Option<Instant>,
    /// Counts the progress of the watch under which this wait began.
    progress: Arc<StepCount>,
    children: Mutex<Vec<Weak<Wait>>>,
}

#[derive(Debug, Default)]
struct StepCount {
    count: AtomicU64,
    /// The progress of a part is also that of the whole.
    whole: Option<Arc<StepCount>>,
}

impl StepCount {
    fn note(&self) {
        self.count.fetch_add(1, Ordering::Relaxed);
        self.whole.iter().for_each(|whole| whole.note());
    }
}

fn current() -> Option<Arc<Wait>> {
    CURRENT.try_with(Option::clone).ok().flatten()
}

/// Names what `future` waits for. Outside any statement or shared load, `what` is not called.
pub fn waiting_for<F: Future>(what: impl FnOnce() -> String, future: F) -> Traced<F> {
    CURRENT.scope(current().map(|parent| parent.child(what(), None)), future)
}

/// The same for a read of the object store, or for the room to make one. Admission control [asks](StallWatch::cold_for) about those.
pub fn waiting_for_store<F: Future>(what: impl FnOnce() -> String, future: F) -> Traced<F> {
    CURRENT.scope(current().map(|parent| parent.child(what(), Some(Instant::now()))), future)
}

/// Makes a future that is about to be spawned a part of the present statement.
pub fn inherit<F: Future>(future: F) -> Traced<F> {
    CURRENT.scope(current(), future)
}

/// Notes that the present statement has read, written or sent some rows.
pub fn note_progress() {
    CURRENT.try_with(|wait| wait.as_ref().map(|wait| wait.progress.note())).ok();
}

impl Wait {
    /// The root for a load that several statements may share.
    pub(crate) fn of_shared_load() -> Arc<Self> {
        Arc::new(Self { progress: current().map(|wait| wait.progress.clone()).unwrap_or_default(), ..Self::default() })
    }

    /// Runs `future` with its waits below this one.
    pub(crate) fn enclose<F: Future>(self: Arc<Self>, future: F) -> Traced<F> {
        CURRENT.scope(Some(self), future)
    }

    /// Shows this wait as one of the present statement's too, until the result is dropped.
    pub(crate) fn join(self: &Arc<Self>) -> Option<Arc<Self>> {
        let link = current()?.child(String::new(), None);
        link.adopt(self);
        Some(link)
    }

    fn child(&self, what: String, cold_since: Option<Instant>) -> Arc<Self> {
        let child = Arc::new(Self { what, cold_since, progress: self.progress.clone(), children: Mutex::default() });
        self.adopt(&child);
        child
    }

    fn adopt(&self, child: &Arc<Self>) {
        let mut children = self.children.lock();
        // Waits that have ended are swept out only when the list would otherwise grow.
        if children.len() == children.capacity() {
            children.retain(|child| child.strong_count() > 0);
        }
        children.push(Arc::downgrade(child));
    }

    fn oldest_cold_wait(&self, visited: &mut BTreeSet<*const Self>) -> Option<Instant> {
        if self.cold_since.is_some() || !visited.insert(self) {
            return self.cold_since;
        }
        let children = Vec::from_iter(self.children.lock().iter().filter_map(Weak::upgrade));
        children.iter().filter_map(|child| child.oldest_cold_wait(visited)).min()
    }

    /// Adds the path to each named leaf. Loads can share a predecessor, so each node is visited only once.
    fn collect_paths(&self, above: &str, visited: &mut BTreeSet<*const Self>, paths: &mut BTreeSet<String>) -> bool {
        if !visited.insert(self) {
            return false;
        }
        let separator = if above.is_empty() || self.what.is_empty() { "" } else { " > " };
        let path = format!("{above}{separator}{}", self.what);
        let children = Vec::from_iter(self.children.lock().iter().filter_map(Weak::upgrade));
        let mut has_named_child = false;
        for child in children {
            has_named_child |= child.collect_paths(&path, visited, paths);
        }
        let is_named = !self.what.is_empty();
        if is_named && !has_named_child {
            paths.insert(path);
        }
        is_named || has_named_child
    }
}

/// Watches the statements of one session. They share it because a cursor's query outlives the statement that began it.
#[derive(Clone, Debug, Default)]
pub struct StallWatch(Arc<Wait>);

impl StallWatch {
    /// A watch on one part of the present statement. Outside any statement, it stands alone.
    pub fn of_part() -> Self {
        let Some(whole) = current() else { return Self::default() };
        let progress = Arc::new(StepCount { count: 0.into(), whole: Some(whole.progress.clone()) });
        let part = Arc::new(Wait { progress, ..Wait::default() });
        whole.adopt(&part);
        Self(part)
    }

    /// Runs `future` with its waits and its progress under this watch.
    pub fn enclose<F: Future>(&self, future: F) -> Traced<F> {
        self.0.clone().enclose(future)
    }

    /// The same for the tasks that `work` spawns.
    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(Some(self.0.clone()), work)
    }

    /// How long the oldest of its present waits for the object store has lasted.
    pub fn cold_for(&self) -> Duration {
        self.0.oldest_cold_wait(&mut BTreeSet::new()).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// How often progress has been noted under this watch.
    pub fn progress(&self) -> u64 {
        self.0.progress.count.load(Ordering::Relaxed)
    }

    /// Runs a statement, and logs a warning for each minute in which it makes no progress.
    pub async fn run<F: Future + Unpin>(&self, connection: i32, statement: F) -> F::Output {
        // The set polls the statement only when it has been woken, so the timer below cannot hide a lost wake-up.
        let mut statement = FuturesUnordered::from_iter([self.enclose(statement)]);
        let mut seen = self.progress();
        let mut stalled = Duration::ZERO;
        loop {
            if let Ok(Some(outcome)) = timeout(CHECK_INTERVAL, statement.next()).await {
                return outcome;
            }
            let latest = self.progress();
            stalled = if latest == seen { stalled + CHECK_INTERVAL } else { Duration::ZERO };
            seen = latest;
            let seconds = stalled.as_secs();
            if seconds > 0 && seconds.is_multiple_of(STALLED_AFTER.as_secs()) {
                tracing::warn!(connection, seconds, waits_for = self.waits(), "a statement is making no progress");
            }
        }
    }

    /// What the session's statements are waiting for now.
    pub fn waits(&self) -> String {
        self.named_waits().unwrap_or_else(|| "nothing outside this node, so it may be computing".to_owned())
    }

    /// The same, or `None` if no wait has a name.
    pub fn named_waits(&self) -> Option<String> {
        let mut paths = BTreeSet::new();
        self.0.collect_paths("", &mut BTreeSet::new(), &mut paths);
        let listed = Vec::from_iter(paths.iter().take(MOST_PATHS_LOGGED).map(String::as_str)).join("; ");
        match paths.len() {
            0 => None,
            count if count <= MOST_PATHS_LOGGED => Some(listed),
            count => Some(format!("{listed}; and {} more", count - MOST_PATHS_LOGGED)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::{Debug, Write};
    use std::future::pending;
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::time::sleep;
    use tracing::field::Field;
    use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

    use super::*;
    use crate::Flight;

    #[derive(Clone, Default)]
    struct Lines(Arc<Mutex<Vec<String>>>);

    impl<S: tracing::Subscriber> Layer<S> for Lines {
        fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
            let mut line = String::new();
            event.record(&mut |field: &Field, value: &dyn Debug| write!(line, "{field}={value:?} ").unwrap());
            self.0.lock().push(line);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_minute_without_progress_logs_the_waits_of_every_task_and_shared_load() {
        let lines = Lines::default();
        let _logging = tracing::subscriber::set_default(tracing_subscriber::registry().with(lines.clone()));
        // Somebody else has started this load.
        let load = Flight::<()>::new(async { waiting_for(|| "object o".into(), pending()).await });
        assert!(load.clone().wait().now_or_never().is_none());

        let statement = async {
            for _ in 0..4 {
                waiting_for(|| "a wait that ends".into(), sleep(Duration::from_secs(50))).await;
                note_progress();
            }
            assert!(lines.0.lock().is_empty());
            tokio::spawn(inherit(async { waiting_for(|| "part p".into(), load.wait()).await }));
            // Retrying is not progress.
            for _ in 0..13 {
                waiting_for(|| "a lock".into(), sleep(Duration::from_millis(10_001))).await;
            }
        };
        StallWatch::default().run(7, pin!(statement)).await;
        let line = |seconds| {
            let waits = "a lock; part p > object o";
            format!("message=a statement is making no progress connection=7 seconds={seconds} waits_for={waits:?} ")
        };
        assert_eq!(*lines.0.lock(), [line(60), line(120)]);
    }
}
