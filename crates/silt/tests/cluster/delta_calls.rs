//! Which delta node a query node calls, and how often when its queries are many.

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, rows};
use crate::scans::NO_TOP_UPS;

async fn calls(cluster: &Cluster, node: &str, methods: &[&str]) -> f64 {
    let names = Vec::from_iter(methods.iter().map(|it| format!("silt_rpc_calls_total{{method=\"delta.{it}\"}}")));
    join_all(names.iter().map(|name| cluster.metric(node, name))).await.into_iter().sum()
}

#[tokio::test]
async fn a_query_node_reads_the_delta_in_its_own_zone_while_that_is_up() {
    // The other replica is rightly called by its own zone's top-ups, and once a busy machine has had the near one marked as down.
    let patient = "--set=delta_client.hedge_after=1min,log.down_after=1h";
    let cluster = Cluster::with(&["--zones=3", "--query-nodes=3", NO_TOP_UPS, patient]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1)").await;
    let replicas = rows(&client, "SELECT node FROM silt.tablets WHERE table_name = 't' ORDER BY node").await;
    // Nodes of the same number are in the same zone.
    let client = cluster.client(replicas[0].trim_start_matches("delta-").parse::<usize>().unwrap() - 1).await;
    let write_and_read = async |count: u32| {
        rows(&client, &format!("INSERT INTO t VALUES ({count})")).await;
        assert_eq!(rows(&client, "SELECT max(k) FROM t").await, [count.to_string()]);
    };
    for count in 1..=20 {
        write_and_read(count).await;
    }
    assert!(calls(&cluster, &replicas[0], &["describe"]).await >= 20.0);
    // A call that has had no answer for a second is sent again, to the other replica.
    assert!(calls(&cluster, &replicas[1], &["describe"]).await < 5.0);
    cluster.kill(&replicas[0]).await;
    write_and_read(21).await;
}

#[tokio::test]
async fn past_its_budget_a_node_shares_its_calls_and_every_snapshot_stays_exact() {
    const ROWS: usize = 300;
    const ROUNDS: u32 = 60;
    let settings = "--set=delta_client.max_tail_calls_per_second=2,engine.warming.top_up_interval=1h";
    let cluster = Cluster::with(&["--query-nodes=1", settings]).await;
    let writer = cluster.client(0).await;
    rows(&writer, "ALTER SYSTEM SET folding = off").await;
    rows(&writer, "CREATE TABLE t (k INT PRIMARY KEY, round INT, n INT) WITH (tablets = 2)").await;
    rows(&writer, &format!("INSERT INTO t SELECT k, 0, 0 FROM generate_series(0, {ROWS} - 1) k")).await;

    let (mut random, mut model, mut sums) = (StdRng::seed_from_u64(61), [0; ROWS], vec![0]);
    let writes = Vec::from_iter((1..=ROUNDS).map(|round| {
        let (first, value) = (random.random_range(0..ROWS - 50), random.random_range(1..1000));
        let last = first + random.random_range(0..50);
        model[first..=last].fill(value);
        sums.push(model.iter().sum::<u32>());
        format!("INSERT INTO t SELECT k, {round}, {value} FROM generate_series({first}, {last}) k")
    }));
    let readers = join_all((0..ROUNDS).map(|_| cluster.client(0))).await;
    // Each reader takes its snapshot just after a write, and so lacks something that no earlier one has fetched.
    let (turn, _) = tokio::sync::watch::channel(1);
    let read = async |(round, reader): (u32, _)| {
        turn.subscribe().wait_for(|&turn| turn == round).await.unwrap();
        rows(&writer, &writes[round as usize - 1]).await;
        rows(reader, "SET silt.reuse_aggregates = off; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
        rows(reader, "SELECT count(*) FROM t").await;
        turn.send_replace(round + 1);
        let expected = format!("{round}|{}|{ROWS}", sums[round as usize]);
        assert_eq!(rows(reader, "SELECT max(round), sum(n), count(n) FROM t").await, [expected]);
    };
    let began = std::time::Instant::now();
    join_all((1..).zip(&readers).map(read)).await;

    let methods = ["tails", "growth", "fetch"];
    let made = calls(&cluster, "delta-1", &methods).await + calls(&cluster, "delta-2", &methods).await;
    let hedges = cluster.metric("query-1", "silt_delta_hedges_total").await;
    // A burst, the first calls for each value, and the budget.
    let allowed = 16.0 + 6.0 + 2.0 * began.elapsed().as_secs_f64() + hedges;
    assert!(made <= allowed, "{made} calls for {ROUNDS} queries, where {allowed} were allowed");
}
