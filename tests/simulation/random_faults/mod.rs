//! The whole system under random faults: many clients, every fault that we know of, and every answer checked.
//!
//! A seed draws the settings, and then:
//!
//! 1. [`clients`] write and read while [`faults`] strike, and the [`oracle`] checks all that they are told;
//! 2. the faults end, and writes and queries must resume;
//! 3. the clients end, and in some seeds the cluster must come to rest, with an empty delta and no garbage;
//! 4. every node loses power, and both replicas of every tablet must come back with the right rows,
//!    for the [`durable_pins`] snapshots too.
//!
//! With `SILT_SQL=1`, each query node also has a real reader, engine and transaction manager, and [`sql`] clients for
//! them. With `SILT_LOADS=1`, each also runs [bulk loads](loads), which also append with `SILT_APPENDS=1`.
//! `SILT_ROLLUPS=1` adds readers of [`rollups`] to the SQL clients.
//! With `SILT_HISTORY=1`, each query node uses the [`history`]. With `SILT_SUMMARIES=1`, the SQL clients read [`summaries`].
//! With `SILT_VERSIONS=1`, they write [`versions`].
//!
//! `SILT_SEEDS=1000..2000` runs other seeds. This replays one, and tells its story:
//!
//! ```text
//! SILT_SEED=7 RUST_LOG=simulation=info,silt=info cargo test --workspace --test simulation one_seed -- --ignored --nocapture
//! ```

mod clients;
mod durable_pins;
mod faults;
mod history;
mod loads;
mod oracle;
mod query_node;
mod rollups;
mod seeds;
mod sql;
mod summaries;
mod versions;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use silt_core::Error;
use silt_core::catalog::Catalog;
use silt_host::simulated::Lockstep;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::clients::{QUERY_NODES, TABLES, Workload, source_of};
use self::durable_pins::DurablePins;
use self::faults::{Calm, FaultInjector};
use self::oracle::Oracle;
use self::seeds::{ClientMix, exit_on_trouble, on_a_large_stack, run_all};
use crate::harness::{Cluster, ClusterSettings, FaultModel, Machines, Moment, Table, eventually};
use crate::histories::{hasty_folds, seeds, tiny_delta, tiny_files};
use crate::scheduling::assert_comes_to_rest;

/// After the last fault. It allows for a store request and a job to time out, one after the other.
const RESUMES_WITHIN: Duration = Duration::from_secs(60);
/// After the end of a statement. It allows for a heartbeat and a round of the scheduler, many times over.
const PINS_RELEASED_WITHIN: Duration = Duration::from_secs(10);

/// From this seed on, the feed is filtered however few delta nodes there are.
const FIRST_SEED_OF_FILTERED_FEEDS: u64 = 1_000_000;
/// From this one on, each node's first writer locks whole tables.
const FIRST_SEED_OF_TABLE_LOCKS: u64 = 200;
/// These keep history for a day, as a cluster does by default.
const SEEDS_OF_DEFAULT_HISTORY: Range<u64> = 500_000..FIRST_SEED_OF_FILTERED_FEEDS;

const EVERY_MIX: [ClientMix; 7] = [
    ClientMix::Plain,
    ClientMix::WithSql,
    ClientMix::WithLoads,
    ClientMix::WithRollups,
    ClientMix::WithHistory,
    ClientMix::WithAppends,
    ClientMix::WithSummaries,
];

/// How often each thing happened.
type Counts = BTreeMap<&'static str, u64>;

/// Runs seeds that must all pass, and adds up their tallies.
fn total_of(seeds: Range<u64>, mix: ClientMix) -> BTreeMap<String, u64> {
    let (mut total, mut failures) = (BTreeMap::<String, u64>::new(), Vec::new());
    let mode = mix.variable().map(|name| format!("{name}=1 ")).unwrap_or_default();
    for (seed, outcome) in run_all(seeds, mix) {
        match outcome {
            Ok(output) => tally_in(&output).for_each(|(what, count)| *total.entry(what.into()).or_default() += count),
            Err(why) => failures.push(format!("{mode}SILT_SEED={seed} failed: {}", why.trim())),
        }
    }
    total.remove("digest");
    println!("{total:?}");
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
    total
}

#[test]
fn every_promise_is_kept() {
    let total = total_of(seeds("0..240"), ClientMix::Plain);
    // A seed in which nothing gets done proves nothing.
    if total["seeds"] >= 200 {
        let rare = ["resent", "conflict", "unknown", "refused", "over budget", "schema changed", "splits", "moves"];
        let common = ["committed", "reads", "stagings", "swaps", "checkpoints", "collections", "pinned reads"];
        assert!(rare.into_iter().all(|what| total.contains_key(what)));
        assert!(common.into_iter().all(|what| total[what] > total["seeds"]));
    }
}

#[test]
fn tablets_move_and_split_under_filtered_feeds() {
    let total = total_of(seeds("1000000..1000060"), ClientMix::Plain);
    if total["seeds"] >= 60 {
        assert!(["splits", "moves"].into_iter().all(|what| total.contains_key(what)));
    }
}

#[test]
fn sql_clients_are_told_the_truth_and_never_hang() {
    let total = total_of(seeds("0..60"), ClientMix::WithSql);
    if total["seeds"] >= 60 {
        let common = ["SQL commits", "SQL refusals", "SQL reads", "SQL cancellations", "SQL reads left unpolled"];
        assert!(common.into_iter().chain(["SQL unknown"]).all(|what| total[what] > total["seeds"]));
    }
}

#[test]
fn open_writes_know_of_deleted_keys_while_tablets_split_and_move() {
    let total = total_of(seeds("0..24"), ClientMix::WithVersions);
    if total["seeds"] >= 24 {
        assert!(total["SQL commits"] > total["seeds"]);
        assert!(
            ["splits under open writes", "moves under open writes"].into_iter().all(|what| total.contains_key(what))
        );
    }
}

#[test]
fn bulk_loads_appear_whole_or_not_at_all() {
    let total = total_of(seeds("0..80"), ClientMix::WithLoads);
    if total["seeds"] >= 80 {
        assert!(total["bulk loads"] > total["seeds"]);
        let refusals = ["loads overtaken by a write", "loads overtaken by DDL", "loads overtaken by a split"];
        assert!(
            refusals.into_iter().chain(["loads aborted", "loads with duplicates"]).all(|what| total.contains_key(what))
        );
    }
}

#[test]
fn appends_keep_every_row_and_repeat_no_key() {
    let total = total_of(seeds("0..40"), ClientMix::WithAppends);
    if total["seeds"] >= 40 {
        assert!(["appends", "appends of old keys"].into_iter().all(|what| total.contains_key(what)));
    }
}

#[test]
fn rollups_equal_their_tables_at_every_snapshot() {
    let total = total_of(seeds("0..80"), ClientMix::WithRollups);
    if total["seeds"] >= 40 {
        assert!(total["views read from rollups"] > total["views scanned"].max(100 * total["seeds"]));
    }
}

#[test]
fn summaries_equal_their_tables_at_every_snapshot() {
    let total = total_of(seeds("0..30"), ClientMix::WithSummaries);
    if total["seeds"] >= 30 {
        assert!(["summaries read", "summaries corrected"].into_iter().all(|what| total[what] > total["seeds"]));
    }
}

#[test]
fn snapshots_and_their_copies_have_the_rows_of_their_time() {
    let total = total_of(seeds("0..60"), ClientMix::WithHistory);
    if total["seeds"] >= 60 {
        assert!(["reads of the past", "clones"].into_iter().all(|what| total[what] > total["seeds"]));
        let rare = ["snapshots taken", "tables restored", "departed tables back"];
        assert!(rare.into_iter().all(|what| total.contains_key(what)));
    }
}

#[test]
fn every_kind_of_client_is_told_the_truth_with_the_default_history_and_locked_tables() {
    for mix in EVERY_MIX {
        let total = total_of(seeds("500000..500010"), mix);
        assert!(total["committed"] > total["seeds"]);
    }
}

/// Another process has other addresses and other hash seeds.
#[test]
fn a_seed_replays_exactly_in_another_process() {
    let run = || EVERY_MIX.into_iter().flat_map(|mix| run_all(seeds("0..12"), mix).into_values());
    for (once, again) in run().zip(run()) {
        let (once, again) = (once.unwrap(), again.unwrap());
        assert!(tally_in(&once).any(|(what, _)| what == "digest"));
        assert!(tally_in(&once).eq(tally_in(&again)), "{once}was replayed as{again}");
    }
}

#[test]
#[ignore = "the others run it, in a process of its own"]
fn one_seed() {
    let Ok(seed) = std::env::var("SILT_SEED").map(|seed| seed.parse().unwrap()) else { return };
    let mix = ClientMix::of_environment();
    let mut random = StdRng::seed_from_u64(seed);
    let counts = on_a_large_stack(move || {
        Lockstep::run(ms(&mut random, &[4, 7, 10]), async |lockstep| {
            exit_on_trouble(lockstep.stopwatch());
            timeout(Duration::from_secs(3600), live(seed, mix, random, lockstep)).await.expect("the seed hangs")
        })
    });
    counts.into_iter().for_each(|(what, count)| println!("\n{what} = {count}"));
}

fn tally_in(output: &str) -> impl Iterator<Item = (&str, u64)> {
    output.lines().filter_map(|line| line.split_once(" = ").and_then(|(what, it)| Some((what, it.parse().ok()?))))
}

async fn live(seed: u64, mix: ClientMix, mut random: StdRng, lockstep: Lockstep) -> Counts {
    let has_rollups = mix == ClientMix::WithRollups;
    let has_summaries = mix == ClientMix::WithSummaries;
    let has_versions = mix == ClientMix::WithVersions;
    let has_sql = has_rollups || has_summaries || has_versions || mix == ClientMix::WithSql;
    let has_appends = mix == ClientMix::WithAppends;
    let has_loads = has_appends || mix == ClientMix::WithLoads;
    let (oracle, stopwatch) = (Arc::new(Mutex::new(Oracle::new())), lockstep.stopwatch());
    let listener = oracle.clone();
    let mut settings = settings(&mut random);
    if seed % 2 == 1 {
        settings.log.pledge_after = Duration::ZERO;
    }
    let has_history = mix == ClientMix::WithHistory;
    // Rollups are saved only if history is kept.
    if has_history || (has_rollups && seed >= 40) {
        settings.retention = ms(&mut random, &[0, 8000, 100_000]);
    }
    if SEEDS_OF_DEFAULT_HISTORY.contains(&seed) {
        settings.retention = Duration::from_secs(24 * 3600);
    }
    if seed >= FIRST_SEED_OF_FILTERED_FEEDS {
        settings.log.min_filtered_feed_nodes = 0;
    }
    if has_versions {
        // The table has had deletes by the time that it splits.
        (settings.fold.split_rows, settings.fold.max_tablets) = (4, 16);
    }
    let is_history_brief = settings.retention < Duration::from_secs(10);
    let is_budget_small = settings.delta.budget_bytes.min(settings.log.budget_bytes) < 1 << 20;
    settings.tap = Some(Arc::new(move |after, feed| listener.lock().overhear(after, feed)));
    let mut cluster = Cluster::on(Machines::new(seed, settings, Some(lockstep))).await;
    for (name, is_versioned) in [("receipts", false)]
        .into_iter()
        .chain(TABLES)
        .chain(has_sql.then_some((sql::ACCOUNTS, false)))
        .chain(has_versions.then_some((versions::LEDGER, true)))
    {
        Table::create(&cluster, name, is_versioned).await;
    }
    let first = cluster.snapshot().await;
    oracle.lock().begin(first);

    let keys = *[6, 30, 80].choose(&mut random).unwrap();
    let rest = ms(&mut random, &[150, 400, 800]);
    let locks_tables = seed >= FIRST_SEED_OF_TABLE_LOCKS;
    let workload = Workload {
        oracle: oracle.clone(),
        keys,
        rest,
        has_sql,
        has_rollups,
        has_summaries,
        has_versions,
        has_loads,
        has_appends,
        has_history,
        locks_tables,
    };
    let calm = Calm { network_delay: ms(&mut random, &[0, 3, 12]), slowness: ms(&mut random, &[0, 4, 15]) };
    cluster.machines.set_store_latency(ms(&mut random, &[0, 10, 60]));
    let rests = random.random_bool(0.25) && is_history_brief;
    // A pin stops the collector, so every other seed has none.
    let (mut durable_pins, pins) = (DurablePins::default(), seed % 2 == 1);
    tokio::select! {
        biased;
        () = FaultInjector::new(&mut cluster.machines, workload.clone(), calm, random).blow() => {}
        never = durable_pins.keep_pinning(&cluster.client), if pins => match never {},
    }
    let calmed = Instant::now();

    timeout(RESUMES_WITHIN, progress(&oracle)).await.expect("writes and queries did not resume");
    let earlier_pins = cluster.client.log.latest().catalog;
    if has_sql {
        assert_no_sql_client_hangs(&workload, calmed + RESUMES_WITHIN).await;
    }
    // So must heartbeats.
    let heard = async || {
        let members = cluster.client.log.reports().await?.members;
        let is_heard = |name: &str| members.iter().any(|report| report.member.name.as_str() == name);
        QUERY_NODES.into_iter().all(is_heard).then_some(()).ok_or_else(|| Error::retry("a query node is unheard"))
    };
    eventually("the leader hears the query nodes", heard).await;
    if has_sql {
        assert_pins_are_released(&cluster, &earlier_pins, &oracle).await;
    }
    for name in workload.query_nodes() {
        cluster.machines.kill(name).await;
    }
    if rests {
        durable_pins.check_and_end(&cluster.client, &oracle, is_budget_small).await;
        // A commit that is still on its way would land after the `CHECKPOINT`, and rightly stay in the delta.
        sleep_until((calmed + FaultModel::LATEST).max(Instant::now() + Duration::from_secs(1))).await;
        if has_sql {
            await_end_of_pins(&cluster, &oracle).await;
        }
        if has_history {
            history::check_and_end(&cluster.client, &oracle).await;
        }
        assert_comes_to_rest(&cluster).await;
    }

    cluster.machines.restart("").await;
    cluster.await_up().await;
    durable_pins.check_and_end(&cluster.client, &oracle, is_budget_small).await;
    if has_history {
        history::check_and_end(&cluster.client, &oracle).await;
    }
    let known = oracle.lock().known.clone();
    let last = cluster.snapshot().await;
    oracle.lock().took(&last, known);
    for &table in last.catalog.tables.keys() {
        let check = async || {
            let snapshot = cluster.snapshot().await;
            let model = oracle.lock().model(table, last.lsn).ok_or_else(|| Error::retry("the delta lags"))?;
            Moment { pin: Some(cluster.pins.pin(snapshot.lsn)), snapshot, table, model }.check(&cluster).await
        };
        eventually("the last scan", check).await;
    }

    let mut oracle = oracle.lock();
    oracle.note("seeds", stopwatch());
    oracle.counts.insert("simulated seconds", stopwatch().as_secs());
    oracle.end()
}

/// Waits until each source has committed twice, and some queries have been answered.
async fn progress(oracle: &Mutex<Oracle>) {
    let counts = || {
        let oracle = oracle.lock();
        let [one, other] = QUERY_NODES.map(|node| oracle.sequence_of(&source_of(node)));
        [one, other, oracle.counts.get("queries").map_or(0, |queries| queries / 3)]
    };
    let before = counts();
    while counts().into_iter().zip(before).any(|(now, before)| now < before + 2) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Every SQL client must end the statement that it is running, and succeed with a later one.
async fn assert_no_sql_client_hangs(workload: &Workload, deadline: Instant) {
    let finished = |client: &String| workload.oracle.lock().finished.get(client).copied().unwrap_or(0);
    let of_node = |node| sql::clients_of(node, workload.has_rollups).map(move |index| sql::client_name(node, index));
    let clients = workload.query_nodes().into_iter().flat_map(of_node);
    for (before, client) in Vec::from_iter(clients.map(|client| (finished(&client), client))) {
        while finished(&client) < before + 2 {
            assert!(Instant::now() < deadline, "{client} hangs");
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Every statement that was running when `earlier` was the catalog has ended, and its node is alive and heard. So its pin
/// must go now, and not when it expires.
async fn assert_pins_are_released(cluster: &Cluster, earlier: &Catalog, oracle: &Mutex<Oracle>) {
    let deadline = Instant::now() + PINS_RELEASED_WITHIN;
    for (made, pin) in earlier.pins.iter().filter(|(_, pin)| QUERY_NODES.contains(&pin.holder.as_str())) {
        while cluster.client.log.latest().catalog.pins.contains_key(made) {
            assert!(Instant::now() < deadline, "{} has leaked its pin at {}", pin.holder, pin.at);
            sleep(Duration::from_millis(100)).await;
        }
        oracle.lock().note("SQL pins seen to be released", ());
    }
}

/// A query node may be killed while a lone `UPDATE` has its snapshot pinned in the log. That pin rightly keeps retired
/// files for the time that it was promised, and must then end.
async fn await_end_of_pins(cluster: &Cluster, oracle: &Mutex<Oracle>) {
    let deadline = Instant::now() + cluster.client.settings.max_pin_age_under_pressure + RESUMES_WITHIN;
    while !cluster.snapshot().await.catalog.pins.is_empty() {
        assert!(Instant::now() < deadline, "the pin of a dead query node never ended");
        oracle.lock().note("seconds spent waiting for pins", ());
        sleep(Duration::from_secs(1)).await;
    }
}

/// So small and so quick that a few hundred rows, in half a minute, cross every boundary.
fn settings(random: &mut StdRng) -> ClusterSettings {
    let mut settings = hasty_folds(ClusterSettings::default());
    for shrink in [tiny_delta, tiny_files] {
        settings = if random.random() { shrink(settings) } else { settings };
    }
    let ClusterSettings { log, delta, delta_client, fold, .. } = &mut settings;
    (fold.scheduler_interval, fold.fold_interval) = (ms(random, &[200, 500]), ms(random, &[0, 1500, 5000]));
    (fold.checkpoint_interval, fold.horizon_lag) = (ms(random, &[700, 2000, 5000]), ms(random, &[100, 1000, 3000]));
    (fold.lost_after, fold.job_timeout) = (ms(random, &[1000, 4000]), ms(random, &[3000, 30_000]));
    (fold.gc_interval, fold.sweep_interval) = (ms(random, &[300, 1000]), ms(random, &[1000, 4000]));
    (fold.max_tablets, log.proposal_bytes) = (4, 1500);
    // In half of the seeds every look-up peeks at once, and is then mostly answered so.
    if fold.gc_interval < Duration::from_secs(1) {
        delta_client.peek_after = Duration::ZERO;
    }

    let mut sometimes = |tiny: u64, usual: u64| if random.random_bool(0.25) { tiny } else { usual };
    fold.small_tablet_bytes = sometimes(1 << 20, fold.small_tablet_bytes);
    log.message_bytes = sometimes(2000, log.message_bytes);
    log.budget_bytes = sometimes(30_000, log.budget_bytes);
    log.request_timeout = Duration::from_millis(sometimes(2000, log.request_timeout.as_millis() as u64));
    log.bootstrap.recent_bytes = sometimes(2000, log.bootstrap.recent_bytes as u64) as usize;
    log.bootstrap.replies = sometimes(32, log.bootstrap.replies as u64) as usize;
    delta.budget_bytes = sometimes(40_000, delta.budget_bytes);
    delta.queue_bytes = sometimes(4000, delta.queue_bytes);
    delta.staged_memory_bytes = sometimes(0, delta.staged_memory_bytes);
    delta_client.max_tail_calls_per_second = sometimes(2, delta_client.max_tail_calls_per_second.into()) as u32;
    settings
}

fn ms(random: &mut StdRng, choices: &[u64]) -> Duration {
    Duration::from_millis(*choices.choose(random).unwrap())
}
