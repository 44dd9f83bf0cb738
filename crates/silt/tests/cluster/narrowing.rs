//! A join's small side narrows its big one, whatever the kind of join and of key, and Silt's own rewrites change no answer.

use tokio_postgres::Client;

use crate::harness::{Cluster, rows};

const TABLES: &str = "
    CREATE TABLE by_int (id BIGINT PRIMARY KEY, who INT, word TEXT, cents INT, price NUMERIC(9, 2));
    CREATE TABLE by_text (id TEXT PRIMARY KEY, cents INT);
    CREATE TABLE by_uuid (id UUID PRIMARY KEY, cents INT);
    CREATE TABLE by_pair (a INT, b INT, cents INT, PRIMARY KEY (a, b));
    CREATE TABLE few (n INT PRIMARY KEY, id BIGINT, word TEXT, token UUID, a INT, b INT);
    INSERT INTO by_int SELECT g, nullif(g % 50000, 77), 'w' || nullif(g % 7, 3), nullif(g % 100, 5), g % 1000 * 0.25
        FROM generate_series(1, 150000) g;
    INSERT INTO by_text SELECT 'key number ' || g, g % 100 FROM generate_series(1, 150000) g;
    INSERT INTO by_uuid SELECT md5(g::text)::uuid, g % 100 FROM generate_series(1, 150000) g;
    INSERT INTO by_pair SELECT g / 400, g % 400, g % 100 FROM generate_series(1, 150000) g;
    INSERT INTO few SELECT n, g, 'key number ' || g, md5(g::text)::uuid, g / 400, g % 400
        FROM (SELECT n, nullif(n, 7) * 1601 AS g FROM generate_series(1, 100) n) numbers;
    CHECKPOINT;
    DELETE FROM by_int WHERE id = 1601;
    UPDATE by_int SET cents = -1 WHERE id = 3202";

async fn loaded(cluster: &Cluster) -> Client {
    let client = cluster.client(0).await;
    for statement in TABLES.split(';') {
        rows(&client, statement).await;
    }
    client
}

/// Checks that the setting makes no difference to the query's rows, and returns the lines of its plan with the setting on.
async fn compare(client: &Client, setting: &str, query: &str) -> Vec<String> {
    let sorted = async || {
        let mut rows = rows(client, query).await;
        rows.sort();
        rows
    };
    rows(client, &format!("SET {setting} = off")).await;
    let plain = sorted().await;
    rows(client, &format!("SET {setting} = on")).await;
    // The later runs take the plan that an earlier one left in the cache.
    for _ in 0..3 {
        assert_eq!(sorted().await, plain, "{setting} changes the answer of {query}");
    }
    rows(client, &format!("EXPLAIN {query}")).await
}

#[tokio::test]
async fn every_kind_of_join_narrows_its_big_side() {
    let cluster = Cluster::start().await;
    let client = loaded(&cluster).await;
    let check = async |query: &str, narrowing: &str| {
        let plan = compare(&client, "silt.key_filters", query).await;
        let scans = Vec::from_iter(plan.iter().filter(|line| line.contains("table=by_")));
        assert!(!scans.is_empty() && scans.iter().all(|scan| scan.contains(narrowing)), "{query}\n{plan:#?}");
    };
    for (big, on, narrowing) in [
        ("by_int", "big.id = few.id", "by key"),
        ("by_text", "big.id = few.word", "by key"),
        ("by_uuid", "big.id = few.token", "by key"),
        ("by_pair", "big.a = few.a AND big.b = few.b", "by key"),
        ("by_int", "big.who = few.id", "who in"),
        ("(SELECT id, cents FROM by_int UNION ALL SELECT id, who FROM by_int)", "big.id = few.id", "by key"),
        ("(SELECT who, rank() OVER (PARTITION BY who ORDER BY id) AS cents FROM by_int)", "big.who = few.id", "who in"),
    ] {
        for query in [
            "SELECT n, cents FROM few JOIN {big} big ON {on}",
            "SELECT n, cents FROM few LEFT JOIN {big} big ON {on}",
            "SELECT n, cents FROM {big} big RIGHT JOIN few ON {on}",
            "SELECT n FROM few WHERE EXISTS (SELECT 1 FROM {big} big WHERE {on})",
            "SELECT cents FROM {big} big WHERE EXISTS (SELECT 1 FROM few WHERE {on})",
            "SELECT n FROM few WHERE NOT EXISTS (SELECT 1 FROM {big} big WHERE {on})",
            "SELECT n FROM few WHERE n = 99 OR EXISTS (SELECT 1 FROM {big} big WHERE {on})",
            "SELECT n, (SELECT max(cents) FROM {big} big WHERE {on}) FROM few",
            "SELECT n, cents FROM (SELECT * FROM few ORDER BY n DESC LIMIT 9 OFFSET 3) few LEFT JOIN {big} big ON {on}",
        ] {
            check(&query.replace("{big}", big).replace("{on}", on), narrowing).await;
        }
    }
    check("SELECT n, cents FROM (VALUES (1, 1601), (2, 5), (3, NULL)) v (n, id) LEFT JOIN by_int USING (id)", "by key")
        .await;
    check("SELECT n FROM few WHERE n <> 7 AND id NOT IN (SELECT id FROM by_int)", "by key").await;
    check("SELECT n FROM few WHERE n <> 7 AND id NOT IN (SELECT who FROM by_int)", "who in").await;

    // Here the rows of the big side matter although they have no partner.
    for query in [
        "SELECT n FROM few WHERE n = 7 AND id NOT IN (SELECT id FROM by_int)",
        "SELECT count(*), count(n) FROM by_int LEFT JOIN few USING (id)",
        "SELECT count(*), count(n) FROM few FULL JOIN by_int USING (id)",
        "SELECT n, place FROM few JOIN (SELECT id, rank() OVER (PARTITION BY who ORDER BY id) AS place FROM by_int) b USING (id)",
        "SELECT n FROM few JOIN (SELECT id FROM by_int ORDER BY id LIMIT 20000) b ON b.id = few.id",
    ] {
        compare(&client, "silt.key_filters", query).await;
    }
}

#[tokio::test]
async fn the_rewrites_apply_and_change_no_answer() {
    // On a slow machine these queries recur for long enough to be given rollups, which would take the place of their plans.
    let cluster = Cluster::with(&["--set=engine.auto_rollup_ratio=0"]).await;
    let client = loaded(&cluster).await;
    let aggregates =
        "count(*), count(cents), sum(cents), avg(cents), avg(price), min(word), sum(price) FILTER (WHERE id < 9)";
    for distribute in ["auto", "always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {distribute}")).await;
        for (query, sign) in [
            ("SELECT word, cents, grouping(word), {all} FROM by_int GROUP BY ROLLUP (word, cents)", "__finest"),
            ("SELECT word, {all} FROM by_int WHERE cents > 200 - id % 2 GROUP BY CUBE (word, cents)", "__finest"),
            ("SELECT count(DISTINCT word), count(DISTINCT who), avg(price), count(*) FROM by_int", "__branch"),
            ("SELECT count(DISTINCT word), sum(cents), count(*) FROM by_int WHERE cents > 200 - id % 2", "__branch"),
            ("SELECT cents, count(DISTINCT word), sum(DISTINCT price), sum(who) FROM by_int GROUP BY 1", "__branch"),
            ("SELECT count(DISTINCT upper(word)), min(word || who) FROM by_int", "alias1"),
            ("SELECT cents % 3, max(upper(word)), count(DISTINCT word) FROM by_int GROUP BY 1", "alias1"),
            (
                "SELECT avg((price - cents) / nullif(price, 0)), sum(1.5 / who) FROM by_int WHERE who > 0",
                "_of_quotients",
            ),
            (
                "SELECT word, avg(price / (id - 70000.5)), sum(id * 1e12 / (price + 1)) FROM by_int GROUP BY 1",
                "_of_quotients",
            ),
            ("SELECT who, sum(price / id) AS s FROM by_int GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5", "_of_quotients"),
            (
                "SELECT n, t.id FROM by_int i LEFT JOIN few f ON f.id = i.id JOIN by_text t ON t.id = f.word",
                "join_type=Inner",
            ),
        ] {
            let query = query.replace("{all}", aggregates);
            let plan = compare(&client, "silt.rewrites", &query).await.join("\n");
            let has_outer_join = plan.contains("join_type=Left") || plan.contains("join_type=Right");
            assert!(plan.contains(sign) && !has_outer_join, "{query}\n{plan}");
        }
    }
}
