//! Silt makes rollups for the queries that recur, and drops them again.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry};

const TABLE: &str =
    "CREATE TABLE trips (id INT PRIMARY KEY, at TIMESTAMPTZ, city INT, kind INT, rider INT, fare NUMERIC(8, 2))
                     WITH (order_by = 'at', tablets = 1)";
const LISTED: &str = "SELECT name, table_name, state, uses > 0 FROM silt.rollups";

async fn with_table(settings: &str) -> (Cluster, Client) {
    let cluster = Cluster::with(&[&format!("--set=engine.auto_rollup_interval=100ms{settings}")]).await;
    let client = cluster.client(0).await;
    rows(&client, TABLE).await;
    let fill = "INSERT INTO trips SELECT g, to_timestamp_micros(g * 1000000), nullif(g % 9, 4), g % 4, g * 7 % 300007, g % 900 * 0.25
                FROM generate_series(1, 600000::bigint) g";
    rows_with_retry(&client, fill).await;
    rows(&client, "CHECKPOINT").await;
    (cluster, client)
}

/// No two rounds have the same text.
fn tile(round: usize) -> String {
    format!(
        "SELECT kind, date_trunc('day', at), count(*), avg(fare) FROM trips
         WHERE at >= '1970-01-01 03:07:00.{round:06}+00' AND city = {} GROUP BY 1, 2 ORDER BY 1, 2",
        round % 9
    )
}

/// Asks for tiles, and checks each against a scan, until this node has used a rollup of this name.
async fn ask_until_used(client: &Client, name: &str) {
    let mut round = 0;
    eventually("a rollup to be used", async || {
        round += 1;
        // Its rollup would be as big as the table.
        rows(client, &format!("SELECT count(*) FROM trips WHERE rider > {round} AND fare > 3")).await;
        let scanned = rows(client, &format!("SET silt.reuse_aggregates = off; {}; RESET ALL", tile(round))).await;
        assert_eq!(rows(client, &tile(round)).await, scanned);
        rows(client, LISTED).await.contains(&format!("{name}|trips|ready|t")).then_some(())
    })
    .await;
    assert_eq!(rows(client, LISTED).await.len(), 1);
}

async fn await_none(client: &Client) {
    eventually("the rollup to be dropped", async || rows(client, LISTED).await.is_empty().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shape_that_recurs_gets_a_rollup_which_hinders_no_ddl() {
    let (cluster, client) = with_table("").await;
    ask_until_used(&client, "auto_0").await;
    rows(&client, "UPDATE trips SET city = 1, at = at - INTERVAL '1 day' WHERE id % 1000 = 0").await;
    ask_until_used(&cluster.client(1).await, "auto_0").await;
    assert!(rows(&client, "SELECT relname FROM pg_class WHERE relname LIKE 'auto%'").await.is_empty());
    rows(&client, "CREATE ROLE guest").await;
    assert!(rows(&client, &format!("SET ROLE guest; {LISTED}; RESET ROLE")).await.is_empty());

    // Its expressions go by names, so now they mean other columns.
    let swap =
        ["city TO spare", "kind TO city", "spare TO kind"].map(|names| format!("ALTER TABLE trips RENAME {names}"));
    rows(&client, &swap.join("; ")).await;
    for _ in 0..10 {
        ask_until_used(&client, "auto_0").await;
    }

    rows(&client, "ALTER TABLE trips DROP COLUMN kind").await;
    await_none(&client).await;
    rows(&client, "ALTER TABLE trips ADD COLUMN kind INT DEFAULT 7").await;
    ask_until_used(&client, "auto_1").await;
    rows(&client, "DROP TABLE trips").await;
    assert!(rows(&client, LISTED).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_is_no_longer_used_is_dropped() {
    let (_cluster, client) = with_table(",engine.max_rollup_idle_time=20s").await;
    // A pause of this client may let one lapse, and then the next has another name.
    ask_until_planned(&client, tile, " is used").await;
    await_none(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_condition_whose_value_never_changes_need_not_be_a_key() {
    let (_cluster, client) = with_table("").await;
    let sql = |rider| format!("SELECT count(*) FROM trips WHERE rider % 300000 > {rider}");
    let scanned =
        async |rider| rows(&client, &format!("SET silt.reuse_aggregates = off; {}; RESET ALL", sql(rider))).await;
    let expected = scanned(1000).await;
    eventually("a rollup to be used", async || {
        assert_eq!(rows(&client, &sql(1000)).await, expected);
        (rows(&client, LISTED).await == ["auto_0|trips|ready|t"]).then_some(())
    })
    .await;
    for rider in [999, 1001] {
        assert_eq!(rows(&client, &sql(rider)).await, scanned(rider).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_of_a_nullable_column_gets_a_rollup() {
    let (_cluster, client) = with_table("").await;
    let sql = "SELECT kind, sum(city) FROM trips GROUP BY 1 ORDER BY 1";
    let scanned = rows(&client, &format!("SET silt.reuse_aggregates = off; {sql}; RESET ALL")).await;
    eventually("a rollup to be used", async || {
        assert_eq!(rows(&client, sql).await, scanned);
        (rows(&client, LISTED).await == ["auto_0|trips|ready|t"]).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_takes_in_no_sum_that_was_asked_for_only_once() {
    let (_cluster, client) = with_table("").await;
    let sum_of = |factor: usize| format!("SELECT kind, sum(rider::bigint * {factor}) FROM trips GROUP BY 1 ORDER BY 1");
    for factor in 10..20 {
        rows(&client, &sum_of(factor)).await;
    }
    ask_until_planned(&client, |_| sum_of(2), "Rollup auto_0 is used").await;
    for factor in 10..20 {
        let plan = rows(&client, &format!("EXPLAIN {}", sum_of(factor))).await.join("\n");
        assert!(!plan.contains("is used"), "{plan}");
    }
}

/// Asks a query, and checks it against a scan, until its plan has this text. Returns that plan.
async fn ask_until_planned(client: &Client, sql: impl Fn(usize) -> String, wanted: &str) -> String {
    let mut round = 0;
    eventually(wanted, async || {
        round += 1;
        let scanned = rows(client, &format!("SET silt.reuse_aggregates = off; {}; RESET ALL", sql(round))).await;
        assert_eq!(rows(client, &sql(round)).await, scanned);
        Some(rows(client, &format!("EXPLAIN ANALYZE {}", sql(round))).await.join("\n"))
            .filter(|plan| plan.contains(wanted))
    })
    .await
}

async fn rollup_bytes(client: &Client) -> u64 {
    rows(client, "SELECT sum(bytes) FROM silt.rollups").await[0].parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_of_many_values_gets_bins() {
    let (_cluster, client) = with_table("").await;
    let sql = |round| format!("SELECT kind, sum(fare) FROM trips WHERE rider > {} GROUP BY 1 ORDER BY 1", 1000 + round);
    let plan = ask_until_planned(&client, sql, "Rollup auto_0 is used, for rider from").await;
    assert!(plan.contains("Edge of trips is scanned, for rider from"), "{plan}");
    assert!(rollup_bytes(&client).await < 100_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maximum_of_many_values_gets_a_threshold() {
    let (_cluster, client) = with_table(",engine.rollup_bytes=16MiB").await;
    let sql = |round| {
        format!("SELECT kind, count(*), max(rider) FROM trips WHERE city = {} GROUP BY 1 ORDER BY 1", round % 3)
    };
    ask_until_planned(&client, sql, "Rollup auto_1 is used").await;
    assert!(rollup_bytes(&client).await < 500_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_reaches_back_only_as_far_as_its_queries_and_moves_on_with_them() {
    // With so little memory, no size is negligible.
    let (_cluster, client) = with_table(",engine.rollup_bytes=8MiB").await;
    let append = async |ids: &str| {
        let values = "g, to_timestamp_micros(g * 1000000), g % 9, g % 4, g % 23";
        rows_with_retry(&client, &format!("INSERT INTO trips SELECT {values} FROM generate_series({ids}::bigint) g"))
            .await;
        rows(&client, "CHECKPOINT").await;
    };
    let since = |day: u32, round: usize| {
        let window = format!("at >= '1970-01-{day:02} 03:57:00.{round:06}+00'");
        format!(
            "SELECT date_trunc('day', at), city, kind, rider, count(*) FROM trips WHERE {window} GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4"
        )
    };
    let start = async || {
        let plan = rows(&client, &format!("EXPLAIN {}", since(2, 0))).await;
        plan.into_iter().find(|line| line.starts_with("Rollup")).unwrap()
    };
    append("1, 900000").await;
    ask_until_planned(&client, |round| since(6, round), "Rollup auto_0 is used").await;
    assert!(start().await.starts_with("Rollup auto_0 is used from 1970-01-06 00:00:00"), "{}", start().await);

    append("900001, 1400000").await;
    ask_until_planned(&client, |round| since(12, round), "Rollup auto_1 is used").await;
    eventually("the old one to go", async || (rows(&client, LISTED).await.len() == 1).then_some(())).await;
    assert!(start().await.starts_with("Rollup auto_1 is used from 1970-01-11"), "{}", start().await);
    ask_until_planned(&client, |round| since(10, round), "Edge of trips").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_saves_less_than_its_upkeep_is_dropped_before_its_lease_ends() {
    // So a few changes cost as much as millions would. They begin only once the rollup has been made.
    let (_cluster, client) = with_table(",engine.min_rollup_gain_ratio=10000").await;
    let sql = "SELECT kind, sum(rider) FROM trips GROUP BY 1 ORDER BY 1";
    ask_until_planned(&client, |_| sql.to_owned(), "Rollup auto_0 is used").await;
    eventually("the rollup to be dropped", async || {
        rows_with_retry(&client, "UPDATE trips SET rider = rider + 1 WHERE id <= 100").await;
        rows(&client, "SELECT name FROM silt.rollups WHERE name = 'auto_0'").await.is_empty().then_some(())
    })
    .await;
}
