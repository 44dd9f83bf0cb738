//! Which queries of a table its views' rollups answer, and what `EXPLAIN` says of that.

use tokio_postgres::Client;

use crate::harness::{Cluster, error_code, eventually, rows};

const TABLES: &str = "
    CREATE TABLE sales (id INT PRIMARY KEY, at TIMESTAMP NOT NULL, zoned TIMESTAMPTZ, shop INT, state TEXT, buyer INT,
        cents BIGINT, units INT) WITH (order_by = 'at');
    CREATE TABLE shops (shop INT PRIMARY KEY, town TEXT, rate NUMERIC(3, 1));
    CREATE TABLE towns (town TEXT PRIMARY KEY, land TEXT);
    INSERT INTO sales SELECT g, t, t, g % 7, (ARRAY['new', 'paid', 'void'])[g % 3 + 1], g % 11, g % 13 * 100, g % 5
        FROM (SELECT g, TIMESTAMP '2027-01-01' + g * INTERVAL '1 minute' AS t FROM generate_series(0, 9999) g) s;
    INSERT INTO shops SELECT g, 'town ' || g % 3, g / 2.0 FROM generate_series(0, 5) g;
    INSERT INTO towns VALUES ('town 0', 'north'), ('town 1', 'south')";

const HOURLY: &str = "hourly AS SELECT shop, date_trunc('hour', at) AS hour, state, count(*) AS n, sum(cents) AS cents
                      FROM sales WHERE state <> 'void' GROUP BY 1, 2, 3";

async fn with_views(views: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, TABLES).await;
    rows(&client, "CHECKPOINT").await;
    create_views(&client, views).await;
    (cluster, client)
}

async fn create_views(client: &Client, views: &[&str]) {
    for view in views {
        rows(client, &format!("CREATE MATERIALIZED VIEW {view}")).await;
    }
    let unready = "SELECT name FROM silt.rollups WHERE state <> 'ready'";
    eventually("the rollups", async || rows(client, unready).await.is_empty().then_some(())).await;
}

/// The lines of `EXPLAIN` about rollups, without their counts of cells.
async fn notes(client: &Client, sql: &str) -> Vec<String> {
    let lines = rows(client, &format!("EXPLAIN {sql}")).await;
    let notes = lines.iter().filter(|line| line.starts_with("Rollup") || line.starts_with("Edge"));
    notes.map(|line| line.split(": about").next().unwrap().to_owned()).collect()
}

/// Checks the answer against a scan, with a plan of its own and with a cached one. Returns whether rollups gave it.
async fn is_answered(cluster: &Cluster, client: &Client, sql: &str) -> bool {
    let sorted = async |settings: &str| {
        let mut found = rows(client, &format!("{settings}; {sql}")).await;
        found.sort();
        found
    };
    let counts = async || {
        let uses = rows(client, "SELECT sum(uses) FROM silt.rollups").await;
        (uses, cluster.metric("query-1", "silt_rollup_fallbacks_total").await)
    };
    let (scanned, mut answered) = (sorted("SET silt.reuse_aggregates = off").await, Vec::new());
    for plans in ["force_custom_plan", "force_generic_plan"] {
        let before = counts().await;
        assert_eq!(
            sorted(&format!("RESET silt.reuse_aggregates; SET plan_cache_mode = {plans}")).await,
            scanned,
            "{sql}"
        );
        let after = counts().await;
        answered.push(after.0 != before.0 && after.1 == before.1);
    }
    assert_eq!(answered[0], answered[1], "{sql}");
    answered[0]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_few_subtotals_are_added_up_without_operators() {
    let (cluster, client) = with_views(&[HOURLY]).await;
    rows(&client, "SET plan_cache_mode = force_generic_plan").await;
    let small_plans = async || cluster.metric("query-1", "silt_query_small_plans_total").await;
    for (sql, is_small) in [
        ("SELECT count(*), avg(cents), max(shop) # AND at >= '2027-01-02 09:41'", true),
        ("SELECT count(*), sum(cents), min(state) # AND shop = 99", true),
        ("SELECT state, count(*) # AND shop = 99 GROUP BY 1 ORDER BY 1", true),
        ("SELECT date_trunc('day', at), count(*) FILTER (WHERE shop = 1) # GROUP BY 1 ORDER BY 1 DESC", true),
        ("SELECT shop # GROUP BY 1 HAVING count(*) > 952 ORDER BY sum(cents), 1 LIMIT 2 OFFSET 1", true),
        ("SELECT shop, state, count(*) # GROUP BY 1, 2 ORDER BY 1, 2 OFFSET 100", true),
        ("SELECT shop, state, count(*) # GROUP BY ROLLUP (1, 2) ORDER BY 1, 2", false),
        ("SELECT count(*), random() < 2 #", false),
    ] {
        let sql = sql.replace('#', "FROM sales WHERE state IN ('new', 'paid')");
        let scanned =
            rows(&client, &format!("SET silt.reuse_aggregates = off; {sql}; RESET silt.reuse_aggregates")).await;
        let before = small_plans().await;
        for _ in 0..2 {
            assert_eq!(rows(&client, &sql).await, scanned, "{sql}");
        }
        assert_eq!(small_plans().await > before, is_small, "{sql}");
    }
    assert_eq!(error_code(&client, "SELECT 1 / count(*) FROM sales WHERE state = 'new' AND shop = 99").await, "22012");
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_of_the_table_use_its_rollups() {
    let (cluster, client) = with_views(&[
        HOURLY,
        "amounts AS SELECT at::date AS day, units, count(DISTINCT buyer) AS buyers, max(cents) AS top, sum(id) AS ids FROM sales GROUP BY 1, 2",
        "instants AS SELECT date_trunc('hour', zoned) AS hour, count(*) AS n FROM sales GROUP BY 1",
    ])
    .await;
    let window = "at >= '2027-01-02 09:41:07' AND at < '2027-01-06 17:03'";
    for sql in [
        "SELECT count(*), avg(cents) FROM sales WHERE state <> 'void'",
        "SELECT count(*), sum(cents), min(shop) FROM sales WHERE state = 'paid' AND shop = 99",
        "SELECT date_trunc('day', at), shop % 2, sum(cents) FROM sales WHERE # AND state IN ('new', 'paid') GROUP BY 1, 2",
        "SELECT extract(hour FROM at), count(*) FILTER (WHERE state = 'new') FROM sales WHERE # AND state <> 'void' GROUP BY 1",
        "SELECT sum(CASE WHEN shop < 3 THEN cents ELSE 0 END) FROM sales WHERE at::date = '2027-01-03' AND state = 'new'",
        "SELECT town, sum(cents), avg(rate) FROM sales JOIN shops USING (shop) WHERE # AND state = 'new' GROUP BY town",
        "SELECT land, count(*) FROM sales LEFT JOIN shops USING (shop) LEFT JOIN towns USING (town) WHERE state = 'new' GROUP BY 1",
        "SELECT shop, sum(cents) FROM sales WHERE # AND state = 'new' GROUP BY 1 HAVING count(*) > 9 ORDER BY 2 DESC, 1 LIMIT 2",
        "SELECT shop, state, count(*) FROM sales WHERE state <> 'void' GROUP BY ROLLUP (shop, state)",
        "SELECT count(*), sum(units), avg(units) FROM sales WHERE # AND units BETWEEN 2 AND 3",
        "SELECT units, count(DISTINCT buyer), max(cents), count(*) FROM sales WHERE # GROUP BY units",
        "SELECT count(DISTINCT buyer), sum(id), min(cents) FROM sales JOIN shops ON shops.shop = units WHERE #",
        "SELECT DISTINCT buyer FROM sales WHERE #",
        "SELECT town FROM shops WHERE shop < (SELECT avg(units) FROM sales)",
        "SELECT * FROM hourly WHERE shop = 3 AND hour >= '2027-01-07 00:30'",
    ] {
        assert!(is_answered(&cluster, &client, &sql.replace('#', window)).await, "{sql}");
    }

    // An hour of UTC is an hour in Berlin too, but not in Delhi.
    let by_day = "SELECT date_trunc('day', zoned), count(*) FROM sales GROUP BY 1";
    for (zone, has_whole_hours) in [("Europe/Berlin", true), ("Asia/Kolkata", false)] {
        rows(&client, &format!("SET TimeZone = '{zone}'")).await;
        assert_eq!(is_answered(&cluster, &client, by_day).await, has_whole_hours, "{zone}");
        assert!(is_answered(&cluster, &client, "SELECT count(*) FROM sales WHERE zoned >= '2027-01-03'").await);
    }
    // Nor was it one in Berlin before 1893.
    rows(&client, "SET TimeZone = 'Europe/Berlin'; UPDATE sales SET zoned = '1880-01-01 23:30+00' WHERE id = 1").await;
    assert!(!is_answered(&cluster, &client, by_day).await);

    // An error is that of the scan, and rows that a join drops or that have died raise none.
    assert_eq!(error_code(&client, "SELECT sum(10 / units) FROM sales").await, "22012");
    is_answered(&cluster, &client, "SELECT sum(10 / units) FROM sales JOIN shops ON shops.shop = units WHERE rate > 0")
        .await;
    rows(&client, "DELETE FROM sales WHERE units = 0").await;
    assert!(is_answered(&cluster, &client, "SELECT sum(10 / units) FROM sales").await);

    rows(&client, "BEGIN; UPDATE shops SET town = 'new town'").await;
    let by_town = "SELECT town, count(*) FROM sales JOIN shops USING (shop) WHERE state = 'new' GROUP BY town";
    assert!(is_answered(&cluster, &client, by_town).await);
    rows(&client, "DELETE FROM sales WHERE id = 3").await;
    assert!(!is_answered(&cluster, &client, by_town).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_query_scans_only_the_edges_that_its_values_leave() {
    let (cluster, client) = with_views(&[HOURLY]).await;
    let sql = "SELECT count(*) FROM sales WHERE at >= $1 AND shop = $2 AND state <> $3";
    rows(&client, &format!("PREPARE tile (timestamp, int, text) AS {sql}")).await;
    let (mut uses, mut edges) = (0, 0.0);
    for (time, state, more_uses, more_edges) in [
        ("09:00", "void", 1, 0.0),
        ("10:00", "void", 1, 0.0),
        ("10:20", "void", 1, 1.0),
        ("11:00", "new", 0, 0.0),
        ("12:00", "void", 1, 0.0),
    ] {
        let execute = format!("EXECUTE tile ('2027-01-03 {time}', 2, '{state}')");
        let scanned =
            rows(&client, &format!("SET silt.reuse_aggregates = off; {execute}; RESET silt.reuse_aggregates")).await;
        assert_eq!(rows(&client, &execute).await, scanned);
        uses += more_uses;
        edges += more_edges;
        assert_eq!(rows(&client, "SELECT uses FROM silt.rollups").await, [uses.to_string()], "{execute}");
        assert_eq!(cluster.metric("query-1", "silt_rollup_edges_total").await, edges, "{execute}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn explain_says_which_rollups_are_used_or_why_none_is() {
    let (_cluster, client) = with_views(&[HOURLY]).await;
    for (sql, reason) in [
        ("SELECT buyer, count(*) FROM sales WHERE state = 'new' GROUP BY 1", "it does not group by buyer"),
        ("SELECT sum(units) FROM sales WHERE state = 'new'", "it has no sum of units"),
        ("SELECT sum(cents) FROM sales", "its condition on state leaves out rows that the query needs"),
        ("SELECT sum(cents) FROM sales WHERE state = 'void'", "its conditions leave out rows that the query needs"),
        ("SELECT max(at) FROM sales WHERE state = 'new'", "its buckets of at do not fit the query's"),
        (
            "SELECT count(*) FROM sales WHERE state = 'new' AND at BETWEEN '2027-01-02 09:10' AND '2027-01-02 10:50'",
            "the window holds none of its buckets whole",
        ),
    ] {
        assert_eq!(notes(&client, sql).await, [format!("Rollup hourly is not used: {reason}")]);
    }

    let by =
        |unit| format!("{unit}s AS SELECT date_trunc('{unit}', at) AS at, sum(units) AS units FROM sales GROUP BY 1");
    create_views(&client, &[&by("hour"), &by("day")]).await;
    let sql = "SELECT sum(units) FROM sales WHERE at >= '2027-01-02 09:41'";
    let pieces = [
        "Rollup days is used from 2027-01-03 00:00:00",
        "Rollup hours is used from 2027-01-02 10:00:00 before 2027-01-03 00:00:00",
        "Edge of sales is scanned from 2027-01-02 09:41:00 before 2027-01-02 10:00:00",
    ];
    assert_eq!(notes(&client, sql).await, pieces);
    assert_eq!(rows(&client, "SELECT sum(uses) FROM silt.rollups").await, ["0"]);
    assert_eq!(notes(&client, &format!("ANALYZE {sql}")).await, pieces);
    assert!(rows(&client, &format!("EXPLAIN (FORMAT JSON) {sql}")).await[0].contains(pieces[0]));

    // A role that reads the table only through a view learns nothing of its rollups.
    rows(&client, &format!("CREATE VIEW shown AS {sql}; CREATE ROLE guest; GRANT SELECT ON shown TO guest")).await;
    assert_eq!(notes(&client, "SELECT * FROM shown").await, pieces);
    rows(&client, "SET ROLE guest").await;
    assert!(notes(&client, "SELECT * FROM shown").await.is_empty());
    assert_eq!(error_code(&client, sql).await, "42501");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_may_join_its_table_to_others_by_their_keys() {
    let (cluster, client) = with_views(&[
        "lands AS SELECT land, count(*) AS n, sum(cents) AS cents, sum(units * rate) AS fees, max(town) AS town
         FROM towns JOIN shops USING (town) JOIN sales USING (shop) WHERE rate > 0 AND state = 'paid' GROUP BY land",
    ])
    .await;
    assert_eq!(rows(&client, "SELECT table_name FROM silt.rollups").await, ["sales"]);
    for change in [
        "UPDATE shops SET town = 'town 1', rate = 9 WHERE shop = 0",
        "INSERT INTO towns VALUES ('town 2', 'west')",
        "DELETE FROM shops WHERE shop = 3",
        "UPDATE sales SET shop = 2 WHERE id < 500",
    ] {
        rows(&client, change).await;
        assert!(is_answered(&cluster, &client, "SELECT * FROM lands").await, "{change}");
    }
    let by_other = "CREATE MATERIALIZED VIEW refused AS SELECT count(*) FROM sales JOIN shops ON rate = units";
    assert_eq!(error_code(&client, by_other).await, "0A000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_takes_its_whole_bins_from_a_rollup() {
    let by = |name: &str, key: &str| {
        format!(
            "{name} AS SELECT date_trunc('hour', at) AS at, {key} AS bin, shop, sum(units) AS units FROM sales GROUP BY 1, 2, 3"
        )
    };
    let (cluster, client) = with_views(&[&by("bins", "cents / 400")]).await;
    let sql = "SELECT shop, sum(units) FROM sales WHERE at >= '2027-01-02 09:41' AND cents > 200 GROUP BY 1";
    let pieces = [
        "Rollup bins is used from 2027-01-02 10:00:00, for cents from 400",
        "Edge of sales is scanned from 2027-01-02 09:41:00 before 2027-01-02 10:00:00, for cents from 201",
        "Edge of sales is scanned from 2027-01-02 10:00:00, for cents from 201 before 400",
    ];
    assert_eq!(notes(&client, sql).await, pieces);
    assert!(is_answered(&cluster, &client, sql).await);
    let whole = "SELECT sum(units) FROM sales WHERE cents BETWEEN 400 AND 1199";
    assert_eq!(notes(&client, whole).await, ["Rollup bins is used, for cents from 400 before 1200"]);
    assert!(is_answered(&cluster, &client, whole).await);

    let ids = |name, key| format!("{name} AS SELECT {key} AS bin, count(*) AS n FROM sales GROUP BY 1");
    create_views(&client, &[&ids("coarse", "id / 1000"), &ids("fine", "id / 10")]).await;
    let sql = "SELECT count(*) FROM sales WHERE id >= 1950";
    assert_eq!(
        notes(&client, sql).await,
        ["Rollup coarse is used, for id from 2000", "Rollup fine is used, for id from 1950 before 2000"]
    );
    assert!(is_answered(&cluster, &client, sql).await);

    let prices = "ALTER TABLE sales ADD COLUMN price NUMERIC(8, 2)";
    rows(&client, &format!("DROP MATERIALIZED VIEW bins; {prices}")).await;
    rows(&client, "UPDATE sales SET price = nullif(id % 1000 - 200, 7) * 0.05, cents = nullif(cents, 0)").await;
    for (key, condition, is_used) in [
        ("date_trunc('day', zoned)", "zoned < '2027-01-05 11:30+00'", true),
        ("least(id / 100, 10 + id / 1000, 15)", "id >= 250 AND id < 7500", true),
        ("greatest(buyer / 3 * 3 - 1, buyer / 2)", "buyer > 2.5", true),
        ("floor(price)", "price > -3.125 AND price <= 20", true),
        ("floor(price / 10) * 10", "price >= 4.5", true),
        ("round(price, -1)", "price < 25", true),
        ("price::int", "price >= 0.5", true),
        ("width_bucket(price, 0, 30, 7)", "price >= 3", true),
        ("width_bucket(cents, 0, 1000, 4)", "cents >= 300", true),
        ("width_bucket(price, 30, 0, 7)", "price >= 3", false),
        ("least(cents / 400, 2)", "cents >= 300", false),
        ("abs(round(price))", "price >= 3", false),
    ] {
        create_views(&client, &[&by("bins", key)]).await;
        let sql = format!("SELECT count(*), sum(units) FROM sales WHERE at >= '2027-01-01 09:41' AND {condition}");
        assert_eq!(is_answered(&cluster, &client, &sql).await, is_used, "{key}: {:?}", notes(&client, &sql).await);
        rows(&client, "DROP MATERIALIZED VIEW bins").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_of_the_large_values_has_the_maximum_unless_some_group_has_none() {
    let (cluster, client) = with_views(&[
        "large AS SELECT shop, at::date AS day, max(cents) AS most FROM sales WHERE cents >= 1001 GROUP BY 1, 2",
    ])
    .await;
    let by_shop = "SELECT shop, max(cents) FROM sales WHERE at >= '2027-01-02 09:41' GROUP BY 1";
    assert!(is_answered(&cluster, &client, "SELECT max(cents) FROM sales WHERE shop = 3").await);
    assert!(!is_answered(&cluster, &client, "SELECT min(cents) FROM sales WHERE shop = 3").await);
    assert!(!is_answered(&cluster, &client, by_shop).await, "nothing says which shops there are");
    create_views(&client, &["counts AS SELECT shop, at::date AS day, count(*) AS n FROM sales GROUP BY 1, 2"]).await;
    let queries = [
        by_shop,
        "SELECT town, count(*), max(cents) FROM sales JOIN shops USING (shop) GROUP BY 1",
        "SELECT max(cents) FILTER (WHERE shop = 3) FROM sales",
    ];
    for (change, is_enough) in [
        ("DELETE FROM sales WHERE shop = 3 AND cents = 1200", true),
        ("DELETE FROM sales WHERE shop = 3 AND cents = 1100", false),
        ("UPDATE sales SET cents = 1001, shop = 3 WHERE id = 9000", true),
    ] {
        rows(&client, change).await;
        for sql in queries {
            assert_eq!(is_answered(&cluster, &client, sql).await, is_enough, "{change}; {sql}");
        }
    }
    // The first day has one small row in the window, which is scanned anyway.
    let by_day = "SELECT at::date, max(cents) FROM sales WHERE at >= '2027-01-01 23:59' GROUP BY 1";
    assert!(is_answered(&cluster, &client, by_day).await);
}
