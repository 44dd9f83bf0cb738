//! A rollup changes no answer. Random queries are asked with rollups and without, in one snapshot, while their table is rewritten.
//!
//! Each analyst has a table of its own, so a node's count of the uses of that table's rollups says whether a query read one.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::client::{Client, ClientContext, Sql, SqlResult};

const TABLES: usize = 2;
const ROWS: u32 = 3000;
const START: &str = "TIMESTAMP '2027-01-01'";
/// Between them they have hours, days, bins, exact amounts, a threshold and a distinct count.
const VIEWS: [&str; 5] = [
    "shop, date_trunc('hour', at) AS hour, state, count(*), sum(cents) FROM # GROUP BY 1, 2, 3",
    "state, date_trunc('day', at) AS day, cents / 100 AS bin, shop, count(*), sum(cents) FROM # GROUP BY 1, 2, 3, 4",
    "date_trunc('day', at) AS day, cents, state, count(*) FROM # GROUP BY 1, 2, 3",
    "shop, date_trunc('hour', at) AS hour, state, max(cents) FROM # WHERE cents >= 800 GROUP BY 1, 2, 3",
    "shop, date_trunc('day', at) AS day, cents / 250 AS bin, state, count(DISTINCT buyer) FROM # GROUP BY 1, 2, 3, 4",
];

#[derive(Serialize)]
struct ComparedAnswers {
    used_a_rollup: bool,
    /// The rows with rollups and without, if they differ.
    difference: Option<[Vec<String>; 2]>,
}

#[derive(Default)]
struct AnalystRecord {
    compared: usize,
    used_a_rollup: usize,
    violations: Vec<String>,
}

pub fn tables() -> Vec<String> {
    let mut statements = vec![
        "CREATE TABLE IF NOT EXISTS shops (shop INT PRIMARY KEY, town INT NOT NULL);
         INSERT INTO shops SELECT g, g % 3 FROM generate_series(0, 5) g"
            .to_owned(),
    ];
    for table in (0..TABLES).map(table_name) {
        statements.push(format!(
            "CREATE TABLE IF NOT EXISTS {table} (id INT PRIMARY KEY, at TIMESTAMP NOT NULL, shop INT, state TEXT, buyer INT,
                 cents BIGINT) WITH (order_by = 'at', tablets = 2); {}",
            fill(&table, 1, 1, 0)
        ));
        for (at, view) in VIEWS.iter().enumerate() {
            let view = view.replace('#', &table);
            statements.push(format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {table}_{at} AS SELECT {view}"));
        }
    }
    statements
}

fn table_name(index: usize) -> String {
    format!("sales_{index}")
}

/// Gives new values to every `step`th row.
fn fill(table: &str, first: u32, step: u32, salt: u32) -> String {
    format!(
        "INSERT INTO {table} SELECT g, {START} + h % 8640 * INTERVAL '1 minute', nullif(h / 7 % 8, 7),
             (ARRAY['new', 'paid', 'void', NULL])[(h / 61 % 4 + 1)::int], h / 11 % 40, nullif(h / 13 % 1100 - 100, 5)
         FROM (SELECT g, (g + {salt}) * 2654435761 % 1000003 AS h FROM generate_series({first}, {ROWS}, {step}::bigint) g) s"
    )
}

pub async fn run(run: &ClientContext) -> Vec<String> {
    let sellers = super::clients(run, "seller", TABLES, |index, client| rewrite(table_name(index), client));
    let analysts = super::clients(run, "analyst", TABLES, |index, client| analyse(table_name(index), client));
    let records = tokio::join!(sellers, analysts).1;
    let compared: usize = records.iter().map(|record| record.compared).sum();
    let used: usize = records.iter().map(|record| record.used_a_rollup).sum();
    println!("{used} queries read a rollup, of {compared} that were compared with a scan");
    records.into_iter().flat_map(|record| record.violations).collect()
}

async fn rewrite(table: String, mut client: Client) {
    while client.rest(300).await {
        let (some, salt) = (client.random.random_range(1..=37), client.random.random_range(0..1_000_000));
        let statements = &match client.random.random_range(0..100) {
            0..45 => fill(&table, some, 37, salt),
            45..60 => format!("UPDATE {table} SET state = 'paid', cents = cents + 3 WHERE buyer = {some}"),
            60..70 => format!("UPDATE {table} SET at = at + INTERVAL '7 hours' WHERE id % 53 = {some}"),
            70..80 => format!("DELETE FROM {table} WHERE id % 41 = {some}"),
            80..90 => format!("DELETE FROM {table} WHERE shop = {} AND cents >= {}", some % 7, 700 + salt % 300),
            90..99 => format!("UPDATE shops SET town = {} WHERE shop = {}", salt % 4, some % 6),
            _ => format!("TRUNCATE {table}; {}", fill(&table, 1, 1, salt)),
        };
        client.call(statements, |sql| async move { sql.rows(statements).await }).await;
    }
}

/// Only the queries from before the run stops are counted. After that it goes on until one reads a rollup, since they must all come back.
async fn analyse(table: String, mut client: Client) -> AnalystRecord {
    let mut record = AnalystRecord::default();
    loop {
        let goes_on = client.rest(200).await;
        let query = random_query(&table, &mut client.random);
        let age_ms = if client.random.random_bool(0.05) { client.random.random_range(0..3000) } else { 0 };
        let call = client.call((&query, age_ms), |sql| compare(sql, &table, &query, age_ms)).await;
        let Some(answers) = call.reply() else { continue };
        if let Some([kept, scanned]) = &answers.difference {
            record.violations.push(format!("on {}, `{query}` gave {kept:?}, and its scan {scanned:?}", call.node));
        }
        if goes_on {
            record.compared += 1;
            record.used_a_rollup += usize::from(answers.used_a_rollup);
        } else if answers.used_a_rollup {
            return record;
        }
    }
}

/// The snapshot is `age_ms` old by the time that the rollups are read.
async fn compare(sql: Sql, table: &str, query: &str, age_ms: u64) -> SqlResult<ComparedAnswers> {
    let uses = format!("SELECT sum(uses) FROM silt.rollups WHERE table_name = '{table}'");
    let before = sql.rows(&uses).await?;
    sql.rows("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
    let scanned = sql.sorted_lines(&format!("SET LOCAL silt.reuse_aggregates = off; {query}")).await?;
    tokio::time::sleep(Duration::from_millis(age_ms)).await;
    let kept = sql.sorted_lines(&format!("SET LOCAL silt.reuse_aggregates = on; {query}; COMMIT")).await?;
    let used_a_rollup = sql.rows(&uses).await? != before;
    Ok(ComparedAnswers { used_a_rollup, difference: (kept != scanned).then_some([kept, scanned]) })
}

fn random_query(table: &str, random: &mut StdRng) -> String {
    let mut some_of = |all: &[&str], share| -> Vec<String> {
        all.iter().filter(|_| random.random_bool(share)).map(ToString::to_string).collect()
    };
    let keys = some_of(&["shop", "state", "town", "date_trunc('day', at)"], 0.25);
    let calls =
        ["sum(cents)", "avg(cents)", "max(cents)", "count(DISTINCT buyer)", "count(*) FILTER (WHERE state = 'paid')"];
    let columns = [keys.clone(), some_of(&calls, 0.3), vec!["count(*)".to_owned()]].concat();
    let columns = Vec::from_iter(columns.iter().enumerate().map(|(at, column)| format!("{column} AS c{at}")));

    let mut time = |days| {
        let minute = ["00", "00", "17", "41"].choose(random).expect("there are some");
        format!("'2027-01-0{} {:02}:{minute}'", random.random_range::<u8, _>(days), random.random_range(0..24))
    };
    let conditions = [
        format!("at >= {}", time(1..3)),
        format!("at < {}", time(4..8)),
        format!("cents >= {}", random.random_range(-150..300)),
        format!("cents < {}", random.random_range(600..1100)),
        format!("shop IN ({}, {})", random.random_range(0..8), random.random_range(0..8)),
        "state <> 'void'".to_owned(),
    ];
    let conditions = conditions.into_iter().filter(|_| random.random_bool(0.3));
    let conditions: String = conditions.map(|condition| format!(" AND {condition}")).collect();
    let join = if keys.iter().any(|key| key == "town") { " JOIN shops USING (shop)" } else { "" };
    let groups = if keys.is_empty() { String::new() } else { format!(" GROUP BY {}", keys.join(", ")) };
    format!("SELECT {} FROM {table}{join} WHERE TRUE{conditions}{groups}", columns.join(", "))
}
