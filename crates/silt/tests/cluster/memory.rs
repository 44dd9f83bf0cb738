//! A query stays within its memory or fails with `53200`, as the kernel sees it: by the node's peak resident size.

use tokio_postgres::Client;

use crate::harness::{Cluster, error_code, eventually, is_crowded_out, rows, try_rows, try_rows_alone};

const QUERY_MIB: u64 = 128;
/// What the limit does not cover: batches on their way between operators, code, stacks and the allocator's slack.
const SLACK_MIB: u64 = 128;

/// A cluster whose queries may each hold [`QUERY_MIB`] on a node. It has a fact table `g` and a dimension `dim`.
async fn star_schema(query_nodes: usize) -> (Cluster, Client) {
    let memory = format!("--set=engine.memory_bytes={}", (2 * QUERY_MIB) << 20);
    let nodes = format!("--query-nodes={query_nodes}");
    let mut cluster = Cluster::prepare(&[&nodes, &memory, "--set=engine.threads=4"]).await;
    // Otherwise one query would be given the memory that an earlier one freed, and its own growth would not show.
    cluster.set_variable("MIMALLOC_PURGE_DELAY", "0");
    cluster.up().await;
    let client = cluster.client(0).await;
    for statement in [
        "CREATE TABLE g (id INT PRIMARY KEY, k INT)",
        "CREATE TABLE dim (k INT PRIMARY KEY, name TEXT)",
        "INSERT INTO g SELECT i, i % 5 FROM generate_series(1, 400000) s(i)",
        "INSERT INTO dim SELECT i, 'a name of over 12 bytes ' || i FROM generate_series(0, 4) s(i)",
    ] {
        rows(&client, statement).await;
    }
    (cluster, client)
}

fn star_join(dimensions: usize) -> String {
    let joins = String::from_iter((0..dimensions).map(|n| format!(" JOIN dim d{n} ON d{n}.k = g.k")));
    format!("SELECT d0.name, count(*) FROM g{joins} GROUP BY 1 ORDER BY 1 LIMIT 1")
}

/// Runs a query on the only query node, and returns its rows or its SQLSTATE. It panics if the node grew too much.
async fn within_memory(cluster: &Cluster, client: &Client, sql: &str) -> String {
    let process = format!("/proc/{}", cluster.node("query-1").await.pid.unwrap());
    let peak_mib = || {
        let status = std::fs::read_to_string(format!("{process}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    // This sets the peak back to the present size.
    std::fs::write(format!("{process}/clear_refs"), "5").unwrap();
    let most_mib = peak_mib() + QUERY_MIB + SLACK_MIB;
    let mut answer = std::pin::pin!(try_rows_alone(client, sql));
    loop {
        // It looks while the query runs, so that a failure does not take the whole machine's memory.
        let answer = tokio::time::timeout(std::time::Duration::from_millis(20), &mut answer).await;
        assert!(peak_mib() <= most_mib, "the node reached {} MiB, past {most_mib}, in {sql}", peak_mib());
        match answer {
            Ok(Ok(rows)) => return rows.join(" "),
            Ok(Err(error)) => return error.code().unwrap_or_else(|| panic!("{sql}: {error:?}")).code().to_owned(),
            Err(_) => {}
        }
    }
}

#[tokio::test]
async fn a_star_join_builds_on_its_dimensions_and_is_bounded_even_if_it_does_not() {
    let (cluster, client) = star_schema(1).await;
    // A plan lists each join's build side before its probe side.
    let scanned_tables = async || {
        let plan = rows(&client, &format!("EXPLAIN {}", star_join(5))).await;
        Vec::from_iter(plan.iter().filter_map(|line| Some(line.split_once("table=")?.1.split_once(',')?.0.to_owned())))
    };
    assert_eq!(scanned_tables().await, ["dim", "dim", "dim", "dim", "dim", "g"]);
    assert_eq!(within_memory(&cluster, &client, &star_join(5)).await, "a name of over 12 bytes 0|80000");

    rows(&client, "SET silt.join_sides = worst").await;
    assert_eq!(scanned_tables().await, ["g", "dim", "dim", "dim", "dim", "dim"]);
    assert_eq!(within_memory(&cluster, &client, &star_join(6)).await, "a name of over 12 bytes 0|80000");
    assert_eq!(within_memory(&cluster, &client, &star_join(30)).await, "a name of over 12 bytes 0|80000");
}

#[tokio::test]
async fn every_operator_stays_within_the_limit_or_fails() {
    let (cluster, client) = star_schema(1).await;
    let numbers = "generate_series(1, 100000000) s(i)";
    let texts = &format!("(SELECT i, (i || repeat('x', 200))::text AS t FROM {numbers}) texts");
    let window = |call: &str, from: &str| format!("SELECT max(length(w::text)) FROM (SELECT {call} w FROM {from}) q");
    let too_large = [
        format!("SELECT max(i + j) FROM {numbers}, generate_series(1, 100000000) t(j)"),
        format!("SELECT array_agg(t) FROM {texts}"),
        format!("SELECT string_agg(t, ',') FROM {texts}"),
        format!("SELECT array_agg(t) FROM {texts} GROUP BY i % 10"),
        format!("SELECT string_agg(t, ',') FROM {texts} GROUP BY i % 1000"),
        window("sum(i) OVER ()", numbers),
        window("lag(t, 90000000) OVER ()", texts),
        window("lead(t, 90000000) OVER ()", texts),
        window("array_agg(i) OVER (ORDER BY i)", "generate_series(1, 100000::bigint) s(i)"),
        window("array_agg(i) OVER ()", "generate_series(1, 20000::bigint) s(i)"),
        window("string_agg(i::text, ',') OVER (ORDER BY i)", "generate_series(1, 100000::bigint) s(i)"),
        "SELECT max(a[n]) FROM (SELECT a, unnest(a) n FROM (SELECT array_agg(i) a FROM generate_series(1, 20000::bigint) s(i)) p) q"
            .to_owned(),
        "SELECT max(md5(repeat(i::text, 10000000))) FROM generate_series(100000, 100001) s(i)".to_owned(),
        "WITH RECURSIVE r (t) AS (SELECT 'a text of over 12 bytes' UNION ALL SELECT t FROM r, dim) SELECT max(t) FROM r"
            .to_owned(),
    ];
    for sql in too_large {
        assert_eq!(within_memory(&cluster, &client, &sql).await, "53200", "{sql}");
    }

    let joined =
        "SELECT max(i + j) FROM generate_series(1, 15000000) s(i) JOIN generate_series(1, 15000000) t(j) ON i = j";
    assert_eq!(within_memory(&cluster, &client, joined).await, "30000000");

    // A long limit spills, and wide results come in short batches.
    let texts = "(SELECT (i || repeat('x', 200))::text AS t FROM generate_series(1000000, 1999999) s(i)) texts";
    let limited = format!("SELECT left(max(t), 8) FROM (SELECT t FROM {texts} ORDER BY t LIMIT 900000) q");
    assert_eq!(within_memory(&cluster, &client, &limited).await, "1899999x");
    let wide = "SELECT sum(length(repeat(i::text, 4000))) FROM generate_series(100000, 149999) s(i)";
    assert_eq!(within_memory(&cluster, &client, wide).await, "1200000000");

    // A window holds only a few of its partitions at a time. These cross the edges of batches.
    let sums = "SELECT i / 3 AS part, sum(i) OVER (PARTITION BY i / 3) AS total FROM generate_series(0, 2999999) s(i)";
    let right = format!("SELECT count(*) FROM ({sums}) q WHERE total = 9 * part + 3");
    assert_eq!(within_memory(&cluster, &client, &right).await, "3000000");
}

/// A spread query's stages run as separate tasks. Each join here is in a stage of its own, because its key differs
/// from the last one's, and all of their hash tables are held at once.
#[tokio::test]
async fn the_tasks_of_a_spread_query_share_one_limit_on_each_node() {
    let (_cluster, client) = star_schema(2).await;
    rows(&client, "SET silt.distribute = shuffle").await;
    let chain = |result: &str, joins: usize| {
        let join = |n| format!(" JOIN g g{n} ON g{n}.id = g{}.id + 1", n - 1);
        format!("SELECT {result} FROM g g0{}", String::from_iter((1..=joins).map(join)))
    };
    assert_eq!(rows(&client, &chain("count(*)", 2)).await, ["399998"]);
    // The joins spill, but their tasks still hold tables while the aggregate, which cannot, grows.
    let error = try_rows(&client, &chain("length(string_agg(repeat(g0.id::text, 400), ''))", 8)).await.unwrap_err();
    let message = error.as_db_error().unwrap().message();
    let held_mib = |after: &str| -> u64 {
        let rest = message.split_once(after).unwrap_or_else(|| panic!("{message}")).1;
        rest.split(' ').next().unwrap().parse().unwrap()
    };
    // With a limit for each task, the node would hold the other tasks' tables beside what this one does.
    assert!(held_mib("all queries ").abs_diff(held_mib("the query holds ")) < QUERY_MIB / 16, "{message}");
    // Working memory may take a query to half as much again as its limit, until its joins have spilled.
    assert!(held_mib("all queries ") <= QUERY_MIB * 3 / 2, "{message}");
}

#[tokio::test]
async fn the_last_query_in_stages_leaves_no_memory_reserved() {
    let (_cluster, client) = star_schema(2).await;
    rows(&client, "SET silt.distribute = shuffle").await;
    let joined = "SELECT count(*) FROM g a JOIN g b ON a.id::text || repeat('x', 20) = b.id::text || repeat('x', 20)";
    assert_eq!(rows(&client, joined).await, ["400000"]);

    // The error of a query that is out of memory says how much it holds, and how much all the node's queries do.
    rows(&client, "SET silt.distribute = never").await;
    let greedy = "SELECT length(string_agg(repeat(i::text, 200), '')) FROM generate_series(1, 1000000) s(i)";
    eventually("the tasks' memory to be freed", async || {
        let error = try_rows(&client, greedy).await.unwrap_err();
        let message = error.as_db_error().unwrap().message();
        let mib_after = |words: &str| message.split_once(words).expect(message).1.split(' ').next().unwrap();
        (mib_after("the query holds ") == mib_after("all queries ")).then_some(())
    })
    .await;
}

/// Several inputs of one exchange spill at once here, which used to deadlock it. A query that stands still for a minute fails. One that is
/// only slow does not, so this waits without a limit.
#[tokio::test]
async fn queries_whose_exchanges_spill_come_to_an_end() {
    let cluster =
        Cluster::with(&["--query-nodes=1", "--set=engine.memory_bytes=100000000,engine.stall_timeout=60s"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)").await;
    rows(&client, "INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 3000000) s(i)").await;
    rows(&client, "CHECKPOINT").await;
    let ask = async |sql: &str| {
        let client = cluster.client(0).await;
        match client.query_one(sql, &[]).await {
            Ok(found) => assert_eq!(found.get::<_, i64>(0), 3_000_000, "{sql}"),
            Err(error) if is_crowded_out(&error) => {}
            Err(error) => assert_eq!(error.code().map(|state| state.code()), Some("53200"), "{sql}: {error:?}"),
        }
    };
    let distinct = "SELECT count(DISTINCT x) FROM t";
    let grouped = "SELECT count(*) FROM (SELECT x, array_agg(k) ks FROM t GROUP BY x) g WHERE cardinality(ks) = 1";
    for _ in 0..3 {
        futures::future::join_all([distinct, grouped, distinct, grouped].map(ask)).await;
    }
}

#[tokio::test]
async fn a_query_with_no_more_room_to_spill_is_told_that_the_disk_is_full() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.memory_bytes=32MiB,engine.spill_bytes=1MiB"]).await;
    let sort = "SELECT g FROM generate_series(1, 3000000) g ORDER BY g % 1000003";
    assert_eq!(error_code(&cluster.client(0).await, sort).await, "53100");
}

/// Together they want several times the node's budget. Each may be told to retry, since a starved query can seem idle.
#[tokio::test]
async fn large_joins_and_aggregates_finish_side_by_side() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.memory_bytes=48MiB,engine.threads=2"]).await;
    let side = "(SELECT i, repeat(md5(i::text), 3) AS x FROM generate_series(1, 300000) s(i))";
    let queries = [
        format!("SELECT count(*) FROM {side} a JOIN {side} b USING (i) WHERE a.x <= b.x"),
        format!("SELECT count(*) FROM {side} a FULL JOIN {side} b USING (x) WHERE coalesce(a.i, b.i) > 0"),
        format!("SELECT count(*) FROM (SELECT x FROM {side} a INTERSECT SELECT x FROM {side} b) both_sides"),
        format!("SELECT count(DISTINCT x) FROM {side} a"),
        format!("SELECT count(*) FROM (SELECT array_agg(i) ks FROM {side} a GROUP BY x) g WHERE cardinality(ks) = 1"),
    ];
    let ask = async |sql: &String| {
        let answer = try_rows_alone(&cluster.client(0).await, sql).await;
        assert_eq!(answer.unwrap_or_else(|error| panic!("{sql}: {error:?}")), ["300000"], "{sql}");
    };
    futures::future::join_all(queries.iter().map(ask)).await;
}

#[tokio::test]
async fn a_join_whose_broadcast_is_too_large_is_shuffled() {
    let cluster = Cluster::with(&["--query-nodes=2", "--set=engine.memory_bytes=32MiB,engine.threads=2"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)").await;
    rows(&client, "INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 400000) s(i)").await;
    rows(&client, "SET silt.distribute = shuffle; SET silt.key_filters = off").await;
    // No two nodes would draw the same numbers, so this side cannot be read by each for itself.
    let built = "(SELECT x, repeat(x, 2) AS long FROM t WHERE random() < 2)";
    let join = format!("SELECT count(*) FROM {built} a JOIN t b USING (x) WHERE long = repeat(b.x, 2) OR b.k = 0");
    assert!(rows(&client, &format!("EXPLAIN {join}")).await.concat().contains("BroadcastExec"));
    assert_eq!(try_rows_alone(&client, &join).await.unwrap(), ["400000"]);
    assert!(cluster.metric("query-1", "silt_query_broadcast_restarts_total").await >= 1.0);
}
