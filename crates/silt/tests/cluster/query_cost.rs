//! What keeps a query's cost from growing with the fleet: kept layouts, pruning on the coordinator, and top-k over groups.
//!
//! Each is compared with the plan that has it turned off, on random queries, at one snapshot, while the tables change.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry};

const PIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

fn random(stream: u64) -> StdRng {
    StdRng::seed_from_u64(std::env::var("SILT_SEED").map_or(0, |seed| seed.parse().expect("a number")) * 2 + stream)
}

/// One of the templates, with a random digit for each `#`.
fn any_of(templates: &[&str], random: &mut StdRng) -> String {
    let template = templates.choose(random).unwrap();
    template.chars().map(|it| if it == '#' { random.random_range('0'..='9') } else { it }).collect()
}

async fn run_all(client: &Client, statements: &str) {
    for statement in statements.split(';') {
        rows(client, statement).await;
    }
}

/// Checks that the setting makes no difference to the query. The client must have pinned its snapshot.
async fn compare(client: &Client, setting: &str, query: &str) -> Vec<String> {
    rows(client, &format!("SET {setting} = off")).await;
    let plain = rows(client, query).await;
    rows(client, &format!("SET {setting} = on")).await;
    assert_eq!(rows(client, query).await, plain, "{setting} changes the answer of {query}");
    plain
}

/// Runs random statements from the list for as long as `work` takes.
async fn while_writing(cluster: &Cluster, statements: &[&str], work: impl Future<Output = ()>) {
    let writer = cluster.client(1).await;
    let mut random = random(1);
    let write = async {
        loop {
            rows_with_retry(&writer, &any_of(statements, &mut random)).await;
        }
    };
    tokio::select! {
        () = work => {}
        _ = write => {}
    }
}

const JOINED_TABLES: &str = "
    CREATE TABLE visits (id INT PRIMARY KEY, who BIGINT, cents INT);
    CREATE TABLE dense (k INT PRIMARY KEY, tier TEXT, size INT, weight DOUBLE PRECISION, price NUMERIC(30, 2));
    CREATE TABLE sparse (k BIGINT PRIMARY KEY, tier TEXT, size INT, weight DOUBLE PRECISION, price NUMERIC(30, 2));
    INSERT INTO visits SELECT g, nullif(g * 7 % 120000 - 1000, 5), g % 100 FROM generate_series(1, 150000) g;
    INSERT INTO dense SELECT g, 't' || g % 5, g % 50, g % 8 * 0.5, g % 9 FROM generate_series(0, 99999) g;
    INSERT INTO sparse SELECT g * 1000003, 't' || g, g % 50, g % 8 * 0.5, g % 9 FROM generate_series(0, 19999::bigint) g;
    CREATE TABLE trips (id INT PRIMARY KEY, who BIGINT, cents INT);
    INSERT INTO trips SELECT g, g % 25000 * 1000003, g % 100 FROM generate_series(1, 60000::bigint) g;
    CHECKPOINT";

const CHANGES_TO_JOINED_TABLES: &[&str] = &[
    "UPDATE dense SET tier = 't#', size = size + # WHERE k % 1000 = ###",
    "UPDATE dense SET tier = 'new' || k, size = -#00## WHERE k BETWEEN 1###0 AND 1###9 AND k % 97 = 0",
    "UPDATE dense SET tier = NULL, size = NULL, weight = weight + 1 WHERE k % 1000 = ###",
    "UPDATE dense SET price = 9999999999999999999999#.5 WHERE k = 1###",
    "DELETE FROM dense WHERE k % 1000 = #0#",
    "INSERT INTO dense SELECT g * 1000 + #0#, 'back', #, 0.5, 1 FROM generate_series(0, 99) g",
    "INSERT INTO dense VALUES (1#####, 'above', #, NULL, NULL)",
    "INSERT INTO dense VALUES (-#, 'below', #, 1, 1)",
    "UPDATE sparse SET tier = 't#', size = NULL WHERE k % 1000 = ###",
    "DELETE FROM sparse WHERE k % 1000 = #0#",
    "INSERT INTO sparse VALUES (CAST(2#### AS BIGINT) * 1000003, 'more', #, 1, 1), (1000003 * #, 'back', 1, 1, 1)",
    "CHECKPOINT",
];

#[tokio::test]
async fn a_kept_layout_is_exact_at_every_snapshot() {
    let cluster = Cluster::start().await;
    run_all(&cluster.client(0).await, JOINED_TABLES).await;
    let mut random = random(0);
    let mut clients = Vec::new();
    for _ in 0..4 {
        let client = cluster.client(0).await;
        rows(&client, PIN).await;
        clients.push(client);
    }
    let compare_all = async {
        for _ in 0..250 {
            // The clients' snapshots are of all ages, and they take turns at random with one node's layouts.
            let client = clients.choose(&mut random).unwrap();
            if random.random_bool(0.4) {
                let distribute = any_of(&["auto", "always"], &mut random);
                run_all(client, &format!("COMMIT; SET silt.distribute = {distribute}; {PIN}")).await;
            }
            let tables = any_of(&["visits JOIN dense", "visits JOIN dense", "trips JOIN sparse"], &mut random);
            let key = any_of(&["tier", "tier", "size", "weight", "price"], &mut random);
            let filters = ["true", "true", "tier <> 't#'", "size % 7 < #", "k > #000", "k < ###", "size < k % 50"];
            let filter = any_of(&filters, &mut random);
            let query = format!(
                "SELECT {key}, count(*), sum(cents), sum(k) FROM {tables} ON k = who WHERE {filter} GROUP BY 1 ORDER BY 1"
            );
            compare(client, "silt.keep_layouts", &query).await;
        }
    };
    while_writing(&cluster, CHANGES_TO_JOINED_TABLES, compare_all).await;
}

#[tokio::test]
async fn a_join_lays_out_only_the_rows_that_have_changed() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    run_all(&client, JOINED_TABLES).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let laid_out = async |query: &str| {
        let before = cluster.metric("query-1", "silt_join_rows_laid_out_total").await;
        rows(&client, query).await;
        cluster.metric("query-1", "silt_join_rows_laid_out_total").await - before
    };
    let join = "SELECT tier, count(*) FROM visits JOIN dense ON k = who GROUP BY tier";
    assert_eq!(laid_out(join).await, 100_000.0);
    rows(&client, "UPDATE dense SET tier = 'gold' WHERE k < 30").await;
    assert_eq!(laid_out(join).await, 30.0);
    assert_eq!(laid_out(&join.replace("GROUP", "WHERE tier <> 't1' GROUP")).await, 0.0);
    run_all(&client, "ALTER TABLE dense DROP COLUMN tier; ALTER TABLE dense ADD COLUMN tier TEXT DEFAULT 'x'").await;
    assert_eq!(compare(&client, "silt.keep_layouts", join).await.len(), 1);
}

/// A big table, in which half of the rows belong to a few buyers, and the rest to any of 200,000.
const SALES: &str = "
    CREATE TABLE sales (id INT PRIMARY KEY, at INT, buyer INT, shop TEXT, cents INT, balance INT) WITH (order_by = 'at');
    INSERT INTO sales
    SELECT g, g, CASE WHEN g % 2 = 0 THEN h % 200000 ELSE 200000 / (1 + h % 200000) END, 's' || h % 3, h % 997, h % 21 - 10
    FROM (SELECT g, g * 2654435761 % 1000003 AS h FROM generate_series(1, 2200000) g) numbers;
    CHECKPOINT";

const CHANGES_TO_SALES: &[&str] = &[
    "UPDATE sales SET cents = cents + ###, at = ####### WHERE id IN (1#####, 2#####, 1######)",
    "UPDATE sales SET buyer = NULL, shop = NULL WHERE id = 1######",
    "INSERT INTO sales VALUES (3######, 2######, #####, 's#', ######, NULL)",
    "DELETE FROM sales WHERE id IN (1#####, 1######)",
];

#[tokio::test]
async fn a_big_table_is_pruned_ranked_and_merged_as_the_plain_plan_would() {
    let cluster = Cluster::with(&["--query-nodes=3"]).await;
    let client = cluster.client(0).await;
    run_all(&client, SALES).await;
    rows(&client, "SET silt.reuse_aggregates = off").await;

    // The coordinator comes to plan only the block that the window lies in, of each tablet.
    let planned_rows = async || {
        let plan = rows(&client, "EXPLAIN SELECT sum(cents) FROM sales WHERE at BETWEEN 1000000 AND 1000010").await;
        let scan = plan.iter().find(|line| line.contains("ScanExec")).unwrap();
        scan.rsplit_once("rows=").unwrap().1.parse::<u32>().unwrap()
    };
    rows(&client, "SET silt.prune_blocks = off").await;
    let unpruned = planned_rows().await;
    rows(&client, "SET silt.prune_blocks = on").await;
    eventually("the blocks are pruned", async || (planned_rows().await <= unpruned / 2).then_some(())).await;

    let count =
        async |outcome: &str| cluster.metric("query-1", &format!("silt_query_top_groups_{outcome}_total")).await;
    rows(&client, "SELECT buyer FROM sales GROUP BY buyer ORDER BY sum(cents) DESC LIMIT 5").await;
    assert_eq!([count("settled").await, count("unsettled").await], [1.0, 0.0]);
    // Nothing tells the planner how many values a text has.
    rows(&client, "SELECT 'buyer ' || buyer FROM sales GROUP BY 1 ORDER BY count(*) DESC LIMIT 5").await;
    assert_eq!([count("settled").await, count("unsettled").await], [2.0, 0.0]);
    rows(&client, "SELECT buyer FROM sales GROUP BY buyer ORDER BY sum(trim_scale(cents * 0.01)) DESC LIMIT 5").await;
    assert_eq!([count("settled").await, count("unsettled").await], [3.0, 0.0]);

    let mut random = random(0);
    let compare_all = async {
        for _ in 0..30 {
            // A hedge makes one assignment's rows out of several nodes' results.
            run_all(&client, &format!("SET silt.hedge = {}; {PIN}", any_of(&["auto", "always"], &mut random))).await;
            let windows = ["at > 1######", "at BETWEEN ###### AND 1######", "at < ###### OR at > 21#####", "true"];
            let window = any_of(&windows, &mut random);
            let sums = format!("SELECT count(*), sum(id), sum(cents) FROM sales WHERE ({window}) AND balance <> 3");
            compare(&client, "silt.prune_blocks", &sums).await;

            let keys = [
                "buyer",
                "buyer",
                "shop, buyer",
                "buyer, shop",
                "id % 90000, buyer % 2",
                "shop || buyer",
                "buyer * 1000003::bigint",
                "shop",
                "at",
            ];
            let keys = any_of(&keys, &mut random);
            let scores = [
                "sum(cents)",
                "count(*)",
                "sum(balance)",
                "sum(-cents)",
                "sum(cents / 8.0)",
                "count(*) FILTER (WHERE cents < ##)",
            ];
            let score = any_of(&scores, &mut random);
            let limit = any_of(&["1", "1#", "2# OFFSET #", "9##"], &mut random);
            let other =
                any_of(&["avg(cents)", "max(balance)", "min(shop)", "sum(id) FILTER (WHERE balance > #)"], &mut random);
            let top = format!(
                "SELECT {keys}, {other}, {score} AS score FROM sales WHERE {window}
                 GROUP BY {keys} ORDER BY score DESC, {keys} LIMIT {limit}"
            );
            compare(&client, "silt.top_groups", &top).await;
            compare(&client, "silt.fuse", &top).await;

            let counted = any_of(&["buyer", "id", "id * 100"], &mut random);
            let distinct =
                format!("SELECT shop, count(DISTINCT {counted}) FROM sales WHERE {window} GROUP BY 1 ORDER BY 1");
            compare(&client, "silt.fuse", &distinct).await;
            rows(&client, "COMMIT").await;
        }
    };
    while_writing(&cluster, CHANGES_TO_SALES, compare_all).await;
    assert!(count("settled").await > 3.0 && count("unsettled").await > 0.0, "both outcomes were compared");
}

#[tokio::test]
async fn a_join_by_a_small_tables_key_is_built_on_it_though_the_other_side_is_smaller() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    run_all(&client, JOINED_TABLES).await;
    for (tables, column, mode) in [("trips JOIN dense", "tier", "generic"), ("dense JOIN trips", "size", "custom")] {
        rows(&client, &format!("SET plan_cache_mode = force_{mode}_plan")).await;
        let before = cluster.metric("query-1", "silt_join_rows_laid_out_total").await;
        let query = format!("SELECT {column}, sum(cents) FROM {tables} ON k = who WHERE id > 9 GROUP BY 1 ORDER BY 1");
        compare(&client, "silt.fuse", &query).await;
        assert_eq!(cluster.metric("query-1", "silt_join_rows_laid_out_total").await - before, 100_000.0, "{query}");
    }
}
