//! Log nodes whose disks are empty, old, damaged, full, failing or stalled.

use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::damage::{BadSyncs, Damage, OldCopy, SmallDisk, files_in, wait_until_stopped};
use crate::harness::{Cluster, SILT, error_code, eventually, get, rows_with_retry};
use crate::load::{HURRIED, Load};

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
/// The log is then the only copy of every write.
const NO_CHECKPOINTS: &[&str] = &["--set=fold.checkpoint_interval=1h", "--set=log.segment_bytes=20000"];

/// The leader, then the followers.
async fn roles(cluster: &Cluster) -> [&'static str; 3] {
    let (leader, mut roles) = (cluster.leader().await, LOG_NODES);
    roles.sort_by_key(|name| *name != leader);
    roles
}

/// So that nothing can be answered from what other nodes remember.
async fn rebuild_the_rest(cluster: &Cluster) {
    for name in ["delta-1", "delta-2", "query-1", "query-2"] {
        cluster.kill(name).await;
        cluster.wipe(name);
    }
    for name in ["delta-1", "delta-2", "query-1", "query-2"] {
        cluster.start_node(name).await;
    }
}

#[tokio::test]
async fn a_spoiled_log_disk_catches_up_from_its_peers_entries() {
    spoil_each_disk_in_turn(NO_CHECKPOINTS).await;
}

#[tokio::test]
async fn a_spoiled_log_disk_catches_up_though_the_log_has_been_truncated() {
    spoil_each_disk_in_turn(HURRIED).await;
}

/// The next disk is spoiled as soon as the last one's node is `up`, so no write survives unless `up` was true.
async fn spoil_each_disk_in_turn(options: &[&str]) {
    let cluster = Cluster::with(options).await;
    let mut load = Load::start(&cluster).await;
    let old = [OldCopy::of_running(&cluster, "log-1").await, OldCopy::of_running(&cluster, "log-2").await];
    let segments = |name: &str| {
        let is_segment = |path: &std::path::PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("wal-");
        Vec::from_iter(files_in(&cluster.dir.join(name)).into_iter().filter(is_segment))
    };
    let all_files =
        |name: &str, damage: Damage| files_in(&cluster.dir.join(name)).iter().for_each(|it| damage.apply(it));
    let spoilers: [&dyn Fn(&str); 7] = [
        &|_| old[0].roll_back(),
        &|_| old[1].roll_back(),
        &|name| cluster.wipe(name),
        &|name| segments(name).last().into_iter().for_each(|last| Damage::Torn.apply(last)),
        &|name| segments(name).first().into_iter().for_each(|first| Damage::Flipped.apply(first)),
        &|name| all_files(name, Damage::Flipped),
        &|name| all_files(name, Damage::Torn),
    ];
    for (spoil, name) in spoilers.into_iter().zip(LOG_NODES.into_iter().cycle()) {
        cluster.kill(name).await;
        spoil(name);
        // The other two are a majority only if the one that was spoiled last takes part.
        load.goes_on().await;
        cluster.start_node(name).await;
        cluster.wait_until_up(name).await;
    }
    rebuild_the_rest(&cluster).await;
    load.goes_on().await;
}

#[tokio::test]
async fn nothing_is_answered_while_one_copy_of_a_write_is_rolled_back_and_the_other_is_away() {
    let cluster = Cluster::with(NO_CHECKPOINTS).await;
    let client = cluster.client(0).await;
    rows_with_retry(&client, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)").await;
    let [away, rolled_back, ignorant] = roles(&cluster).await;
    let old = OldCopy::of_running(&cluster, rolled_back).await;
    cluster.pause(ignorant).await;
    // The first of these may be waiting in the paused node's socket.
    for value in ["stale", "stale", "acknowledged"] {
        rows_with_retry(&client, &format!("INSERT INTO t VALUES (1, '{value}')")).await;
    }
    cluster.kill(away).await;
    cluster.kill(rolled_back).await;
    old.roll_back();
    cluster.start_node(rolled_back).await;
    cluster.resume(ignorant).await;
    rebuild_the_rest(&cluster).await;

    // These two would be a majority, and each statement waits for them through several elections.
    let connect = async || eventually("SQL", async || crate::harness::connect(&cluster.url(0)).await.ok()).await;
    let (reader, writer) = (connect().await, connect().await);
    let codes = tokio::join!(error_code(&reader, "SELECT v FROM t"), error_code(&writer, "INSERT INTO t VALUES (2)"));
    assert_eq!(codes, ("40001".into(), "40001".into()));
    assert_eq!(cluster.node(rolled_back).await.state, "starting");

    cluster.up().await;
    assert_eq!(rows_with_retry(&reader, "SELECT * FROM t").await, ["1|acknowledged"]);
}

#[tokio::test]
async fn three_empty_log_disks_over_a_bucket_refuse_to_start_and_harm_nothing() {
    let cluster = Cluster::with(HURRIED).await;
    let mut load = Load::start(&cluster).await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
    cluster.silt(&["down", "--now"]).await;
    let (disks, objects) = (LOG_NODES.map(|name| OldCopy::of(&cluster.dir.join(name))), cluster.dir.join("store"));
    let objects_before = files_in(&objects);
    LOG_NODES.iter().for_each(|name| cluster.wipe(name));

    // The second attempt finds the marks that the first left on the disks.
    for _ in 0..2 {
        let refusal = cluster.try_silt(&["up"]).await;
        let said = String::from_utf8_lossy(&refusal.stderr);
        assert!(!refusal.status.success() && said.contains("the bucket already holds a cluster"), "{said}");
        cluster.silt(&["down", "--now"]).await;
    }
    assert_eq!(files_in(&objects), objects_before);

    disks.iter().for_each(OldCopy::roll_back);
    cluster.up().await;
    load.goes_on().await;
}

#[tokio::test]
async fn two_empty_log_disks_start_only_with_the_operators_consent() {
    let cluster = Cluster::with(NO_CHECKPOINTS).await;
    rows_with_retry(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let [_, second, third] = roles(&cluster).await;
    cluster.silt(&["down", "--now"]).await;
    [second, third].iter().for_each(|name| cluster.wipe(name));

    let refusal = cluster.try_silt(&["up"]).await;
    let said = String::from_utf8_lossy(&refusal.stderr);
    let consent = said.split_whitespace().find(|word| word.starts_with("log.accept_loss_after_lsn="));
    assert!(!refusal.status.success() && consent.is_some(), "{said}");
    cluster.silt(&["down", "--now"]).await;

    cluster.silt(&["up", "--set", consent.unwrap()]).await;
    assert_eq!(rows_with_retry(&cluster.client(0).await, "SELECT k FROM t").await, ["1"]);
}

#[tokio::test]
async fn a_dead_leader_is_replaced_at_a_new_address_under_load() {
    let cluster = Cluster::with(HURRIED).await;
    let mut load = Load::start(&cluster).await;
    let [dead, second, third] = roles(&cluster).await;
    cluster.kill(dead).await;
    load.goes_on().await;

    let [rpc, http] = [50, 51].map(|offset| format!("127.0.0.1:{}", cluster.port + offset));
    let mut command = tokio::process::Command::new(SILT);
    command.args(["node", "--role=log", "--name", dead, "--listen", &rpc, "--http-listen", &http]);
    command.arg("--join").arg(cluster.node(second).await.rpc).args(HURRIED);
    command.arg("--data-dir").arg(cluster.dir.join("replacement")).arg("--store").arg(cluster.dir.join("store"));
    // SAFETY: this one system call is safe between fork and exec. `silt down` does not know this node.
    unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
    let mut replacement = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    eventually("the replacement", async || (get(&http, "/readyz").await.0 == 200).then_some(())).await;

    // With each of the others lost in turn, it must vote, hold everything, and be found by all.
    for name in [second, third] {
        cluster.kill(name).await;
        cluster.wipe(name);
        load.goes_on().await;
        cluster.start_node(name).await;
        cluster.wait_until_up(name).await;
    }
    rebuild_the_rest(&cluster).await;
    load.goes_on().await;
    replacement.kill().await.unwrap();
}

/// One that fits in no space that a file has to spare, even compressed.
fn large_write() -> String {
    let noise = String::from_iter((1..4000_u64).map(|n| format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    format!("INSERT INTO t VALUES (1, '{noise}')")
}

/// With `bystander` paused, nothing can be acknowledged unless both of the others say that they have it.
async fn is_not_acknowledged(cluster: &Cluster, bystander: &str) {
    cluster.pause(bystander).await;
    let code = error_code(&cluster.client(0).await, &large_write()).await;
    assert!(["40001", "40003"].contains(&&*code), "{code}");
    cluster.resume(bystander).await;
}

#[tokio::test]
async fn a_log_node_with_a_full_disk_acknowledges_nothing_and_comes_back_once_it_has_room() {
    let cluster = Cluster::with(HURRIED).await;
    rows_with_retry(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)").await;
    let [_, victim, bystander] = roles(&cluster).await;
    let disk = SmallDisk::under(&cluster, victim).await;
    disk.fill();
    is_not_acknowledged(&cluster, bystander).await;
    eventually("it to stop", async || (cluster.node(victim).await.state == "down").then_some(())).await;
    let mut load = Load::start(&cluster).await;
    load.goes_on().await;
    assert_eq!(cluster.node(victim).await.state, "down");

    // Nobody starts it.
    disk.free();
    cluster.wait_until_up(victim).await;
    cluster.kill(bystander).await;
    load.goes_on().await;
}

#[tokio::test]
async fn a_log_node_whose_sync_fails_acknowledges_nothing_and_the_others_go_on() {
    fail_syncs(HURRIED).await;
}

/// With no new segment or snapshot to save, the sync that fails is that of the entry itself.
#[tokio::test]
async fn an_entry_whose_own_sync_fails_is_not_acknowledged() {
    fail_syncs(&["--set=fold.checkpoint_interval=1h"]).await;
}

async fn fail_syncs(options: &[&str]) {
    let cluster = BadSyncs::cluster(options).await;
    rows_with_retry(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)").await;
    let mut load = Load::start(&cluster).await;
    for is_the_leader in [true, false] {
        let [leader, follower, bystander] = roles(&cluster).await;
        let victim = if is_the_leader { leader } else { follower };
        let _failing = BadSyncs::on(&cluster, victim, "fail").await;
        is_not_acknowledged(&cluster, bystander).await;
        wait_until_stopped(&cluster, victim).await;
        load.goes_on().await;
        cluster.up().await;
    }
    rebuild_the_rest(&cluster).await;
    load.goes_on().await;
}

#[tokio::test]
async fn a_leader_whose_disk_stalls_gives_way_and_later_rejoins() {
    let cluster = BadSyncs::cluster(HURRIED).await;
    let mut load = Load::start(&cluster).await;
    let [leader, follower, _] = roles(&cluster).await;
    let stalled = BadSyncs::on(&cluster, leader, "stall").await;
    load.goes_on().await;
    // While it thinks that it leads, its scheduler aborts the jobs of the new leader's.
    eventually("it to know", async || (!cluster.node(leader).await.leader).then_some(())).await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
    load.tries_for(Duration::from_secs(2)).await;

    drop(stalled);
    cluster.kill(follower).await;
    load.goes_on().await;
}
