//! The commands do what scripts rely on.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;

use crate::harness::{self, Cluster, SILT, eventually, get, rows, rows_with_retry};

async fn states(cluster: &Cluster) -> String {
    Vec::from_iter(cluster.status().await.nodes.iter().map(|node| format!("{}:{}", node.name, node.state))).join(" ")
}

#[tokio::test]
async fn up_starts_every_role_and_down_stops_them() {
    let cluster = Cluster::start().await;
    assert_eq!(states(&cluster).await, "log-1:up log-2:up log-3:up delta-1:up delta-2:up query-1:up query-2:up");
    let status = cluster.status().await;
    assert!(status.emulator.is_none());
    for node in &status.nodes {
        assert_eq!(node.dir, cluster.dir.join(&node.name));
        assert_eq!(node.sql.is_some(), node.role == "query");
        for address in [&node.rpc, &node.http].into_iter().chain(&node.sql) {
            let port: u16 = address.strip_prefix("127.0.0.1:").unwrap().parse().unwrap();
            assert!((cluster.port..cluster.port + 1000).contains(&port));
        }
        assert_eq!(get(&node.http, "/healthz").await.0, 200);
        assert_eq!(get(&node.http, "/readyz").await.0, 200);
        assert_eq!(cluster.metric(&node.name, "silt_up").await, 1.0);
    }
    assert!(cluster.leader().await.starts_with("log-"));

    cluster.up().await;
    let pids = |status: harness::Status| Vec::from_iter(status.nodes.iter().map(|node| node.pid));
    assert_eq!(pids(cluster.status().await), pids(status), "a second `up` restarts nothing");
    for (arguments, complaint) in [(["up", "--store=emulator"], "cannot change"), (["start", "log-9"], "no node log-9")]
    {
        let output = cluster.try_silt(&arguments).await;
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint));
    }

    cluster.pause("delta-2").await;
    assert_eq!(cluster.node("delta-2").await.state, "down");
    cluster.down().await;
    assert!(cluster.status().await.nodes.iter().all(|node| node.state == "down" && node.pid.is_none()));
}

#[tokio::test]
async fn up_succeeds_although_nobody_reads_what_it_prints() {
    let cluster = Cluster::prepare(&[]).await;
    let (_, unread) = std::io::pipe().unwrap();
    let mut up = harness::silt_command();
    up.args(["up", &format!("--port={}", cluster.port), "--dir"]).arg(&cluster.dir).kill_on_drop(true);
    let output = up.stdin(Stdio::null()).stdout(unread).stderr(Stdio::piped()).spawn().unwrap().wait_with_output();
    harness::check(&tokio::time::timeout(harness::PATIENCE, output).await.unwrap().unwrap(), true, "");
}

#[tokio::test]
async fn start_needs_neither_a_folder_nor_a_quorum() {
    let cluster = Cluster::start().await;
    rows(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)").await;
    for name in ["log-1", "delta-1", "query-1"] {
        cluster.kill(name).await;
        cluster.wipe(name);
        cluster.start_node(name).await;
        cluster.wait_until_up(name).await;
    }

    for name in ["log-2", "log-3", "delta-2"] {
        cluster.kill(name).await;
    }
    cluster.start_node("log-2").await;
    let waiting = cluster.node("log-2").await;
    assert_eq!(waiting.state, "starting", "it cannot recover while another voter is away");
    assert_eq!((get(&waiting.http, "/healthz").await.0, get(&waiting.http, "/readyz").await.0), (200, 503));
    cluster.start_node("log-3").await;
    assert_eq!(rows_with_retry(&cluster.client(0).await, "SELECT k FROM t ORDER BY k").await, ["1", "2"]);
    assert_eq!(cluster.node("delta-2").await.state, "down", "nothing restarts a killed node by itself");
}

#[tokio::test]
async fn a_pid_that_another_process_now_has_is_left_alone() {
    let cluster = Cluster::start().await;
    cluster.kill("query-2").await;
    let mut stranger = Command::new("sleep").arg("600").kill_on_drop(true).spawn().unwrap();
    std::fs::write(cluster.dir.join("run/query-2.pid"), stranger.id().unwrap().to_string()).unwrap();
    assert_eq!(cluster.node("query-2").await.pid, None);
    cluster.down().await;
    assert!(stranger.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn scale_grows_and_drains_the_query_tier() {
    let cluster = Cluster::start().await;
    let first = cluster.client(0).await;
    rows(&first, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    cluster.scale(4).await;
    let last = cluster.client(3).await;
    assert_eq!(rows(&last, "SELECT k FROM t").await, ["1"]);

    rows(&last, "BEGIN; INSERT INTO t VALUES (2)").await;
    let finish = async {
        eventually("draining", async || (cluster.node("query-4").await.state == "draining").then_some(())).await;
        rows(&last, "COMMIT").await;
    };
    tokio::join!(cluster.scale(1), finish);
    assert_eq!(states(&cluster).await, "log-1:up log-2:up log-3:up delta-1:up delta-2:up query-1:up");
    assert_eq!(rows(&first, "SELECT k FROM t ORDER BY k").await, ["1", "2"]);
    assert_eq!(rows(&first, "SELECT name FROM silt.nodes WHERE role = 'query'").await, ["query-1"]);
}

/// One of its leavers has gone by then, and the other is still draining.
#[tokio::test]
async fn scale_makes_good_what_an_interrupted_scale_has_left() {
    let cluster = Cluster::with(&["--query-nodes=3"]).await;
    let last = cluster.client(2).await;
    rows(&last, "BEGIN").await;
    let is_half_done = async || {
        (cluster.node("query-2").await.pid.is_none() && cluster.node("query-3").await.state == "draining").then_some(())
    };
    tokio::select! {
        () = cluster.scale(1) => panic!("it did not wait for the transaction"),
        () = eventually("the drain", is_half_done) => {}
    }
    rows(&last, "COMMIT").await;
    cluster.scale(3).await;
    assert!(states(&cluster).await.ends_with("query-1:up query-2:up query-3:up"));

    // Once that is done, a node that was killed stays down again.
    cluster.kill("query-2").await;
    cluster.scale(3).await;
    assert!(states(&cluster).await.ends_with("query-1:up query-2:down query-3:up"));
}

/// As on many machines: only the documented flags, here given as variables.
#[tokio::test]
async fn nodes_started_by_hand_find_each_other() {
    let place = Cluster::prepare(&[]).await;
    let address = |offset: u16| format!("127.0.0.1:{}", place.port + offset);
    let node = |role: &str, number: u16| {
        let variables = [
            ("SILT_ROLE", role.to_owned()),
            ("SILT_JOIN", [0, 1, 2].map(address).join(",")),
            ("SILT_LISTEN", address(number)),
            ("SILT_ADVERTISE", address(number)),
            ("SILT_DATA_DIR", place.dir.join(number.to_string()).display().to_string()),
            ("SILT_STORE", place.dir.join("store").display().to_string()),
            // The defaults of these two lie outside this test's ports.
            ("SILT_HTTP_LISTEN", address(10 + number)),
            ("SILT_SQL_LISTEN", address(20)),
        ];
        let mut command = Command::new(SILT);
        command.arg("node").envs(variables).stderr(Stdio::piped()).kill_on_drop(true);
        // SAFETY: this one system call is safe between fork and exec. `silt down` does not know these nodes.
        unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
        command
    };
    let roles = ["log", "log", "log", "delta", "query"].into_iter().zip(0..);
    let mut nodes =
        Vec::from_iter(roles.map(|(role, number)| node(role, number).stderr(Stdio::null()).spawn().unwrap()));
    for http in 10..15 {
        eventually("readiness", async || (get(&address(http), "/readyz").await.0 == 200).then_some(())).await;
    }
    let client = harness::connect(&harness::url(place.port + 20)).await.unwrap();
    rows_with_retry(&client, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (7)").await;
    assert_eq!(rows_with_retry(&client, "SELECT k FROM t").await, ["7"]);

    let twin = node("log", 0).env("SILT_LISTEN", address(5)).env("SILT_HTTP_LISTEN", address(15)).output();
    let twin = tokio::time::timeout(harness::PATIENCE, twin).await.expect("two nodes share a folder").unwrap();
    assert!(String::from_utf8_lossy(&twin.stderr).contains("cannot lock"));

    while let Some(mut node) = nodes.pop() {
        kill(Pid::from_raw(node.id().unwrap() as i32), Signal::SIGTERM).unwrap();
        assert!(tokio::time::timeout(harness::PATIENCE, node.wait()).await.unwrap().unwrap().success());
    }
}

#[tokio::test]
async fn settings_are_set_by_file_and_flag_and_shown_for_every_node() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "delta.pack_bytes = 8MiB  # Smaller packs.\n").unwrap();
    let config = format!("--config={}", file.path().display());
    let cluster = Cluster::with(&[&config, "--set=fold.gc_interval=1500ms"]).await;

    let sql = "SELECT name, value, default_value, count(DISTINCT node) FROM silt.node_settings
               WHERE name IN ('delta.pack_bytes', 'fold.gc_interval') GROUP BY 1, 2, 3 ORDER BY 1";
    let found = rows(&cluster.client(0).await, sql).await;
    assert_eq!(found, ["delta.pack_bytes|8MiB|32MiB|7", "fold.gc_interval|1500ms|5s|7"]);

    let listed = cluster.silt(&["settings"]).await;
    let line = listed.lines().find(|line| line.starts_with("fold.gc_interval")).unwrap();
    assert_eq!(Vec::from_iter(line.split_whitespace()), ["fold.gc_interval", "5s", "1500ms", "all"]);
}
