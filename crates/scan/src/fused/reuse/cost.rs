//! Whether a summary pays, and for which files. It is pure, and no answer depends on it.
//!
//! Nobody knows whether a query will come again, so this is renting against buying. Each query credits its summary's [`SummaryLedger`]
//! with what the summary would save it, and all upkeep is paid from that credit. So a summary that is never used again has
//! cost a few times the scans before it, and no more. Times are of the processor, so a busy machine does not distort them.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use silt_host::thread_cpu_time;
use silt_part::BLOCK_ROWS;
use tokio::time::Instant;

/// Nobody waits for upkeep, so this much of it is worth spending to spare a query one unit of time.
const WORTH_OF_WAITING: f64 = 3.0;
/// What reading a summary costs whatever its size.
const READ_NS: f64 = 200_000.0;
/// Gathering one column of one dead row, which misses the processor's cache.
pub const VALUE_NS: f64 = 15.0;
/// All the merges that a group goes through, after the run that brought it.
pub const MERGED_GROUP_NS: f64 = 80.0;
/// Until they have been measured.
const GUESSED_ROW_NS: f64 = 4.0;
const GUESSED_DEATH_NS: f64 = 60.0;
/// One column of a dead row costs a query this much, since it has only a few of them in each block.
const CORRECTED_VALUE_NS: f64 = 45.0;
/// A query finds a summary about this far behind, and takes back the rows that have died since by itself.
const STALE_SECONDS: f64 = 0.5;
/// A summary's first rows are a trial, since they may cost many times the guess.
const TRIAL_ROWS: f64 = (1 << 19) as f64;
/// A summary with a group for every so many rows, or fewer, is not worth its memory.
const MIN_ROWS_PER_GROUP: f64 = 8.0;
/// A cube's answers are taken to have no more groups than this.
const ANSWER_GROUPS: usize = 256;
/// Each query leaves this fraction of what was known of the earlier ones.
const KEPT_BY_QUERY: f64 = 0.9;
/// A summary may owe the credit of this many queries, and save up that of twice as many, so that a pause does not end it.
const SLACK_QUERIES: f64 = 4.0;
/// A summary that has not paid rests for a time that doubles between these.
const MIN_REST: Duration = Duration::from_secs(10);
const MAX_REST: Duration = Duration::from_secs(1280);
/// By then repairs have cost several times what it takes to count the rows again.
const MAX_REPAIRS: u32 = 256;
/// One failure may be that of a rare filter.
const MAX_FAILED_REPAIRS: u32 = 3;
/// A rate forgets over about this many rows.
const REMEMBERED_ROWS: f64 = (1 << 24) as f64;

/// So much of something for each row, lately.
#[derive(Clone, Copy, Default)]
pub struct RowRate {
    amount: f64,
    rows: f64,
}

impl RowRate {
    pub fn observe(&mut self, amount: f64, rows: u64) {
        let kept = REMEMBERED_ROWS / (REMEMBERED_ROWS + rows as f64);
        *self = Self { amount: self.amount * kept + amount, rows: self.rows * kept + rows as f64 };
    }

    /// A few rows are mostly fixed costs, and say nothing.
    pub fn get(self) -> Option<f64> {
        (self.rows >= f64::from(BLOCK_ROWS / 8)).then(|| self.amount / self.rows)
    }
}

/// Also returns how many nanoseconds of the processor the work took.
pub async fn timed<T>(work: impl Future<Output = T>) -> (T, f64) {
    let (mut work, mut spent) = (pin!(work), Duration::ZERO);
    let outcome = poll_fn(|task| {
        let start = thread_cpu_time();
        let polled = work.as_mut().poll(task);
        spent += thread_cpu_time().saturating_sub(start);
        polled
    });
    (outcome.await, spent.as_nanos() as f64)
}

/// What a query pays for so many groups of a summary, if its scan takes `scan_ns` for a row. A group is like a wide row.
pub fn reading_ns(groups: f64, scan_ns: f64) -> f64 {
    READ_NS + groups * 2.0 * (1.0 + scan_ns)
}

/// Whether a summary may be read. Its groups are added up on one thread, so one of nearly as many as its rows is far slower than a scan.
pub fn is_worth_reading(groups: usize, rows: u64) -> bool {
    groups as f64 * MIN_ROWS_PER_GROUP <= rows as f64
}

/// What is expected of one file.
#[derive(Clone, Copy)]
pub struct FileOutlook {
    pub seconds_left: f64,
    /// The fraction of its rows that die each second.
    pub death_rate: f64,
}

/// The account of one summary on one node.
#[derive(Clone)]
pub struct SummaryLedger {
    credit_ns: f64,
    /// What the present summary has really saved, less what it has cost.
    profit_ns: f64,
    /// The credit that recent queries brought for each of their rows, and the time in which they came.
    row_gain_ns: f64,
    seconds: f64,
    queries: f64,
    last_gain_ns: f64,
    pub asked_at: Instant,
    scan_ns: f64,
    /// Adding a row of a range or taking it back, and taking a dead row back.
    pub row_ns: RowRate,
    pub death_ns: RowRate,
    /// A query's taking one back.
    pub correction_ns: f64,
    /// The groups and the rows of its last summary.
    pub size: Option<(usize, u64)>,
    /// Whether the loss of an extreme ends a summary.
    is_fragile: bool,
    /// How often the present summary has been repaired, and how often in a row that has failed.
    repairs: u32,
    failed_repairs: u32,
    rest: Duration,
    rests_until: Instant,
}

impl SummaryLedger {
    pub fn new(now: Instant, columns: usize, is_fragile: bool) -> Self {
        Self {
            credit_ns: 0.0,
            profit_ns: 0.0,
            row_gain_ns: 0.0,
            seconds: 0.0,
            queries: 0.0,
            last_gain_ns: 0.0,
            asked_at: now,
            scan_ns: 0.0,
            row_ns: RowRate::default(),
            death_ns: RowRate::default(),
            correction_ns: columns.max(1) as f64 * CORRECTED_VALUE_NS,
            size: None,
            is_fragile,
            repairs: 0,
            failed_repairs: 0,
            rest: MIN_REST,
            rests_until: now,
        }
    }

    /// Notes a query of so many rows that a summary could count. Without this summary they would cost it `otherwise_ns`.
    pub fn note_query(&mut self, now: Instant, rows: u64, scan_ns: f64, otherwise_ns: f64) {
        let rows = rows.max(1) as f64;
        // Groups grow more slowly than rows.
        let groups = self.size.map_or(0.0, |(groups, of)| groups as f64 * (rows / of.max(1) as f64).max(1.0).sqrt());
        let is_small = groups * MIN_ROWS_PER_GROUP <= rows;
        let gain_ns =
            if is_small { WORTH_OF_WAITING * (otherwise_ns - reading_ns(groups, scan_ns)).max(0.0) } else { 0.0 };
        self.scan_ns = scan_ns;
        self.row_gain_ns = KEPT_BY_QUERY * self.row_gain_ns + gain_ns / rows;
        self.seconds = KEPT_BY_QUERY * self.seconds + now.duration_since(self.asked_at).as_secs_f64();
        self.queries = KEPT_BY_QUERY * self.queries + 1.0;
        (self.last_gain_ns, self.asked_at) = (gain_ns, now);
        self.credit_ns = (self.credit_ns + gain_ns).min(rows * self.row_cost_ns() + 2.0 * SLACK_QUERIES * gain_ns);
    }

    /// Notes what it would take the last query to correct the summary. It scans instead if that is more than it would gain.
    pub fn note_correction(&mut self, correcting_ns: f64) {
        self.credit_ns -= (WORTH_OF_WAITING * correcting_ns).min(self.last_gain_ns);
    }

    pub fn note_saving(&mut self, saved_ns: f64) {
        self.profit_ns += WORTH_OF_WAITING * saved_ns;
    }

    /// Notes that a query has had to seek an extreme. Returns whether the summary should start again.
    pub fn note_repair(&mut self, is_found: bool) -> bool {
        self.repairs += 1;
        self.failed_repairs = if is_found { 0 } else { self.failed_repairs + 1 };
        self.is_fragile |= self.failed_repairs >= MAX_FAILED_REPAIRS;
        self.repairs >= MAX_REPAIRS || (self.is_fragile && !is_found)
    }

    pub fn spend(&mut self, spent_ns: f64) {
        self.credit_ns -= spent_ns;
        self.profit_ns -= spent_ns;
    }

    pub fn row_cost_ns(&self) -> f64 {
        self.row_ns.get().unwrap_or(self.scan_ns.max(GUESSED_ROW_NS))
    }

    pub fn death_cost_ns(&self) -> f64 {
        self.death_ns.get().unwrap_or(GUESSED_DEATH_NS)
    }

    fn recent_seconds(&self, now: Instant) -> f64 {
        (self.seconds + now.duration_since(self.asked_at).as_secs_f64()).max(1.0)
    }

    /// What its queries bring each second, for each row that it counts.
    pub fn row_gain_rate(&self, now: Instant) -> f64 {
        self.row_gain_ns / self.recent_seconds(now)
    }

    /// Whether counting a file gains more than adding it, following its deaths in upkeep and in queries, and taking it back when it is rewritten.
    pub fn admits(&self, now: Instant, file: FileOutlook) -> bool {
        let corrections = STALE_SECONDS * self.queries / self.recent_seconds(now);
        let death_ns = self.death_cost_ns() + corrections * WORTH_OF_WAITING * self.correction_ns;
        let leaving_rate = 1.0 / file.seconds_left + file.death_rate;
        // Each of an answer's extremes is held by one row, and when that leaves, all must be counted again.
        let extremes = if self.is_fragile { self.size.map_or(1, |(groups, _)| groups.min(ANSWER_GROUPS)) } else { 0 };
        let counting_rate = 2.0 / file.seconds_left + extremes as f64 * leaving_rate;
        self.row_gain_rate(now) > counting_rate * self.row_cost_ns() + file.death_rate * death_ns
    }

    /// How many more rows it may count now, in at most `most_ns`.
    pub fn affordable_rows(&self, most_ns: f64) -> u64 {
        let rows = self.credit_ns.min(most_ns) / self.row_cost_ns();
        (if self.row_ns.get().is_some() { rows } else { rows.min(TRIAL_ROWS) }) as u64
    }

    /// Whether following so many rows has cost more, beyond its credit, than counting them again would.
    pub fn is_bankrupt(&self, rows: u64) -> bool {
        -self.credit_ns > rows as f64 * self.row_cost_ns() + SLACK_QUERIES * self.last_gain_ns
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rests_until
    }

    /// Notes that its summary is gone. Unless that had paid for itself, the next must wait.
    pub fn note_loss(&mut self, now: Instant) {
        if self.profit_ns > 0.0 {
            self.rest = MIN_REST;
        } else {
            self.rests_until = now + self.rest;
            self.rest = (2 * self.rest).min(MAX_REST);
        }
        (self.credit_ns, self.profit_ns) = (self.credit_ns.max(0.0), 0.0);
        (self.repairs, self.failed_repairs) = (0, 0);
    }

    pub fn end_rest(&mut self, now: Instant) {
        self.rests_until = now;
    }
}

/// Takes the groups in each of a summary's runs, and returns the first of those that should now become one.
pub fn first_to_merge(runs: &[usize]) -> Option<usize> {
    const MIN_RUNS: usize = 4;
    /// A run costs a reader about as much as this many groups.
    const RUN_GROUPS: usize = 1000;
    let is_outweighed = |&run: &usize| runs[run] <= runs[run + 1..].iter().map(|it| it + RUN_GROUPS).sum();
    (0..runs.len().saturating_sub(MIN_RUNS - 1)).find(is_outweighed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: u64 = 10_000_000;
    const QUIET: FileOutlook = FileOutlook { seconds_left: 1e4, death_rate: 0.0 };

    /// A query comes every `seconds`, and its scan takes a nanosecond a row.
    fn asked(times: u32, seconds: u64) -> (SummaryLedger, Instant) {
        let mut now = Instant::now();
        let mut ledger = SummaryLedger::new(now, 3, false);
        for _ in 0..times {
            now += Duration::from_secs(seconds);
            ledger.note_query(now, ROWS, 1.0, ROWS as f64);
        }
        (ledger, now)
    }

    #[test]
    fn a_file_is_counted_only_if_it_will_be_read_often_enough_before_it_changes() {
        let (ledger, now) = asked(20, 4);
        assert!(ledger.admits(now, QUIET) && ledger.admits(now, FileOutlook { seconds_left: 60.0, death_rate: 0.003 }));
        assert!(!ledger.admits(now, FileOutlook { seconds_left: 5.0, ..QUIET }), "it will soon be rewritten");
        assert!(!ledger.admits(now, FileOutlook { death_rate: 0.05, ..QUIET }), "its rows die too fast");
        assert!(!ledger.admits(now + Duration::from_secs(100_000), QUIET), "nobody asks any more");
        let maximums = SummaryLedger { is_fragile: true, size: Some((200, ROWS)), ..ledger };
        assert!(maximums.admits(now, QUIET) && !maximums.admits(now, FileOutlook { seconds_left: 60.0, ..QUIET }));
    }

    #[test]
    fn a_file_is_scanned_if_its_queries_would_take_longer_to_correct_it() {
        let (mut ledger, now) = asked(20, 1);
        let dying = FileOutlook { death_rate: 0.003, ..QUIET };
        assert!(ledger.admits(now, dying));
        ledger.correction_ns *= 8.0;
        assert!(!ledger.admits(now, dying) && ledger.admits(now, QUIET));
    }

    #[test]
    fn upkeep_spends_only_what_queries_have_brought() {
        let (mut ledger, _) = asked(1, 4);
        assert_eq!(ledger.affordable_rows(f64::MAX), TRIAL_ROWS as u64);
        ledger.row_ns.observe(30.0 * TRIAL_ROWS, TRIAL_ROWS as u64);
        assert!((900_000..1_000_000).contains(&ledger.affordable_rows(f64::MAX)));
        ledger.spend(4.0 * ROWS as f64);
        assert!(ledger.affordable_rows(f64::MAX) == 0 && !ledger.is_bankrupt(ROWS));
        ledger.spend(50.0 * ROWS as f64);
        assert!(ledger.is_bankrupt(ROWS));
    }

    #[test]
    fn a_summary_that_has_not_paid_rests_for_longer_each_time() {
        let (mut ledger, now) = asked(1, 4);
        ledger.note_loss(now);
        assert!(ledger.is_resting(now) && !ledger.is_resting(now + MIN_REST));
        ledger.note_loss(now);
        assert!(ledger.is_resting(now + MIN_REST));
        ledger.note_saving(1.0);
        ledger.note_loss(now + 2 * MIN_REST);
        assert!(!ledger.is_resting(now + 2 * MIN_REST));
    }

    #[test]
    fn a_summary_starts_again_after_many_repairs_or_a_few_failures_in_a_row() {
        let (mut ledger, now) = asked(1, 4);
        assert!((1..MAX_REPAIRS).all(|turn| !ledger.note_repair(turn % 3 == 0)) && ledger.note_repair(true));
        ledger.note_loss(now);
        assert_eq!([false; 3].map(|is_found| ledger.note_repair(is_found)), [false, false, true]);
        assert!(ledger.is_fragile);
    }

    #[test]
    fn a_summary_has_few_runs_and_seldom_rewrites_its_largest() {
        let (mut runs, mut rewritten) = (vec![1_000_000], 0);
        for _ in 0..10_000 {
            runs.push(100);
            if let Some(first) = first_to_merge(&runs) {
                let groups = runs.drain(first..).sum();
                rewritten += groups;
                runs.push(groups);
            }
            assert!(runs.len() < 20, "{runs:?}");
        }
        assert!(rewritten < 20 * 1_000_000, "{rewritten}");
    }
}
