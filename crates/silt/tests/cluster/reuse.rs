//! Queries give the same answers from summaries as they do from rows, whatever has happened since those were made.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows};

const TABLES: &str = "
    CREATE TABLE facts (id BIGINT PRIMARY KEY, at TIMESTAMP NOT NULL, zoned TIMESTAMPTZ, tiny SMALLINT NOT NULL, mid INT,
        rare INT, price NUMERIC(30, 2), word TEXT, flag BOOLEAN, ratio DOUBLE PRECISION, extra INT DEFAULT 1)
        WITH (order_by = 'at');
    CREATE TABLE near (k INT PRIMARY KEY, label TEXT, size INT);
    INSERT INTO near SELECT g, nullif('n' || g % 7, 'n3'), g % 11 FROM generate_series(-20, 200) g WHERE g % 5 <> 0";
/// Files outlive a fold, as a big table's do, and are compacted now and then.
const FOLDS: [&str; 3] =
    ["--set=fold.small_tablet_bytes=0", "--set=fold.min_dead_bytes=1", "--set=fold.max_dead_ratio=0.15"];
/// Three blocks and a bit, over ten hours.
const ROWS: u32 = 200_000;

/// Few rows have a `rare`, so groups and sums often lose their last one.
fn fill(ids: &str, salt: u32) -> String {
    format!(
        "INSERT INTO facts (id, at, zoned, tiny, mid, rare, price, word, flag, ratio)
         SELECT g, t, t, h % 9 - 4, nullif(h % 200 - 30, 7), CASE WHEN h % 5003 = 0 THEN h % 40 END, h * 0.25,
                nullif('w' || h % 13, 'w5'), nullif(h % 3, 2) = 1, h % 8 * 0.5
         FROM (SELECT g, (g + {salt}) * 2654435761 % 1000003 AS h, to_timestamp_micros(g * 180000) AS t
               FROM generate_series({ids}::bigint) g) s"
    )
}

/// In all of these, `#` is a digit that stays with the query, and `@` one that changes each time it is asked.
#[rustfmt::skip]
const WINDOWS: &[&str] = &[
    "true", "true", "at >= TIMESTAMP '1970-01-01 0@:3@:00'", "at < TIMESTAMP '1970-01-01 0@:40:00'", "id >= @0000",
];
#[rustfmt::skip]
const FILTERS: &[&str] = &[
    "tiny = #", "tiny <> @", "mid < @0", "mid IS NULL", "word IN ('w1', 'w@')", "word <> 'w#'", "word LIKE 'w1%'", "flag",
    "rare > #", "ratio > 1.#", "tiny < mid", "(tiny = 1 OR word = 'w@')", "extra > 1", "extract(hour FROM zoned) > #",
    "CAST(zoned AS TEXT) LIKE '% 0#:%'", "at < now()",
];
#[rustfmt::skip]
const KEYS: &[&str] = &[
    "tiny", "mid", "rare", "word", "flag", "ratio", "extra", "upper(word)", "mid % 5", "date_trunc('hour', at)",
    "date_trunc('hour', zoned)", "CAST(zoned AS DATE)", "tiny * INTERVAL '1 day'",
];
#[rustfmt::skip]
const AGGREGATES: &[&str] = &[
    "count(*)", "count(rare)", "sum(mid)", "sum(rare)", "sum(id - tiny)", "sum(price)", "sum(extra)", "avg(tiny)",
    "avg(rare)", "avg(price)", "count(*) FILTER (WHERE word = 'w#')", "sum(rare) FILTER (WHERE flag)", "min(at)",
    "max(price)", "max(rare)", "min(word)", "max(ratio)", "bool_or(rare > 3#)", "count(DISTINCT word)", "sum(ratio)",
];
/// Each with a key and a filter.
const JOINS: &[[&str; 3]] = &[
    ["JOIN near a ON a.k = mid", "a.label", "a.size > @"],
    ["JOIN near b ON b.k = tiny", "b.size + tiny", "b.size <> rare"],
];

fn template(random: &mut StdRng) -> String {
    let mut some = |from: &[&'static str], least: usize, most: usize| {
        let count = random.random_range(least..=most);
        Vec::from_iter(from.choose_multiple(random, count).copied())
    };
    let mut filters = [some(WINDOWS, 1, 1), some(FILTERS, 0, 2)].concat();
    let (mut keys, aggregates, mut from) = (some(KEYS, 0, 2), some(AGGREGATES, 1, 3), "facts".to_owned());
    for &[join, key, filter] in JOINS {
        if random.random_bool(0.2) {
            from = format!("{from} {join}");
            keys.extend(random.random_bool(0.7).then_some(key));
            filters.extend(random.random_bool(0.4).then_some(filter));
        }
    }
    let (columns, filter) = ([&keys[..], &aggregates].concat().join(", "), filters.join(" AND "));
    let groups = if keys.is_empty() { String::new() } else { format!("GROUP BY {}", keys.join(", ")) };
    digits(&format!("SELECT {columns} FROM {from} WHERE {filter} {groups}"), '#', random)
}

fn digits(text: &str, mark: char, random: &mut StdRng) -> String {
    text.chars().map(|it| if it == mark { random.random_range('0'..='9') } else { it }).collect()
}

fn change(random: &mut StdRng) -> String {
    let (first, salt) = (random.random_range(0..ROWS), random.random_range(0..1000));
    let statements = match random.random_range(0..40) {
        0..6 => &fill(&format!("{first}, {ROWS}, 97"), salt),
        6..9 => &fill(&format!("{first}, {first} + 3000"), salt),
        9..13 => "DELETE FROM facts WHERE id % 1000 = ###",
        13..17 => "DELETE FROM facts WHERE rare % 10 = #",
        17..19 => "DELETE FROM facts WHERE price > 249###",
        19..21 => &format!("DELETE FROM facts WHERE id BETWEEN {first} AND {first} + 5000"),
        21..25 => "UPDATE facts SET extra = #, word = 'w#' WHERE id % 100 = ## AND flag",
        25..29 => "UPDATE near SET label = 'n#', size = # WHERE k % 10 = #; DELETE FROM near WHERE k = ##",
        29..33 => "CHECKPOINT",
        33..36 => "ALTER TABLE facts DROP COLUMN extra; ALTER TABLE facts ADD COLUMN extra INT DEFAULT #",
        36..38 => "ALTER TABLE facts ALTER COLUMN extra TYPE NUMERIC(14, 2)",
        38 => {
            "ALTER TABLE facts RENAME COLUMN mid TO spare; ALTER TABLE facts RENAME COLUMN rare TO mid;
             ALTER TABLE facts RENAME COLUMN spare TO rare"
        }
        _ => &format!("TRUNCATE facts; {}; CHECKPOINT", fill(&format!("0, {ROWS}"), salt)),
    };
    digits(statements, '#', random)
}

async fn run(client: &Client, statements: &str) {
    for statement in statements.split(';') {
        rows_with_retry(client, statement).await;
    }
}

async fn answer(client: &Client, reuse: &str, query: &str) -> Vec<String> {
    let mut rows = rows(client, &format!("SET silt.reuse_aggregates = {reuse}; {query}")).await;
    rows.sort();
    rows
}

async fn total(cluster: &Cluster, metric: &str) -> f64 {
    cluster.metric("query-1", metric).await + cluster.metric("query-2", metric).await
}

/// Each analyst keeps a snapshot for a few rounds, so summaries are wound back as well as forward.
async fn analyst(client: &Client, templates: &[String], random: &mut StdRng) {
    if random.random_bool(0.4) {
        rows(client, "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
    }
    for _ in 0..4 {
        let zone = ["UTC", "UTC", "America/St_Johns"].choose(random).unwrap();
        let distribute = ["never", "never", "always"].choose(random).unwrap();
        let reuse = ["always", "always", "always", "on"].choose(random).unwrap();
        rows(client, &format!("SET TIME ZONE '{zone}'; SET silt.distribute = {distribute}")).await;
        let query = digits(templates.choose(random).unwrap(), '@', random);
        let (ours, theirs) = (answer(client, reuse, &query).await, answer(client, "off", &query).await);
        assert!(ours == theirs, "in {zone}, distributing {distribute}, reusing {reuse}, the answers differ: {query}");
    }
}

async fn random_history(cluster: &Cluster, rounds: usize) {
    random_history_with(cluster, rounds, async |_| {}).await;
}

/// `between` is called before each round, with its number.
async fn random_history_with(cluster: &Cluster, rounds: usize, between: impl AsyncFn(usize)) {
    let seed = std::env::var("SILT_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let mut random = StdRng::seed_from_u64(seed);
    let writer = Arc::new(cluster.client(1).await);
    run(&writer, &format!("{TABLES}; {}; CHECKPOINT", fill(&format!("0, {ROWS}"), 0))).await;
    let mut analysts = Vec::new();
    for node in [0, 0, 1] {
        let client = cluster.client(node).await;
        rows(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
        analysts.push((client, StdRng::seed_from_u64(random.random())));
    }
    let mut templates = Vec::from_iter((0..3).map(|_| template(&mut random)));
    for round in 0..rounds {
        between(round).await;
        if round % 2 == 0 {
            templates[round % 3] = template(&mut random);
        }
        let change = change(&mut random);
        // Between the statements of a schema change, a query could name a column that is not there.
        if change.contains("ALTER") {
            run(&writer, &change).await;
            continue;
        }
        let asking = analysts.iter_mut().map(|(client, random)| analyst(client, &templates, random));
        tokio::join!(run(&writer, &change), futures::future::join_all(asking));
    }
}

#[tokio::test]
async fn random_queries_agree_with_reuse_on_and_off() {
    let cluster = Cluster::with(&FOLDS).await;
    random_history(&cluster, 120).await;
    let reused = total(&cluster, "silt_reuse_summaries_reused_total").await;
    let corrected = total(&cluster, "silt_reuse_rows_corrected_total").await;
    assert!(reused > 300.0 && corrected > 100_000.0, "only {reused} were reused, and corrected by {corrected} rows");
}

/// Each change of the fleet gives the first two nodes other rows than those that their summaries have counted.
#[tokio::test]
async fn random_queries_agree_while_nodes_join_die_and_leave() {
    let cluster = Cluster::with(&FOLDS).await;
    let upset = async |round| match round {
        6 => cluster.scale(4).await,
        12 => cluster.kill("query-4").await,
        16 => cluster.kill("delta-1").await,
        20 => cluster.start_node("delta-1").await,
        24 => cluster.start_node("query-4").await,
        28 => cluster.scale(2).await,
        _ => {}
    };
    random_history_with(&cluster, 34, upset).await;
    assert!(total(&cluster, "silt_reuse_summaries_reused_total").await > 50.0);
}

#[tokio::test]
async fn a_query_that_recurs_gets_a_summary_unasked_and_then_scans_nothing() {
    let cluster = Cluster::with(&["--set=fold.small_tablet_bytes=0,fold.max_tablets=1"]).await;
    let client = cluster.client(0).await;
    let load = fill(&format!("0, {ROWS}"), 0);
    run(&client, &format!("SET silt.distribute = never; {TABLES}; {load}; CHECKPOINT")).await;
    let query = "SELECT flag, count(*), sum(length(md5(word || id))) FROM facts GROUP BY flag";
    let reads_no_block = async || (counted(&client, query, "blocks_read").await == "0").then_some(());
    eventually("every row is in a summary", reads_no_block).await;

    run(&client, "DELETE FROM facts WHERE id % 1000 = 1").await;
    assert_eq!(answer(&client, "on", query).await, answer(&client, "off", query).await);
    run(&client, "RESET silt.reuse_aggregates").await;
    let is_current = async || (counted(&client, query, "rows_corrected").await == "0").then_some(());
    eventually("upkeep has taken the dead rows back", is_current).await;
    eventually("the summary is still read", reads_no_block).await;
}

#[tokio::test]
async fn summaries_stay_within_their_bound() {
    let cluster = Cluster::with(&["--set=engine.reuse_bytes=150000"]).await;
    random_history(&cluster, 25).await;
    let size_bytes = cluster.metric("query-1", "silt_reuse_memory_bytes").await;
    assert!(size_bytes > 0.0 && size_bytes <= 150_000.0, "they take {size_bytes} bytes");
    assert!(total(&cluster, "silt_reuse_summaries_reused_total").await > 0.0);
}

/// The last counter of this name in `EXPLAIN ANALYZE`, as it is printed.
async fn counted(client: &Client, query: &str, counter: &str) -> String {
    let plan = rows(client, &format!("EXPLAIN ANALYZE VERBOSE {query}")).await.join("\n");
    let (_, rest) = plan.rsplit_once(&format!("{counter}=")).unwrap_or_else(|| panic!("no {counter} in {plan}"));
    rest.split([',', ']']).next().unwrap().to_owned()
}

#[tokio::test]
async fn a_summary_is_shared_and_corrected_and_never_changes_an_error() {
    let cluster = Cluster::with(&["--set=fold.small_tablet_bytes=0"]).await;
    let client = cluster.client(0).await;
    run(&client, "ALTER SYSTEM SET folding = off; SET silt.reuse_aggregates = always").await;
    run(&client, &format!("{TABLES}; {}; CHECKPOINT", fill(&format!("1, {ROWS}"), 0))).await;

    // Another window, another filter and a changed small table: only the edge and the block with deaths are read.
    let sales = |time: &str, word: &str| {
        format!(
            "SELECT label, sum(price) FROM facts JOIN near ON k = mid
             WHERE at >= TIMESTAMP '1970-01-01 {time}' AND word = '{word}' GROUP BY label"
        )
    };
    assert_eq!(counted(&client, &sales("01:00", "w1"), "summaries_reused").await, "1");
    assert_eq!(cluster.metric("query-1", "silt_reuse_summaries_made_total").await, 1.0);
    run(&client, "DELETE FROM facts WHERE id BETWEEN 70001 AND 70007; UPDATE near SET label = 'new' WHERE k < 9").await;
    assert_eq!(counted(&client, &sales("01:10", "w2"), "rows_corrected").await, "7");
    assert_eq!(counted(&client, &sales("01:20", "w3"), "blocks_read").await, "1");

    let same = async |query: &str| {
        let ask = async |reuse| {
            let rows = try_rows(&client, &format!("SET silt.reuse_aggregates = {reuse}; {query} ORDER BY 1")).await;
            rows.map_err(|error| error.code().map(|code| code.code().to_owned()))
        };
        let expected = ask("off").await;
        for _ in 0..3 {
            assert_eq!(ask("always").await, expected, "{query}");
        }
        expected.is_ok()
    };
    // A cube would divide by the zeros that the filter is there to remove.
    assert!(same("SELECT flag, sum(12 / tiny) FROM facts WHERE tiny <> 0 GROUP BY flag").await);
    assert!(!same("SELECT flag, sum(12 / tiny) FROM facts WHERE tiny <> 1 GROUP BY flag").await);

    // A sum that overflows, and then no longer does.
    let huge = "SELECT flag, sum(id::numeric(38,19)) FROM facts GROUP BY flag";
    for id in [i64::MAX, i64::MAX / 9] {
        run(&client, &format!("INSERT INTO facts (id, at, tiny) VALUES ({id}, '1970-01-01', 0)")).await;
    }
    assert!(!same(huge).await);
    run(&client, "DELETE FROM facts WHERE id > 1000000").await;
    assert!(same(huge).await);

    // Each of these has another answer after its change, though the file is the same.
    for (query, change) in [
        ("SELECT rare, count(*) FROM facts GROUP BY rare", "DELETE FROM facts WHERE rare < 9"),
        ("SELECT tiny, sum(rare) FROM facts GROUP BY tiny", "DELETE FROM facts WHERE rare > 0 AND tiny = 1"),
        ("SELECT tiny, max(price) FROM facts GROUP BY tiny", "DELETE FROM facts WHERE price > 249990"),
        ("SELECT count(*) FROM facts WHERE CAST(zoned AS TEXT) LIKE '% 01:%'", "SET TIME ZONE 'America/St_Johns'"),
        ("SELECT sum(extra) FROM facts", "ALTER TABLE facts DROP extra; ALTER TABLE facts ADD extra INT DEFAULT 2"),
        ("SELECT max(pg_table_size(CASE WHEN id > 0 THEN 'near' END)) FROM facts GROUP BY flag", "CHECKPOINT"),
    ] {
        assert!(same(query).await);
        run(&client, change).await;
        assert!(same(query).await);
    }
    let draw = "SELECT flag, sum(CAST(random() * 1000000 AS INT)) FROM facts GROUP BY flag ORDER BY 1";
    assert_ne!(rows(&client, draw).await, rows(&client, draw).await);
}

#[tokio::test]
async fn an_extreme_that_has_died_is_found_again_among_the_rows_past_a_threshold() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=fold.small_tablet_bytes=0,fold.max_tablets=1"]).await;
    let client = cluster.client(0).await;
    run(&client, "ALTER SYSTEM SET folding = off; SET silt.reuse_aggregates = always").await;
    run(&client, &format!("{TABLES}; {}; CHECKPOINT", fill(&format!("1, {ROWS}"), 0))).await;
    let is_repaired = async |query: &str| {
        let is_repaired = counted(&client, query, "summaries_repaired").await == "1";
        assert_eq!(answer(&client, "off", query).await, answer(&client, "always", query).await, "{query}");
        is_repaired
    };
    let queries = [
        "SELECT tiny, count(*), avg(mid), max(price), min(price), max(word || 'x') FILTER (WHERE id = 7) FROM facts GROUP BY 1",
        "SELECT label, flag, sum(rare), max(price) FILTER (WHERE tiny > 0) FROM facts JOIN near ON k = mid GROUP BY 1, 2",
        "SELECT count(rare), min(price) FROM facts WHERE word = 'w1'",
    ];
    for query in queries {
        assert!(!is_repaired(query).await, "{query}");
    }
    run(&client, "DELETE FROM facts WHERE price NOT BETWEEN 300 AND 249700").await;
    for query in queries {
        assert!(is_repaired(query).await, "{query}");
    }

    // All the values of one group are below the threshold.
    let unlike = "SELECT price > 100000, max(price) FROM facts GROUP BY 1";
    assert!(!is_repaired(unlike).await);
    run(&client, "DELETE FROM facts WHERE price BETWEEN 99000 AND 100000").await;
    assert!(!is_repaired(unlike).await);
}

#[tokio::test]
async fn many_dead_rows_are_taken_back_by_several_tasks() {
    let cluster = Cluster::with(&["--set=fold.small_tablet_bytes=0"]).await;
    let client = cluster.client(0).await;
    let tables = TABLES.replace("order_by = 'at'", "order_by = 'at', tablets = 8");
    run(&client, "ALTER SYSTEM SET folding = off; SET silt.distribute = always").await;
    run(&client, &format!("{tables}; {}; CHECKPOINT", fill(&format!("1, {ROWS}"), 0))).await;
    let query = "SELECT word, count(*), sum(price) FROM facts GROUP BY word";
    answer(&client, "always", query).await;
    run(&client, "DELETE FROM facts WHERE id % 4 = 1").await;
    assert_eq!(answer(&client, "always", query).await, answer(&client, "off", query).await);
}
