//! No query waits for another's client or for its own unread rows, and one that is cancelled stops.

use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::Client;

use crate::harness::{Cluster, error_code, eventually, rows, try_rows};
use crate::scans::fill;

async fn with_table(options: &[&str], rows_in_it: u32) -> (Cluster, Client) {
    let cluster = Cluster::with(options).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "t", 0..rows_in_it).await;
    rows(&client, "CHECKPOINT").await;
    (cluster, client)
}

/// A client of `query-1` whose queries all give work to `query-2`.
async fn spreading(cluster: &Cluster, mode: &str) -> Client {
    let client = cluster.client(0).await;
    rows(&client, &format!("SET silt.distribute = {mode}; SET silt.reuse_aggregates = off")).await;
    eventually("query-2 to take work", async || {
        rows(&client, "SELECT sum(k) FROM t").await;
        (cluster.metric("query-2", "silt_query_tasks_total").await > 0.0).then_some(())
    })
    .await;
    client
}

async fn open_cursor(client: &Client, sql: &str) {
    rows(client, &format!("BEGIN; DECLARE c CURSOR FOR {sql}")).await;
    assert_eq!(rows(client, "FETCH 1 FROM c").await.len(), 1);
}

/// Each partition of the window has its own values of `w`, so the merge reads them one after another.
#[tokio::test]
async fn a_merge_gets_the_partition_that_it_wants_however_much_the_others_have_to_send() {
    let options = ["--query-nodes=2", "--query-memory=8GiB", "--set=engine.threads=4"];
    let (cluster, _) = with_table(&options, 400_000).await;
    let client = spreading(&cluster, "shuffle").await;
    let numbered = "SELECT w, k, row_number() OVER (PARTITION BY w ORDER BY k) AS r FROM t";
    let sql = format!("SELECT w, r, repeat(w, 500) || r FROM ({numbered}) n ORDER BY w, k OFFSET 399999");
    assert!(rows(&client, &format!("EXPLAIN {sql}")).await.concat().contains("NetworkCoalesceExec"));
    assert_eq!(rows(&client, &sql).await, [format!("w9|40000|{}40000", "w9".repeat(500))]);
}

#[tokio::test]
async fn unread_results_of_queries_in_stages_hold_up_no_other() {
    let (cluster, _) = with_table(&["--query-nodes=2", "--query-memory=8GiB", "--set=engine.threads=2"], 20_000).await;
    let mut readers = Vec::new();
    for _ in 0..8 {
        let reader = spreading(&cluster, "shuffle").await;
        open_cursor(&reader, "SELECT a.k, b.k, a.v, b.v FROM t a JOIN t b ON a.w = b.w").await;
        readers.push(reader);
    }
    until_idle(&cluster, "query-2").await;
    let client = spreading(&cluster, "shuffle").await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t a JOIN t b ON a.k = b.k + 1").await, ["19999"]);
    assert_eq!(rows(&readers[0], "FETCH 100000 FROM c").await.len(), 100_000);
}

/// Waits until a node has used next to no CPU for a second, and has no thread that is waiting for some.
async fn until_idle(cluster: &Cluster, node: &str) {
    let threads = format!("/proc/{}/task", cluster.node(node).await.pid.unwrap());
    let is_runnable = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains("-query) R"))
    };
    let is_idle = async || {
        for _ in 0..10 {
            if std::fs::read_dir(&threads).unwrap().flatten().any(is_runnable) {
                return None;
            }
            sleep(Duration::from_millis(20)).await;
        }
        Some(())
    };
    eventually(&format!("{node} to stop computing"), is_idle).await;
}

#[tokio::test]
async fn a_join_that_finds_no_rows_stops_on_every_node_when_it_is_cancelled() {
    let (cluster, _) = with_table(&["--query-nodes=2", "--set=engine.threads=2"], 400_000).await;
    for mode in ["never", "shuffle"] {
        let client = spreading(&cluster, "always").await;
        rows(&client, &format!("SET silt.distribute = {mode}; SET statement_timeout = '2s'")).await;
        let none_pass = "md5(repeat(a.w, 20) || a.k || b.k) = ''";
        for condition in [none_pass.to_owned(), format!("length(a.w) = length(b.w) AND {none_pass}")] {
            assert_eq!(
                error_code(&client, &format!("SELECT count(*) FROM t a JOIN t b ON {condition}")).await,
                "57014"
            );
            for node in ["query-1", "query-2"] {
                until_idle(&cluster, node).await;
            }
        }
    }
}

#[tokio::test]
async fn a_query_that_stalls_fails_and_one_that_is_slow_or_unread_does_not() {
    // A busy machine can silence a worker for seconds. But one that computes for fifteen must answer its probes meanwhile.
    let timeouts = ["--set=engine.stall_timeout=5s,engine.worker_timeout=10s", "--set=store.request_timeout=1h"];
    let options = [&["--query-nodes=2", "--store=emulator", "--calm"][..], &timeouts].concat();
    let (cluster, _) = with_table(&options, 20_000).await;
    let reader = spreading(&cluster, "shuffle").await;
    open_cursor(&reader, "SELECT a.k, b.k FROM t a JOIN t b ON a.k % 10 = b.k % 10").await;

    // It reads its blocks at once, and then only computes.
    let client = spreading(&cluster, "shuffle").await;
    rows(&client, "SET statement_timeout = '15s'").await;
    let slow = "SELECT count(*) FROM t a JOIN t b ON md5(repeat('x', 2000) || a.k || b.k) = ''";
    assert_eq!(error_code(&client, slow).await, "57014");
    assert_eq!(cluster.metric("query-1", "silt_query_stalls_total").await, 0.0);
    assert_eq!(rows(&reader, "FETCH 100000 FROM c").await.len(), 100_000);

    assert_eq!(cluster.metric("query-1", "silt_query_failed_attempts_total").await, 0.0);

    rows(&client, "RESET statement_timeout").await;
    rows(&client, "CREATE TABLE cold (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "cold", 0..3000).await;
    rows(&client, "CHECKPOINT").await;
    cluster.faults(r#"{"outage": true}"#).await;
    let error = try_rows(&client, "SELECT max(w) FROM cold").await.unwrap_err();
    let error = error.as_db_error().unwrap();
    let (_, on_the_worker) = error.message().split_once("on query-2 for").unwrap_or_else(|| panic!("{error}"));
    assert!(error.code().code() == "40001" && on_the_worker.contains("of table cold"), "{error}");
}

/// A query may also use what it could leave behind in the node's caches, so those are small too.
const LITTLE_MEMORY: &str = "--set=engine.memory_bytes=64MiB,engine.threads=2,\
                             engine.reuse_bytes=1MiB,engine.layout_bytes=1MiB,engine.bloom_bytes=1MiB";

/// The second half of the union waits for the store until the first has filled every buffer, and then runs out of memory.
#[tokio::test]
async fn a_task_that_fails_is_dropped_although_its_client_is_idle() {
    let options = ["--query-nodes=2", "--store=emulator", "--calm", "--set=store.request_timeout=1h", LITTLE_MEMORY];
    let (cluster, _) = with_table(&options, 20_000).await;
    let client = spreading(&cluster, "shuffle").await;
    // The worker reads one half of each file, and which half depends on the order of the roster.
    for (table, keys) in [("low", "k < 1000"), ("high", "k >= 2000")] {
        rows(&client, &format!("CREATE TABLE {table} (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 1)"))
            .await;
        fill(&client, table, 0..3000).await;
        rows(&client, "CHECKPOINT").await;
        rows(&client, "SELECT max(k) FROM t").await;
        let huge = "md5(w || (SELECT repeat('x', 400000) FROM t LIMIT 1)) = ''";
        let failing = format!("SELECT k, v FROM {table} WHERE CASE WHEN {keys} THEN {huge} END");
        let long = "SELECT a.k, b.k FROM t a JOIN t b ON a.k % 10 = b.k % 10";
        cluster.faults(r#"{"outage": true}"#).await;
        open_cursor(&client, &format!("{long} UNION ALL {failing}")).await;
        until_idle(&cluster, "query-2").await;
        cluster.faults("{}").await;

        let has_no_tasks = async || cluster.metric("query-2", "silt_query_task_partitions").await == 0.0;
        eventually("the tasks to be dropped", async || has_no_tasks().await.then_some(())).await;
        assert_eq!(error_code(&client, "FETCH ALL FROM c").await, "53200");
        rows(&client, "ROLLBACK").await;
    }
    assert_eq!(cluster.metric("query-2", "silt_memory_queries_failed_total").await, 1.0);
}

/// As above, but in a gather. The worker is slow to make its first page of the join, and by then the coordinator's own rows
/// have filled every buffer. So nobody reads that page, and the attempt never comes to rely on the worker.
#[tokio::test]
async fn a_task_that_fails_is_dropped_although_its_first_page_is_unread() {
    let options = ["--query-nodes=2", "--store=emulator", "--calm", "--set=store.request_timeout=1h", LITTLE_MEMORY];
    let (cluster, _) = with_table(&options, 100).await;
    let client = spreading(&cluster, "always").await;
    let create = async |table: &str, count| {
        rows(&client, &format!("CREATE TABLE {table} (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 1)"))
            .await;
        fill(&client, table, 0..count).await;
        rows(&client, "CHECKPOINT").await;
    };
    create("build", 1000).await;
    create("probe", 8000).await;
    for (table, keys) in [("low", "k < 1000"), ("high", "k >= 7000")] {
        create(table, 8000).await;
        rows(&client, "SELECT max(b.w || p.w) FROM build b JOIN probe p ON b.k = p.k").await;
        let slow = "levenshtein(repeat(p.w, 500), repeat('y', 1000)) > 0";
        let passes = format!("CASE WHEN p.{keys} AND p.k % 10 = 0 THEN {slow} ELSE true END");
        // Without their limits, the halves of the union would run in stages.
        let join = "build b JOIN probe p ON length(b.w) = length(p.w)";
        let long = format!("SELECT p.k, b.k FROM {join} WHERE {passes} LIMIT 100000000");
        // Each row makes 400 kB. A constant of that size would get short batches, and fit.
        let tenth = format!("({})", ["rpad(w, 4000)"; 10].join(" || "));
        let huge = format!("md5({}) = ''", [&*tenth; 10].join(" || "));
        let failing = format!("SELECT k, v FROM {table} WHERE CASE WHEN {keys} THEN {huge} END LIMIT 100000000");
        let union = format!("SELECT * FROM ({long}) l(a, b) UNION ALL ({failing})");
        let plan = rows(&client, &format!("EXPLAIN {union}")).await.concat();
        assert!(plan.matches("GatherExec").count() == 2 && plan.find("table=build") < plan.find("table=probe"));
        cluster.faults(r#"{"outage": true}"#).await;
        open_cursor(&client, &union).await;
        until_idle(&cluster, "query-2").await;
        cluster.faults("{}").await;

        let has_no_tasks = async || cluster.metric("query-2", "silt_query_task_partitions").await == 0.0;
        eventually("the tasks to be dropped", async || has_no_tasks().await.then_some(())).await;
        assert_eq!(error_code(&client, "FETCH ALL FROM c").await, "53200");
        rows(&client, "ROLLBACK").await;
    }
    assert_eq!(cluster.metric("query-2", "silt_memory_queries_failed_total").await, 1.0);
}

#[tokio::test]
async fn one_long_call_of_a_function_stops_on_every_node_when_it_is_cancelled() {
    let (cluster, _) = with_table(&["--query-nodes=2", "--set=engine.threads=2"], 2).await;
    let client = spreading(&cluster, "always").await;
    rows(&client, "SET statement_timeout = '1s'").await;
    for call in [
        "regexp_count(repeat('a', 3000000 + N), 'a*b|a')",
        "levenshtein(repeat('a', 3000000 + N), repeat('b', 3000000))",
        "string_to_array(repeat('a', 900000 + N) || 'b', NULL) @> string_to_array(repeat('b', 900000), NULL)",
        "('[' || repeat('0,', 300000 + N) || '1]')::jsonb @> ('[' || repeat('1,', 300000) || '1]')::jsonb",
        "repeat('a', 20000000 + N) ILIKE '%' || repeat('a_', 30000) || 'b'",
        "repeat('a', 20000000 + N) ~ (repeat('.*a.', 400) || 'a.{250}[bc]')",
    ] {
        // The first is computed while the query is planned, and the second by its tasks.
        for n in ["0", "k::int"] {
            let sql = format!("SELECT count({}) FROM t", call.replace(" N)", &format!(" {n})")));
            assert_eq!(error_code(&client, &sql).await, "57014", "{sql}");
            for node in ["query-1", "query-2"] {
                until_idle(&cluster, node).await;
            }
        }
    }

    for aggregate in ["stddev", "sum"] {
        let frame = format!("{aggregate}(g::float8) OVER (ORDER BY g ROWS BETWEEN 1 FOLLOWING AND 900000 FOLLOWING)");
        let sql = format!("SELECT max(x) FROM (SELECT {frame} x FROM generate_series(1, 1000000) g) t");
        assert_eq!(error_code(&client, &sql).await, "57014", "{sql}");
        until_idle(&cluster, "query-1").await;
    }

    // These need not be stopped, since they are linear.
    rows(&client, "RESET statement_timeout").await;
    let (text, letters) = ("repeat('a', 2000000) || 'z'", "repeat('b', 2000000) || 'aa'");
    let translated =
        format!("translate({text}, {letters}, repeat('c', 2000000) || 'de') = repeat('d', 2000000) || 'z'");
    let trimmed = format!("btrim({text}, {letters}), ltrim(({text})::bytea, ({letters})::bytea)");
    let sql = format!("SELECT {translated}, {trimmed}, levenshtein('kitten', 'sitting'), levenshtein('', 'é')");
    assert_eq!(rows(&client, &sql).await, [r"t|z|\x7a|3|1"]);
    let keys = "string_to_array(repeat('b,', 300000), ',')";
    let sql = format!(
        r#"SELECT ('[' || repeat('"b",', 300000) || '1]')::jsonb - {keys}, '{{"a": 1, "b": 2}}'::jsonb - {keys}"#
    );
    assert_eq!(rows(&client, &sql).await, [r#"[1]|{"a": 1}"#]);
}

#[tokio::test]
async fn casts_that_nest_once_their_projections_are_merged_are_planned() {
    let (_cluster, client) = with_table(&["--query-nodes=1"], 2).await;
    rows(&client, "SET statement_timeout = '2min'").await;
    let level = |below| format!("SELECT ((x > 1) IS NOT TRUE)::int x FROM ({below}) t");
    let sql = (0..40).fold("SELECT g x FROM generate_series(1, 2) g".to_owned(), |below, _| level(below));
    assert_eq!(rows(&client, &sql).await, ["1", "1"]);
}

/// The node has memory to spare, but the cursors' joins hold its whole budget for operators.
#[tokio::test]
async fn idle_cursors_give_up_the_budget_that_another_query_keeps_asking_for() {
    let options = ["--query-nodes=1", "--set=engine.memory_bytes=64MiB,engine.threads=2"];
    let (cluster, client) = with_table(&options, 100_000).await;
    let join = "SELECT a.k, b.k FROM t a JOIN t b ON a.k % 1000 = b.k % 1000";
    let larger = "SELECT count(*), max(a.w || b.w) FROM t a JOIN t b ON a.k = b.k + 1";
    let is_refused = async |client: &tokio_postgres::Client, sql: &str| {
        let error = try_rows(client, sql).await.err();
        error.inspect(|error| assert_eq!(error.code().unwrap().code(), "53000", "{sql}: {error:?}")).is_some()
    };
    let mut readers = Vec::new();
    for attempt in 0.. {
        assert!(attempt < 100);
        let reader = cluster.client(0).await;
        if !is_refused(&reader, &format!("BEGIN; DECLARE c CURSOR FOR {join}; FETCH 1 FROM c")).await {
            readers.push(reader);
        } else if is_refused(&client, larger).await {
            break;
        }
    }
    let answer = eventually("the cursors to make room", async || try_rows(&client, larger).await.ok()).await;
    assert_eq!(answer, ["99999|w9w8"]);
    // Each cursor has a timer of its own, so any of them may be the first to go, and then there is room.
    let mut has_one_given_up = false;
    for reader in &readers {
        if let Err(error) = try_rows(reader, "FETCH 200000 FROM c").await {
            let error = error.as_db_error().unwrap();
            assert_eq!(error.code().code(), "53000");
            has_one_given_up |= error.message().contains("this unread result");
        }
    }
    assert!(has_one_given_up);
}
