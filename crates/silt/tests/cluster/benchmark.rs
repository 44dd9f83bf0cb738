//! The benchmark at its smallest, for its answers and not its speed; and the demo, as a newcomer meets it.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, SILT, eventually, rows_with_retry};

/// These commands start the cluster themselves. They are given the harness's folder and ports, so that it cleans up.
fn command(cluster: &Cluster, arguments: &[&str]) -> Command {
    let mut command = Command::new(SILT);
    command.args(arguments).arg("--dir").arg(&cluster.dir).arg(format!("--port={}", cluster.port));
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

#[tokio::test]
async fn every_answer_of_the_smoke_run_is_right() {
    let cluster = Cluster::prepare(&[]).await;
    let file = cluster.dir.join("report.json");
    let output = command(&cluster, &["bench", "--size=smoke"]).arg("--json").arg(&file).output();
    let output = timeout(5 * PATIENCE, output).await.expect("the benchmark did not end").unwrap();
    let printed = [output.stderr, output.stdout].concat();
    let printed = String::from_utf8_lossy(&printed);
    assert!(output.status.success(), "{printed}");

    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert_eq!(report["rules"][0]["passed"], true, "{printed}");
    assert!(report["answers_checked"].as_u64().unwrap() > 100, "{printed}");
    assert!(report["changes_per_second"].as_f64().unwrap() > 0.0, "{printed}");
    assert!(report["cpu_us_a_change"]["roles"]["query"].as_f64().unwrap() > 0.0, "{printed}");
    assert!(report["cpu_ms_a_dashboard"]["total"].is_f64(), "{printed}");
    // A busy machine may make a client try again, or give up waiting. Any other error is a refusal of good SQL.
    let is_transient = |what: &String| ["40001", "40003", "53000", "08006"].iter().any(|code| what.ends_with(code));
    assert!(report["errors"].as_object().unwrap().keys().all(is_transient), "{printed}");
}

/// Carries out a tiny side run. A busy machine may fail any verdict on speed, so the exit status need only agree with the
/// verdicts. Returns the names of the side run's own verdicts, and whether each passed.
async fn tiny_side_run(options: &str) -> Vec<(String, bool)> {
    let cluster = Cluster::prepare(&[]).await;
    let file = cluster.dir.join("report.json");
    let mut command = command(&cluster, &["bench", "--size=smoke", "--orders=20000", "--tables=4", "--warm-up=2"]);
    let output = command.arg("--json").arg(&file).args(options.split(' ')).output();
    let output = timeout(5 * PATIENCE, output).await.expect("the benchmark did not end").unwrap();
    let printed = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    println!("{printed}");

    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let verdicts = |kind: &str| {
        let verdict = |it: &serde_json::Value| (it["name"].as_str().unwrap().to_owned(), it["passed"] == true);
        Vec::from_iter(report[kind].as_array().unwrap().iter().map(verdict))
    };
    let (rules, targets) = (verdicts("rules"), verdicts("targets"));
    assert!(rules[0].1 && report["answers_checked"].as_u64().unwrap() > 50, "an answer was wrong, or there were few");
    assert_eq!(output.status.success(), rules.iter().chain(&targets).all(|(_, passed)| *passed));
    targets
}

#[tokio::test]
async fn every_answer_is_right_while_the_fleet_is_resized_and_a_joiner_and_a_leaver_are_killed() {
    // So small a table is loaded at once. The changes last long enough for the kills because they are slow to begin.
    let options = "--run=rescale --fleets=2,5,2 --measure=6 --kill-halfway -- --set=rosters.gather_quiet=10s";
    let verdicts = tiny_side_run(options).await;
    let count = |start: &str| verdicts.iter().filter(|(name, _)| name.starts_with(start)).count();
    assert_eq!((count("The worst dashboard"), count("A node is killed")), (2, 0), "a change or a kill was missed");
    assert!(verdicts.contains(&("No node dies unasked".to_owned(), true)));
}

#[tokio::test]
async fn every_answer_of_a_shuffle_is_right_while_a_node_stalls_crawls_and_dies() {
    let options = "--run=slow-node --query-nodes=3 --measure=20 --session-setting=silt.distribute=shuffle";
    let verdicts = tiny_side_run(options).await;
    assert_eq!(verdicts.iter().filter(|(name, _)| name.starts_with("The p99 with a node")).count(), 3);
}

#[tokio::test]
async fn every_answer_that_viewers_get_from_declared_views_is_right() {
    let verdicts = tiny_side_run("--run=viewers --views --measure=8").await;
    assert_eq!(
        Vec::from_iter(verdicts.iter().map(|it| &it.0)),
        ["Viewers' p99 under 500 ms", "Analysts' p99 under 1 s"]
    );
}

#[tokio::test]
async fn every_answer_from_declared_views_is_right_while_all_query_nodes_are_replaced() {
    let verdicts = tiny_side_run("--run=model --views --measure=12 --dashboards=1").await;
    assert_eq!(verdicts.iter().filter(|(name, _)| name.starts_with("Dashboard p99")).count(), 3);
}

#[tokio::test]
async fn every_answer_of_a_table_that_was_bulk_loaded_and_aged_is_right() {
    // Folds and compactions would rewrite the whole of so small a table, and leave no dead row.
    let options = "--run=model --bulk-load --views --measure=12 --dashboards=1 \
        -- --set=fold.small_tablet_bytes=0,fold.min_file_bytes=64KiB,fold.fan_in=100";
    let verdicts = tiny_side_run(options).await;
    assert!(verdicts.contains(&("A seventh of the stored orders are dead".to_owned(), true)));
    assert_eq!(verdicts.iter().filter(|(name, _)| name.starts_with("Dashboard p99")).count(), 3);
}

#[tokio::test]
async fn every_answer_of_the_second_workload_is_right() {
    let cluster = Cluster::prepare(&[]).await;
    let file = cluster.dir.join("report.json");
    let output = command(&cluster, &["bench", "--workload=visits", "--size=smoke"]).arg("--json").arg(&file).output();
    let output = timeout(5 * PATIENCE, output).await.expect("the benchmark did not end").unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert!(report["valid"] == true && report["answers_checked"].as_u64().unwrap() > 0, "{report}");
}

#[tokio::test]
async fn the_demo_streams_orders_and_stops_its_cluster_on_ctrl_c() {
    let cluster = Cluster::prepare(&[]).await;
    let mut demo = command(&cluster, &["demo"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    let invitation = format!("psql -h 127.0.0.1 -p {} -U silt silt", cluster.port);
    let invited = async { while lines.next_line().await.unwrap().expect("the demo ended").trim() != invitation {} };
    timeout(3 * PATIENCE, invited).await.expect("no psql line");

    let client = cluster.client(0).await;
    let newest = async || rows_with_retry(&client, "SELECT max(order_id) FROM orders").await;
    let first = newest().await;
    eventually("a new order", async || (newest().await != first).then_some(())).await;

    kill(Pid::from_raw(demo.id().unwrap() as i32), Signal::SIGINT).unwrap();
    assert!(timeout(PATIENCE, demo.wait()).await.expect("the demo did not stop").unwrap().success());
    let status = cluster.status().await;
    assert!(status.nodes.iter().all(|node| node.pid.is_none()) && status.emulator.unwrap().pid.is_none());
}

#[tokio::test]
async fn a_run_on_a_cluster_elsewhere_is_watched_and_can_be_resumed() {
    let cluster = Cluster::with(&["--store=emulator", "--calm"]).await;
    let (file, emulator) = (cluster.dir.join("report.json"), cluster.status().await.emulator.unwrap().url);
    let bench = async |options: &[&str]| {
        let mut command = Command::new(SILT);
        command.args("bench --size=smoke --seed=1 --orders=20000 --random-keys --warm-up=0 --measure=2".split(' '));
        command.args([format!("--connect=127.0.0.1:{}", cluster.port), format!("--emulator={emulator}")]);
        let output = command.arg("--json").arg(&file).args(options).kill_on_drop(true).output();
        let output = timeout(3 * PATIENCE, output).await.expect("the benchmark did not end").unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));
        serde_json::from_slice::<serde_json::Value>(&std::fs::read(&file).unwrap()).unwrap()
    };
    assert_eq!(bench(&["--skip-tables"]).await["plan"]["resumed_at"], 0);
    let second = bench(&["--skip-load", "--at-once=2", "--compare-one-in=2"]).await;
    assert!(second["plan"]["resumed_at"].as_u64().unwrap() > 0);
    assert!(second["answers_checked"].as_u64().unwrap() >= 16);
    assert!(second["roles"]["delta"]["peak_memory_bytes"].as_u64().unwrap() > 0);
    assert!(second["timeline"][0]["objects"].as_f64().unwrap() > 0.0);
}
