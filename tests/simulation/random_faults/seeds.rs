//! Running many seeds, each in a process of its own, and noticing all that goes wrong in one.
//!
//! Seeds cannot share a process. Tokio numbers the tasks of all runtimes from one counter, and the order in which a
//! killed node's tasks are dropped depends on their numbers.
//!
//! Tokio also swallows a task's panic, and a delta node that finds a tablet inconsistent only logs an error and
//! rebuilds it. Here either ends the process.

#![expect(clippy::disallowed_methods, reason = "the threads are outside the simulation")]

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Debug, Write};
use std::ops::Range;
use std::process::{Command, exit};
use std::time::Duration;

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

/// Of real time. A task that spins keeps simulated time from passing.
const LONGEST_SEED: Duration = Duration::from_secs(300);
/// A replica that lags may find that an index has been collected, and a disk may fail.
const EXCUSES: [&str; 2] = ["is not in the object store", "the simulated disk failed"];
const DISK_ALARMS: [&str; 2] =
    ["this node's disk is full, broken or hung", "has no room on its disk for the key indexes of a table that is gone"];
const MOST_FAILURES: usize = 10;

/// The nodes whose disks the seed is making fail. Only they may raise the [`DISK_ALARMS`].
pub static FAILING_DISKS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Which clients a seed has, beside those that every seed has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientMix {
    Plain,
    WithSql,
    WithLoads,
    /// It has the SQL clients too.
    WithRollups,
    WithHistory,
    /// Its bulk loads also append.
    WithAppends,
    /// It has the SQL clients too.
    WithSummaries,
    /// It has the SQL clients too.
    WithVersions,
}

impl ClientMix {
    const OPTIONAL: [Self; 7] = [
        Self::WithSql,
        Self::WithLoads,
        Self::WithRollups,
        Self::WithHistory,
        Self::WithAppends,
        Self::WithSummaries,
        Self::WithVersions,
    ];

    /// The environment variable that chooses it, when it is set to 1.
    pub fn variable(self) -> Option<&'static str> {
        match self {
            Self::Plain => None,
            Self::WithSql => Some("SILT_SQL"),
            Self::WithLoads => Some("SILT_LOADS"),
            Self::WithRollups => Some("SILT_ROLLUPS"),
            Self::WithHistory => Some("SILT_HISTORY"),
            Self::WithAppends => Some("SILT_APPENDS"),
            Self::WithSummaries => Some("SILT_SUMMARIES"),
            Self::WithVersions => Some("SILT_VERSIONS"),
        }
    }

    pub fn of_environment() -> Self {
        let is_chosen = |mix: &Self| mix.variable().is_some_and(|name| std::env::var(name).is_ok_and(|it| it == "1"));
        Self::OPTIONAL.into_iter().find(is_chosen).unwrap_or(Self::Plain)
    }
}

/// What each seed printed: on its standard output if it passed, or else on its standard error.
pub fn run_all(seeds: Range<u64>, mix: ClientMix) -> BTreeMap<u64, Result<String, String>> {
    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let failures = Mutex::new(0);
    let next = || seeds.lock().next().filter(|_| *failures.lock() < MOST_FAILURES);
    let work = || {
        while let Some(seed) = next() {
            let outcome = run(seed, mix).inspect_err(|_| *failures.lock() += 1);
            outcomes.lock().insert(seed, outcome);
        }
    };
    let threads = std::thread::available_parallelism().unwrap().get().min(16);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    outcomes.into_inner()
}

fn run(seed: u64, mix: ClientMix) -> Result<String, String> {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "random_faults::one_seed", "--ignored", "--nocapture"]).env("SILT_SEED", seed.to_string());
    for other in ClientMix::OPTIONAL {
        command.envs(other.variable().map(|name| (name, if other == mix { "1" } else { "0" })));
    }
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// Runs a seed on a thread whose stack is as large as a query thread's.
pub fn on_a_large_stack<T: Send + 'static>(seed: impl FnOnce() -> T + Send + 'static) -> T {
    #[expect(clippy::disallowed_types, reason = "it is the simulation's only thread")]
    let thread = std::thread::Builder::new().stack_size(128 << 20);
    thread.spawn(seed).unwrap().join().unwrap()
}

/// Call it first of all, in a seed's process. The stopwatch is for log lines.
pub fn exit_on_trouble(stopwatch: impl Fn() -> Duration + Send + Sync + 'static) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        exit(1)
    }));
    std::thread::spawn(|| {
        std::thread::sleep(LONGEST_SEED);
        panic!("a task spins");
    });
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    let lines = tracing_subscriber::fmt::layer().with_timer(Stamp(stopwatch)).with_filter(filter);
    let errors = Errors.with_filter(Targets::new().with_target("silt", Level::ERROR));
    tracing_subscriber::registry().with(lines).with(errors).init();
}

/// When, and on which node.
struct Stamp<F>(F);

impl<F: Fn() -> Duration> FormatTime for Stamp<F> {
    fn format_time(&self, out: &mut Writer<'_>) -> std::fmt::Result {
        let runtime = tokio::runtime::Handle::try_current().ok();
        write!(out, "{:.3?} {}", self.0(), runtime.as_ref().and_then(|runtime| runtime.name()).unwrap_or_default())
    }
}

struct Errors;

impl<S: Subscriber> Layer<S> for Errors {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut line = String::new();
        event.record(&mut |_: &Field, value: &dyn Debug| write!(line, "{value:?}; ").unwrap());
        let has_failing_disk = tokio::runtime::Handle::try_current()
            .is_ok_and(|runtime| runtime.name().is_some_and(|node| FAILING_DISKS.lock().contains(node)));
        let is_true_alarm = has_failing_disk && DISK_ALARMS.iter().any(|alarm| line.contains(alarm));
        assert!(is_true_alarm || EXCUSES.iter().any(|excuse| line.contains(excuse)), "a node logged an error: {line}");
    }
}
