//! A store belongs to one cluster, and to one history of its log.

use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use tokio::time::timeout;

use crate::damage::{Damage, files_in};
use crate::harness::{Cluster, PATIENCE, SILT, check, connect, eventually, rows, rows_with_retry, silt_command, url};

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
const QUICK: &str =
    "--set=fold.checkpoint_interval=500ms,fold.gc_interval=200ms,fold.lease_interval=200ms,history.retention=0s";

async fn silt(arguments: &[&str], dir: &Path) -> Output {
    let mut command = silt_command();
    command.args(arguments).arg("--dir").arg(dir).stdin(Stdio::null()).kill_on_drop(true);
    timeout(PATIENCE, command.output()).await.expect("silt did not return").unwrap()
}

fn complaint(output: &Output) -> String {
    assert!(!output.status.success(), "it succeeded");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

/// The objects of jobs and checkpoints.
fn data_in(store: &Path) -> Vec<PathBuf> {
    let is_data = |path: &PathBuf| path.iter().any(|step| step == "jobs" || step == "checkpoints");
    files_in(store).into_iter().filter(is_data).collect()
}

/// The number of the bucket's latest mark.
fn last_mark(cluster: &Cluster) -> u64 {
    let number = |path: &PathBuf| path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
    files_in(&cluster.dir.join("store/line")).iter().filter_map(number).max().unwrap_or(0)
}

/// Writes a row, and waits until the bucket has a later mark than it had.
async fn write_and_mark(cluster: &Cluster, id: u32) {
    let before = last_mark(cluster);
    rows_with_retry(&cluster.client(0).await, &format!("INSERT INTO t VALUES ({id})")).await;
    eventually("a mark", async || (last_mark(cluster) > before).then_some(())).await;
}

/// A second cluster, in a folder within the test's own.
struct Other(PathBuf);

impl Drop for Other {
    fn drop(&mut self) {
        std::process::Command::new(SILT).args(["down", "--now", "--dir"]).arg(&self.0).output().ok();
    }
}

/// Runs a node of the cluster's log with another store, until it stops by itself.
async fn run_with_store(cluster: &Cluster, role: &str, store: &Path) -> String {
    let status = cluster.status().await;
    let join = Vec::from_iter(status.nodes.iter().filter(|node| node.role == "log").map(|node| &*node.rpc)).join(",");
    let spare = |offset: u16| format!("127.0.0.1:{}", cluster.port + offset);
    let (name, listen) = if role == "log" { ("log-3", cluster.node("log-3").await.rpc) } else { ("added", spare(50)) };
    let mut node = silt_command();
    node.args(["node", "--memory=1GiB", "--role", role, "--name", name, "--join", &join, "--listen", &listen]);
    node.args(["--http-listen", &spare(51)]).args((role == "query").then(|| format!("--sql-listen={}", spare(52))));
    node.arg("--data-dir").arg(cluster.dir.join(name)).arg("--store").arg(store).kill_on_drop(true);
    complaint(&timeout(PATIENCE, node.output()).await.expect("the node runs with the wrong store").unwrap())
}

#[tokio::test]
async fn a_node_with_the_wrong_store_stops_and_writes_nothing() {
    let cluster = Cluster::with(&[QUICK]).await;
    let [empty, foreign, stale] = ["empty", "foreign", "stale"].map(|name| cluster.dir.join(name));
    cluster.down().await;
    let other = Other(cluster.dir.join("other"));
    check(&silt(&["up", &format!("--port={}", cluster.port)], &other.0).await, true, "Silt is up");
    drop(other);
    copy_folder(&cluster.dir.join("other/store"), &foreign);
    cluster.up().await;
    rows(&cluster.client(0).await, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    write_and_mark(&cluster, 0).await;
    cluster.down().await;
    copy_folder(&cluster.dir.join("store"), &stale);
    cluster.up().await;
    for id in 1..=3 {
        write_and_mark(&cluster, id).await;
    }

    cluster.kill("log-3").await;
    for (store, why) in [(empty, "does not hold this cluster"), (foreign, "another cluster"), (stale, "an old copy")] {
        // A node that is stopped in the middle of a put leaves such a file.
        std::fs::create_dir_all(&store).and(std::fs::write(store.join("draft#1"), "mark")).unwrap();
        let before = files_in(&store);
        for role in ["log", "delta", "query"] {
            let said = run_with_store(&cluster, role, &store).await;
            assert!(said.contains(why), "{role}: {said}");
        }
        assert_eq!(files_in(&store), before);
    }
    cluster.up().await;
    assert_eq!(rows_with_retry(&cluster.client(0).await, "SELECT count(*) FROM t").await, ["4"]);
}

/// As when a cluster is moved to another bucket, and one node is forgotten. The two are the same when the nodes start.
#[tokio::test]
async fn a_node_on_a_fresh_copy_of_the_store_stops_before_it_writes() {
    let cluster = Cluster::start().await;
    rows(&cluster.client(0).await, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    write_and_mark(&cluster, 0).await;
    cluster.down().await;
    let copy = cluster.dir.join("copy");
    copy_folder(&cluster.dir.join("store"), &copy);
    let before = files_in(&copy);
    cluster.up().await;

    // The node's name comes first, so it is given the next fold.
    let client = cluster.client(0).await;
    let keep_folding = async {
        for id in 1.. {
            rows_with_retry(&client, "CHECKPOINT").await;
            assert_eq!(files_in(&copy), before);
            rows_with_retry(&client, &format!("INSERT INTO t VALUES ({id})")).await;
        }
    };
    tokio::select! {
        () = keep_folding => {}
        said = run_with_store(&cluster, "delta", &copy) => assert!(said.contains("an old copy"), "{said}"),
    }
    assert_eq!(files_in(&copy), before);
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
}

#[tokio::test]
async fn a_damaged_cluster_object_or_mark_stops_nothing() {
    let cluster = Cluster::with(&[QUICK]).await;
    rows(&cluster.client(0).await, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    write_and_mark(&cluster, 0).await;
    cluster.down().await;
    Damage::Flipped.apply(&cluster.dir.join("store/cluster"));
    Damage::Flipped.apply(files_in(&cluster.dir.join("store/line")).last().unwrap());
    cluster.up().await;
    write_and_mark(&cluster, 1).await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
}

#[tokio::test]
async fn silt_up_starts_nothing_while_another_cluster_has_its_ports() {
    let cluster = Cluster::with(&["--delta-nodes=3"]).await;
    cluster.down().await;
    let other = Other(cluster.dir.join("other"));
    check(&silt(&["up", &format!("--port={}", cluster.port)], &other.0).await, true, "Silt is up");
    assert!(complaint(&cluster.try_silt(&["up"]).await).contains("nothing was started"));
    assert!(cluster.status().await.nodes.iter().all(|node| node.pid.is_none()));
}

#[tokio::test]
async fn a_new_cluster_waits_for_a_port_that_a_dying_process_still_has() {
    let cluster = Cluster::prepare(&[]).await;
    let dying = std::net::TcpListener::bind(("127.0.0.1", cluster.port)).unwrap();
    let die = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        drop(dying);
    };
    tokio::join!(cluster.up(), die);
    assert_eq!(rows(&cluster.client(0).await, "SELECT 1").await, ["1"]);
}

#[tokio::test]
async fn silt_down_waits_for_a_command_that_is_starting_nodes() {
    let cluster = Cluster::start().await;
    // The test stands in for `silt scale`, which holds this lock while it starts nodes.
    let lock = std::fs::File::open(&cluster.dir).unwrap();
    lock.lock().unwrap();
    let running = async || cluster.status().await.nodes.iter().filter(|node| node.pid.is_some()).count();
    let scale = async {
        eventually("every node to stop", async || (running().await == 0).then_some(())).await;
        cluster.try_silt(&["start", "query-2"]).await;
        drop(lock);
    };
    tokio::join!(cluster.silt(&["down", "--now"]), scale);
    assert_eq!(running().await, 0);
}

/// Puts all three log disks back to before a table's second row, and tries to start. Returns the folder of the later disks.
async fn start_an_old_log(cluster: &Cluster) -> PathBuf {
    rows(&cluster.client(0).await, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0)").await;
    cluster.down().await;
    let [old, latest] = ["old", "latest"].map(|name| cluster.dir.join(name));
    std::fs::create_dir(&old).and(std::fs::create_dir(&latest)).unwrap();
    LOG_NODES.iter().for_each(|name| copy_folder(&cluster.dir.join(name), &old));
    cluster.up().await;
    write_and_mark(cluster, 1).await;
    write_and_mark(cluster, 2).await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
    cluster.down().await;
    for name in LOG_NODES {
        std::fs::rename(cluster.dir.join(name), latest.join(name)).unwrap();
        std::fs::rename(old.join(name), cluster.dir.join(name)).unwrap();
    }

    let before = files_in(&cluster.dir.join("store"));
    let said = complaint(&cluster.try_silt(&["up"]).await);
    assert!(said.contains("gone back in time"), "{said}");
    cluster.down().await;
    assert_eq!(files_in(&cluster.dir.join("store")), before);
    latest
}

#[tokio::test]
async fn a_log_that_has_gone_back_stops_and_its_latest_disks_still_work() {
    let cluster = Cluster::with(&[QUICK]).await;
    let latest = start_an_old_log(&cluster).await;
    for name in LOG_NODES {
        cluster.wipe(name);
        std::fs::rename(latest.join(name), cluster.dir.join(name)).unwrap();
    }
    cluster.up().await;
    assert_eq!(rows_with_retry(&cluster.client(0).await, "SELECT count(*) FROM t").await, ["3"]);
}

#[tokio::test]
async fn removing_the_line_consents_to_a_log_that_has_gone_back() {
    let cluster = Cluster::with(&["--set=fold.checkpoint_interval=1h,fold.lease_interval=200ms"]).await;
    start_an_old_log(&cluster).await;
    assert!(!data_in(&cluster.dir.join("store")).is_empty());
    std::fs::remove_dir_all(cluster.dir.join("store/line")).unwrap();
    cluster.up().await;
    // The lost future used the same job ids, and its files must not be taken for those of the new jobs.
    let client = cluster.client(0).await;
    rows_with_retry(&client, "INSERT INTO t VALUES (7)").await;
    rows_with_retry(&client, "CHECKPOINT").await;
    assert_eq!(rows_with_retry(&client, "SELECT id FROM t ORDER BY id").await, ["0", "7"]);
}

/// Copies an idle cluster's folder, gives the copy the test's spare ports, and leaves the original running.
async fn copy_of(cluster: &Cluster) -> Other {
    rows(&cluster.client(0).await, "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0)").await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
    write_and_mark(cluster, 1).await;
    let copy = Other(cluster.dir.join("copy"));
    std::fs::create_dir(&copy.0).unwrap();
    for name in LOG_NODES {
        cluster.pause(name).await;
    }
    ["store", "log-1", "log-2", "log-3"].iter().for_each(|name| copy_folder(&cluster.dir.join(name), &copy.0));
    for name in LOG_NODES {
        cluster.resume(name).await;
    }
    let plan = std::fs::read_to_string(cluster.dir.join("cluster.json")).unwrap();
    let port = |port: u16| format!("\"port\": {port}");
    std::fs::write(copy.0.join("cluster.json"), plan.replace(&port(cluster.port), &port(cluster.port + 50))).unwrap();
    copy
}

#[tokio::test]
async fn a_copy_with_its_own_store_is_a_cluster_of_its_own() {
    let cluster = Cluster::with(&["--set=fold.checkpoint_interval=1h"]).await;
    let copy = copy_of(&cluster).await;
    assert!(silt(&["up"], &copy.0).await.status.success());
    rows_with_retry(&connect(&url(cluster.port + 50)).await.unwrap(), "DROP TABLE t").await;
    write_and_mark(&cluster, 2).await;
    assert_eq!(rows_with_retry(&cluster.client(0).await, "SELECT count(*) FROM t").await, ["3"]);
    assert!(cluster.status().await.nodes.iter().all(|node| node.pid.is_some()));
}

/// The original makes no further mark, so only its renewals can show that it is running.
#[tokio::test]
async fn a_copy_on_the_same_store_stops_and_the_idle_original_goes_on() {
    let cluster = Cluster::with(&["--set=fold.checkpoint_interval=1h,fold.lease_interval=3s"]).await;
    let copy = copy_of(&cluster).await;
    std::fs::remove_dir_all(copy.0.join("store")).unwrap();
    std::os::unix::fs::symlink(cluster.dir.join("store"), copy.0.join("store")).unwrap();
    let before = data_in(&cluster.dir.join("store"));
    silt(&["up"], &copy.0).await;
    let has_stopped = |name: &&str| {
        let said = std::fs::read_to_string(copy.0.join(name).join("node.log")).unwrap_or_default();
        said.contains("another copy of")
    };
    eventually("the copy to stop", async || LOG_NODES.iter().any(has_stopped).then_some(())).await;
    drop(copy);
    assert_eq!(data_in(&cluster.dir.join("store")), before);
    write_and_mark(&cluster, 2).await;
    assert!(cluster.status().await.nodes.iter().all(|node| node.pid.is_some()));
}

/// Other tests count requests with the renewals turned off, so this one counts the renewals.
#[tokio::test]
async fn an_idle_cluster_puts_one_object_for_each_renewal() {
    let cluster = Cluster::with(&["--store=emulator", "--calm", "--set=fold.lease_interval=500ms"]).await;
    let puts = async || cluster.emulator_stats().await["puts"].as_u64().unwrap();
    let before = puts().await;
    eventually("the first marks", async || (puts().await >= before + 4).then_some(())).await;
    let (began, before) = (tokio::time::Instant::now(), puts().await);
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let renewals = puts().await - before;
    // The slack is for hedged puts, and for the mark of a new leader.
    assert!(renewals <= 2 * began.elapsed().as_secs() + 6, "{renewals} puts in {:?}", began.elapsed());
}
