//! Random queries give the same answers inside the scan as they do on DataFusion's own operators.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{Cluster, rows, try_rows};

const TABLES: &str = "
    CREATE TABLE facts (id BIGINT PRIMARY KEY, tiny SMALLINT, mid INT, wide BIGINT, price NUMERIC(30, 2), word TEXT,
        many TEXT, flag BOOLEAN, at TIMESTAMP, zoned TIMESTAMPTZ, day DATE, ratio DOUBLE PRECISION,
        rate NUMERIC(5, 3), huge BIGINT, edge BIGINT, era TEXT, spaced INT, token UUID, cash NUMERIC, odd NUMERIC)
        WITH (order_by = 'at');
    CREATE TABLE near (k INT PRIMARY KEY, label TEXT, size INT);
    CREATE TABLE far (k BIGINT PRIMARY KEY, label TEXT, size INT);
    CREATE TABLE whole (k INT PRIMARY KEY, label TEXT, weight REAL, size NUMERIC(25, 1));
    INSERT INTO whole SELECT g, 'u' || g, nullif(g % 3, 1), nullif(g % 9, 2) FROM generate_series(-30, 600) g;
    INSERT INTO near SELECT g, nullif('n' || g % 7, 'n3'), g % 11 FROM generate_series(-20, 900) g WHERE g % 5 <> 0;
    INSERT INTO far SELECT g * 1000003 - 90000000000, 'f' || g, nullif(g % 4, 1) FROM generate_series(0, 9000::bigint, 3) g";

/// Each batch has other ranges, and so other widths of code. Only some have nulls. `edge` lies just inside `limit`, and
/// `huge` reaches it, so that some sums fill a 64-bit cell in two blocks and others in two rows.
fn fill(first: u32, count: u32, spread: u32, limit: i64) -> String {
    let (last, sign) = (first + count, limit.signum());
    format!(
        "INSERT INTO facts (id, tiny, mid, wide, price, word, many, flag, at, zoned, day, ratio, rate, huge, edge, era,
                            spaced, token, cash, odd)
         SELECT g, h % 9 - 4, nullif(h % {spread} - 30, 7), h % 9001 * 1000003 - 90000000000,
                CASE WHEN g = 140001 THEN 99999999999999999999999.5 ELSE h % {spread} * 0.25 END,
                nullif('w' || h % 13, 'w{}'), 'm' || h % 50021, nullif(h % 3, 2) = 1,
                t, t, DATE '2024-01-01' + CAST(h % 40 AS INT), h % 8 * 0.5,
                h % 1999 * 0.001 - 1, ({limit}) / (1 + h % 50 / 49), ({limit}) - h % 70 * {sign}, 'e' || (g / 9000 + h % 3),
                CASE WHEN h % 97 > 0 THEN g / 200000 * 1000000000 - g / 5 END,
                CAST('00000000-0000-0000-0000-00000000000' || nullif(h % 5, 3) AS UUID),
                round(nullif(h % {spread}, 5) * 0.125 - 9, CAST(least(h % 9, {spread} % 3 + 1) AS INT)),
                CASE WHEN g = 70001 THEN 'NaN' WHEN g = 160001 THEN 1e30 ELSE h % 1000 * 0.01 END
         FROM (SELECT g, g * 2654435761 % 1000003 AS h,
                      to_timestamp_micros((g - {spread}) * 1700000 + g % 7 * 999999) AS t
               FROM generate_series({first}, {last}::bigint) g) s",
        spread % 17
    )
}

#[rustfmt::skip]
const FILTERS: &[&str] = &[
    "tiny = #", "tiny <> #", "tiny >= #", "mid < #0", "mid > #00", "mid <= -#", "mid = #", "mid BETWEEN # AND #00",
    "mid IS NULL", "mid IN (1, 7, #, #1)", "mid NOT IN (#, 7)", "coalesce(mid, 3) < #", "wide > -8#000000000",
    "price < #.25", "price >= #0", "word = 'w#'", "word <> 'w#'", "word IS DISTINCT FROM 'w#'", "word IS NULL",
    "word IN ('w1', 'w#', 'w10', 'w11', 'w12')", "word LIKE 'w1%'", "word > 'w#'", "word = 'none'", "many LIKE '%#'",
    "flag", "NOT flag", "flag IS NOT TRUE", "at >= TIMESTAMP '1970-01-01 0#:30:00'", "at < TIMESTAMP '1970-01-02'",
    "day > DATE '2024-01-1#'", "ratio > 1.#", "tiny < mid", "(tiny = 1 OR word = 'w#')", "id % 7 = #", "id > 6#000",
    "CASE WHEN tiny <> 0 THEN 12 / tiny END > #", "100 / (added - 3) > #", "added = 5", "added > #",
    "at > TIMESTAMP '1970-01-01 1#:00:00'", "huge > #", "edge <= -9223372036854775800", "era <> 'e#'", "rate < 0.#",
    "mid % 3 = 1", "id BETWEEN #0000 AND #0100", "cash > #.125", "cash <= #.1234", "cash = #.5", "cash < -#", "odd >= #.005",
];
#[rustfmt::skip]
const KEYS: &[&str] = &[
    "tiny", "mid", "word", "flag", "day", "many", "price", "ratio", "added", "upper(word)", "tiny + mid", "mid % 5",
    "CASE WHEN flag THEN word END", "date_trunc('hour', at)", "date_trunc('minute', at)", "date_trunc('week', at)",
    "date_trunc('day', zoned)", "CAST(at AS DATE)", "CAST(zoned AS DATE)", "date_trunc('second', at)", "rate", "edge",
    "era", "token", "spaced", "wide", "id", "id / 5000",
];
#[rustfmt::skip]
const AGGREGATES: &[&str] = &[
    "count(*)", "count(mid)", "sum(mid)", "sum(wide - tiny)", "sum(price)", "avg(tiny)", "min(at)", "max(word)",
    "sum(ratio)", "bool_or(flag)", "count(*) FILTER (WHERE word = 'w#')", "sum(id) FILTER (WHERE flag)",
    "count(DISTINCT word)", "count(word)", "count(ratio)", "sum(1)", "max(mid)", "min(tiny)", "max(day)", "max(zoned)",
    "min(rate)", "max(price)", "avg(price)", "avg(mid + tiny)", "sum(tiny * mid - #)", "sum(price * (1 - rate))",
    "sum(rate + tiny)", "max(rate * rate * #.5)", "sum(huge)", "avg(huge)", "min(huge)", "max(edge)", "min(edge - tiny)",
    "max(huge * tiny)", "max(mid * mid)", "min(CAST(mid AS SMALLINT))", "max(CAST(mid AS NUMERIC(6, 2)))", "sum(-edge)",
    "min(mid) FILTER (WHERE tiny < mid)", "avg(wide) FILTER (WHERE mid IS NULL)", "sum(tiny) FILTER (WHERE id > #0000)",
    "sum(mid + #), sum(mid), avg(3 * mid - #), sum(# - mid)", "sum(tiny - 1), sum(tiny * #)", "sum(edge - #), avg(edge)",
    "sum(rate + 1), sum(rate * 2.5), sum(rate)", "sum(CASE WHEN word = 'w#' THEN mid END)", "sum(CASE WHEN flag THEN 1 ELSE 0 END)",
    "sum(CASE WHEN id > # THEN mid ELSE 0 END)", "sum(CASE WHEN tiny < mid THEN price ELSE 0 END)",
    "sum(CASE WHEN tiny = 0 THEN tiny * huge * huge ELSE 0 END)", "count(CASE WHEN mid > #0 THEN word END)",
    "max(CASE WHEN flag THEN day END)", "avg(CASE WHEN flag THEN mid ELSE 0 END)", "min(CASE WHEN flag THEN tiny ELSE NULL END)",
    "sum(cash)", "avg(cash)", "sum(odd)", "sum(cash * rate - odd)", "avg(-cash + #.5)", "sum(cash * edge)", "var_pop(cash)",
    "sum(price * price * rate)", "sum(CASE WHEN flag THEN cash ELSE 0 END)", "sum(cash) FILTER (WHERE tiny = #)", "max(odd)",
    "min(odd) FILTER (WHERE id < 6#000)", "max(cash)",
    // The oracle has `::text` for `~`, which keeps it from bitmaps.
    "count(DISTINCT mid~)", "count(DISTINCT id~)", "count(DISTINCT edge~)", "count(DISTINCT tiny~)",
    "count(DISTINCT wide~)", "count(DISTINCT (id % 1#0 - 50)~)", "count(DISTINCT mid~) FILTER (WHERE flag)",
];
const SORT_KEYS: &[&str] = &["at", "tiny", "mid", "price", "flag", "edge", "huge", "spaced", "added", "word", "-mid"];
const ORDERS: &[&str] = &["ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST"];
const LIMITS: &[&str] = &["1", "#", "#0 OFFSET #", "3000"];
/// Each with a column for keys and one for filters. The third is not on a key, and has many matches.
const JOINS: &[(&str, &str, &str)] = &[
    ("JOIN near a ON a.k = mid", "a.label", "a.size > #"),
    ("JOIN far b ON b.k = wide AND b.size <> tiny", "b.size", "b.label LIKE '%#'"),
    ("JOIN (SELECT * FROM near WHERE k < 9) c ON c.size = tiny", "c.label", "c.k <> #"),
    ("JOIN near d ON d.k = tiny", "d.k", "d.size + mid > #"),
    ("JOIN whole f ON f.k = mid", "f.label", "f.weight > 0"),
    ("JOIN (SELECT * FROM whole WHERE k > #00) g ON g.k = mid", "g.size", "g.k < #00"),
    ("LEFT JOIN near e ON e.k = mid", "e.label", "e.size IS NULL"),
];

fn query(random: &mut StdRng) -> String {
    let mut some = |from: &[&'static str], least: usize, most: usize| {
        let count = random.random_range(least..=most);
        Vec::from_iter(from.choose_multiple(random, count).copied())
    };
    let (mut filters, mut keys) = (some(FILTERS, 0, 3), some(KEYS, 0, 2));
    let mut aggregates = Vec::from_iter(some(AGGREGATES, 1, 3).into_iter().map(String::from));
    let mut from = "facts".to_owned();
    for &(join, key, filter) in JOINS {
        if random.random_bool(0.1) {
            from = format!("{from} {join}");
            keys.extend(random.random_bool(0.7).then_some(key));
            filters.extend(random.random_bool(0.3).then_some(filter));
            aggregates.extend(random.random_bool(0.5).then(|| format!("sum({}.size * tiny)", &key[..1])));
        }
    }
    let filter = [&["true"][..], &filters].concat().join(" AND ");
    let query = match &keys[..] {
        [] if random.random_bool(0.4) => {
            let [key, order, limit] = [SORT_KEYS, ORDERS, LIMITS].map(|from| from.choose(random).unwrap());
            let (columns, order) = (format!("id, word, {key} AS first"), format!("first {order}, 1, 2"));
            format!("SELECT {columns} FROM {from} WHERE {filter} ORDER BY {order} LIMIT {limit}")
        }
        [] if random.random_bool(0.3) => {
            format!("SELECT id, word, mid + 1 FROM {from} WHERE {filter} AND id % 100 = 1")
        }
        [] => format!("SELECT {} FROM {from} WHERE {filter}", aggregates.join(", ")),
        _ => format!("SELECT {0}, {1} FROM {from} WHERE {filter} GROUP BY {0}", keys.join(", "), aggregates.join(", ")),
    };
    query.chars().map(|it| if it == '#' { random.random_range('0'..='9') } else { it }).collect()
}

/// An overflow is an answer too.
async fn answer(client: &Client, query: &str) -> Vec<String> {
    let mut rows = match try_rows(client, query).await {
        Err(error) if error.code() == Some(&SqlState::NUMERIC_VALUE_OUT_OF_RANGE) => vec!["out of range".to_owned()],
        rows => rows.unwrap_or_else(|error| panic!("{query}: {error:?}")),
    };
    rows.sort();
    rows
}

#[tokio::test]
async fn random_queries_agree_with_the_ordinary_operators() {
    let cluster = Cluster::start().await;
    let (fused, plain, old) = (cluster.client(0).await, cluster.client(1).await, cluster.client(0).await);
    rows(&plain, "SET silt.fuse = off").await;
    for step in [
        TABLES,
        &fill(0, 140_000, 200, 150_000_000_000_000),
        "CHECKPOINT; ALTER SYSTEM SET folding = off",
        "ALTER TABLE facts ADD COLUMN added INT DEFAULT 5",
        &fill(130_000, 20_000, 100_000, i64::MIN),
        &fill(150_001, 46_000, 700, i64::MIN),
        &fill(200_000, 3000, 40, i64::MAX),
        "UPDATE facts SET added = tiny * 2, word = 'w3' WHERE id % 11 = 0",
        "DELETE FROM facts WHERE id % 5 = 3 OR id BETWEEN 1000 AND 2000",
        "DELETE FROM near WHERE k % 13 = 0",
    ] {
        for statement in step.split(';') {
            rows(&plain, statement).await;
        }
    }

    // An old snapshot, whose open chunk the node has since cached more of.
    let groups = "SELECT word, count(*), sum(mid) FROM facts WHERE tiny > 0 AND word <> 'w1' GROUP BY word";
    rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM near").await;
    let before = answer(&plain, groups).await;
    rows(&plain, &fill(210_000, 1000, 50, i64::MAX)).await;
    assert_ne!(answer(&fused, groups).await, before);
    assert_eq!(answer(&old, groups).await, before);

    let joined =
        "EXPLAIN ANALYZE VERBOSE SELECT label, count(*) FROM facts JOIN near ON k = mid WHERE flag GROUP BY label";
    let plan = rows(&fused, joined).await;
    let ran = |operator: &str| plan.iter().any(|line| line.contains(operator) && line.contains("output_rows"));
    assert!(ran("FusedExec") && !ran("HashJoinExec") && !ran("FilterExec"), "{plan:#?}");

    // Without keys, an aggregate is fused only if every call adds codes.
    let money = "EXPLAIN SELECT sum(cash), avg(cash * tiny), sum(CASE WHEN flag THEN cash ELSE 0 END) FROM facts";
    let plan = rows(&fused, money).await;
    assert!(plan.windows(2).any(|it| it[0].contains("FusedExec") && it[1].contains("mode=Partial")), "{plan:#?}");

    // Each block's sum fits a cell, but not two blocks' together.
    let overfull = "SELECT avg(huge) FROM facts WHERE id < 130000";
    rows(&fused, "SET silt.distribute = never").await;
    assert_eq!(answer(&fused, overfull).await, answer(&plain, overfull).await);

    // One integer key with many values, until the last rows leave the reach of an array.
    for (filter, distribute) in [("id < 200000", "never"), ("true", "never"), ("true", "always"), ("true", "shuffle")] {
        rows(&fused, &format!("SET silt.distribute = {distribute}")).await;
        let query = format!("SELECT spaced, avg(mid), max(word) FROM facts WHERE {filter} GROUP BY spaced");
        assert!(answer(&fused, &query).await == answer(&plain, &query).await, "distributing {distribute}: {query}");
    }

    let seed = std::env::var("SILT_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let (mut random, mut with_rows) = (StdRng::seed_from_u64(seed), 0);
    for _ in 0..400 {
        let zone = ["UTC", "UTC", "Asia/Kathmandu"].choose(&mut random).unwrap();
        let distribute = ["auto", "auto", "always"].choose(&mut random).unwrap();
        rows(&fused, &format!("SET TIME ZONE '{zone}'; SET silt.distribute = {distribute}")).await;
        rows(&plain, &format!("SET TIME ZONE '{zone}'")).await;
        let query = query(&mut random);
        let (oracle, query) = (query.replace('~', "::text"), query.replace('~', ""));
        let (ours, theirs) = tokio::join!(answer(&fused, &query), answer(&plain, &oracle));
        assert!(ours == theirs, "in {zone}, distributing {distribute}, the answers differ: {query}");
        with_rows += usize::from(ours.len() > 1);
    }
    assert!(with_rows > 200, "only {with_rows} queries had rows to compare");
}

/// Whole blocks, in a file and in chunks, whose columns have sketches and whose groups are few enough for masks.
#[tokio::test]
async fn outliers_and_the_edges_of_ranges_agree_with_the_ordinary_operators() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let (fused, plain) = (cluster.client(0).await, cluster.client(0).await);
    rows(&plain, "SET silt.fuse = off").await;
    rows(&fused, "SET silt.reuse_aggregates = off").await;
    let fill = |first: u32| {
        format!(
            "INSERT INTO t SELECT g, h % 3, nullif('w' || h % 4, 'w3'), h % 50000 - 9 + CASE WHEN h % 701 = 0 THEN h * 3 ELSE 0 END,
                 CASE WHEN h % 1009 = 0 THEN 65533 + h % 5 WHEN h % 5 > 0 THEN h % 300 END, h * 2000, h * 1000003, g / 300
             FROM (SELECT g, g * 2654435761 % 1000003 AS h FROM generate_series({first}, {first} + 139999::bigint) g) s"
        )
    };
    for statement in [
        "ALTER SYSTEM SET folding = off",
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kind INT, word TEXT, amount BIGINT, rebate INT, tag BIGINT, far BIGINT, lot INT)
             WITH (tablets = 1)",
        "CREATE TABLE names (k BIGINT PRIMARY KEY, name TEXT)",
        "INSERT INTO names SELECT g, 'n' || g % 5 FROM generate_series(0, 70000) g",
        &fill(0),
        "CHECKPOINT",
        &fill(135_000),
        "DELETE FROM t WHERE id % 7 = 3",
    ] {
        rows(&plain, statement).await;
    }
    #[rustfmt::skip]
    let filters = [
        "amount >= #000", "amount > 6552#", "amount < #00000", "amount BETWEEN 4#000 AND #50000", "rebate >= 6553#", "kind <> 1",
        "rebate = 6553#", "far > #00000300000", "far BETWEEN #0000000000 AND 9#0000270000", "word = 'w1'", "lot < #00",
    ];
    let keys = ["kind", "word", "kind, word", "lot", "rebate", "amount > 65526", "name", "lot, kind", "id", "kind, id"];
    #[rustfmt::skip]
    let aggregates = [
        "count(*)", "sum(amount)", "sum(tag)", "sum(amount - rebate)", "sum(amount + tag - #)", "max(amount)", "min(rebate)",
        "avg(rebate)", "sum(amount) FILTER (WHERE rebate > #0)", "count(*) FILTER (WHERE amount > 6552#)", "sum(amount * kind)",
        "count(DISTINCT amount)",
    ];
    let random = &mut StdRng::seed_from_u64(std::env::var("SILT_SEED").map_or(0, |it| it.parse().expect("a number")));
    for _ in 0..120 {
        let mut some = |from: &[&'static str], least: usize, most: usize| {
            let count = random.random_range(least..=most);
            Vec::from_iter(from.choose_multiple(random, count).copied())
        };
        let (filters, keys, aggregates) = (some(&filters, 0, 2), some(&keys, 0, 1), some(&aggregates, 1, 3));
        let query = format!(
            "SELECT {} FROM t {} WHERE {} {}",
            [&keys[..], &aggregates].concat().join(", "),
            if keys == ["name"] { "JOIN names ON k = amount" } else { "" },
            [&["true"][..], &filters].concat().join(" AND "),
            keys.first().map_or_else(String::new, |keys| format!("GROUP BY {keys}")),
        );
        let query =
            String::from_iter(query.chars().map(|it| if it == '#' { random.random_range('0'..='9') } else { it }));
        let oracle = query.replace("DISTINCT amount", "DISTINCT amount::text");
        let (ours, theirs) = tokio::join!(answer(&fused, &query), answer(&plain, &oracle));
        assert!(ours == theirs, "the answers differ: {query}");
    }
}

/// Whole blocks, in a file and in chunks, that keep being filtered on columns of few values while their rows die.
#[tokio::test]
async fn arranged_blocks_agree_with_the_ordinary_operators() {
    const ARRANGED: &str = "silt_scan_arranged_blocks_total";
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.arrangement_bytes=64MiB"]).await;
    let (fused, plain, old) = (cluster.client(0).await, cluster.client(0).await, cluster.client(0).await);
    rows(&plain, "SET silt.fuse = off").await;
    rows(&fused, "SET silt.reuse_aggregates = off").await;
    let fill = |first: u32| {
        format!(
            "INSERT INTO t SELECT g, h % 40 - 5, nullif('w' || h % 13, 'w3'), h % 50000 + CASE WHEN h % 701 = 0 THEN h ELSE 0 END,
                 CASE WHEN h % 5 > 0 THEN h % 300 END, round(h % 999 * 0.125, CAST(h % 3 AS INT)), h % 8 * 0.5, 'n' || h,
                 to_timestamp_micros((g - CASE WHEN {first} > 0 THEN h % 90000 ELSE 0 END) * 1700000)
             FROM (SELECT g, g * 2654435761 % 1000003 AS h FROM generate_series({first}, {first} + 139999::bigint) g) s"
        )
    };
    for statement in [
        "ALTER SYSTEM SET folding = off",
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kind INT, word TEXT, amount BIGINT, rebate INT, cash NUMERIC,
             ratio DOUBLE PRECISION, note TEXT, at TIMESTAMP) WITH (tablets = 1, order_by = 'at')",
        "CREATE TABLE names (k INT PRIMARY KEY, name TEXT)",
        "INSERT INTO names SELECT g, 'n' || g % 5 FROM generate_series(0, 280) g",
        &fill(0),
        "CHECKPOINT",
        &fill(135_000),
    ] {
        rows(&plain, statement).await;
    }
    let first = "SELECT date_trunc('hour', at), count(*), sum(amount) FROM t WHERE word IN ('w1', 'w7') GROUP BY 1";
    rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL silt.reuse_aggregates = off").await;
    let before = answer(&old, first).await;

    #[rustfmt::skip]
    let selective = [
        "kind = #", "kind IN (#, 2#, -3)", "kind < #", "word = 'w#'", "word IN ('w#', 'w1#', 'w2')", "word IS NULL",
        "(word IS NULL OR word = 'w#')",
    ];
    #[rustfmt::skip]
    let others = [
        "amount >= #000", "at >= TIMESTAMP '1970-01-02 0#:30:00'", "rebate < #0", "kind + # < rebate", "note LIKE '%#'",
        "ratio > 1.#", "word <> 'w#'", "cash > #0.5",
    ];
    #[rustfmt::skip]
    let keys = [
        "kind", "word, kind", "rebate", "name", "id", "date_trunc('hour', at)", "CAST(at AS DATE), word", "date_trunc('minute', at)",
    ];
    #[rustfmt::skip]
    let aggregates = [
        "count(*)", "count(rebate)", "sum(amount)", "sum(amount - rebate)", "max(at)", "sum(cash)", "avg(kind)", "count(ratio)",
        "sum(amount) FILTER (WHERE rebate > #0)", "sum(CASE WHEN word = 'w#' THEN rebate ELSE 0 END)",
    ];
    let random = &mut StdRng::seed_from_u64(std::env::var("SILT_SEED").map_or(0, |it| it.parse().expect("a number")));
    for turn in 0..150 {
        if turn % 30 == 20 {
            rows(&plain, &format!("DELETE FROM t WHERE id % 157 = {turn} OR id % 1009 > {}", 1000 - turn)).await;
        }
        let mut some = |from: &[&'static str], least: usize, most: usize| {
            let count = random.random_range(least..=most);
            Vec::from_iter(from.choose_multiple(random, count).copied())
        };
        let filters = [some(&selective, 1, 1), some(&others, 0, 2)].concat();
        let (keys, aggregates) = (some(&keys, 0, 1), some(&aggregates, 1, 3));
        let query = format!(
            "SELECT {} FROM t {} WHERE {} {}",
            [&keys[..], &aggregates].concat().join(", "),
            if keys == ["name"] { "JOIN names ON k = rebate" } else { "" },
            filters.join(" AND "),
            keys.first().map_or_else(String::new, |keys| format!("GROUP BY {keys}")),
        );
        let query =
            String::from_iter(query.chars().map(|it| if it == '#' { random.random_range('0'..='9') } else { it }));
        let (ours, theirs) = tokio::join!(answer(&fused, &query), answer(&plain, &query));
        assert!(ours == theirs, "the answers differ: {query}");
    }
    let arranged = cluster.metric("query-1", ARRANGED).await;
    assert!(arranged > 150.0, "only {arranged} blocks were read by their arrangements");

    // Some blocks lack each of these values, and only those may be ruled out.
    for id in (0..275_000_i64).step_by(9001) {
        let query =
            format!("SELECT id FROM t WHERE amount = {} ORDER BY id LIMIT 50", id * 2654435761 % 1000003 % 50000);
        assert_eq!(answer(&fused, &query).await, answer(&plain, &query).await, "{query}");
    }
    assert!(cluster.metric("query-1", "silt_scan_ruled_out_blocks_total").await > 5.0);

    // They serve an older snapshot too.
    assert_ne!(answer(&fused, first).await, before);
    let arranged = cluster.metric("query-1", ARRANGED).await;
    assert_eq!(answer(&old, first).await, before);
    assert!(cluster.metric("query-1", ARRANGED).await > arranged);
}

#[tokio::test]
async fn groups_that_outgrow_their_memory_are_passed_on_and_spilled() {
    let cluster = Cluster::with(&["--set=engine.memory_bytes=64000000", "--set=engine.threads=2"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE pairs (id INT PRIMARY KEY, k INT)").await;
    rows(&client, "INSERT INTO pairs SELECT g, g % 700000 FROM generate_series(0, 1399999) g").await;
    rows(&client, "CHECKPOINT").await;
    let groups = "SELECT k, count(*) AS n, sum(id) AS total, min(id) AS first FROM pairs GROUP BY k";
    let right = format!("SELECT count(*) FROM ({groups}) g WHERE n = 2 AND total = 2 * k + 700000 AND first = k");
    assert_eq!(rows(&client, &right).await, ["700000"]);
}
