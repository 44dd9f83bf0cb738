//! Random queries of random tables with random views give the same answers with rollups and without, in one snapshot, under writes.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows};

const ROWS: u32 = 3000;
const VIEWS: usize = 3;
const SHAPES: usize = 40;

/// A column's type, and its value for a whole number `#`.
#[rustfmt::skip]
const KEY_TYPES: [(&str, &str); 8] = [
    ("INT", "# - 2"), ("BIGINT", "# * 5000000000"), ("SMALLINT", "#"), ("TEXT", "'word ' || #"), ("CHAR(4)", "'c' || #"),
    ("NUMERIC(6, 2)", "# * 1.25"), ("BOOLEAN", "# > 2"), ("DATE", "DATE '2020-01-30' + #::int"),
];
#[rustfmt::skip]
const MEASURE_TYPES: [(&str, &str); 5] = [
    ("INT", "# % 200 - 30"), ("SMALLINT", "# % 9"), ("BIGINT", "(# % 90 - 40) * 100000000000000000"),
    ("NUMERIC(12, 2)", "# % 700 * 0.25"), ("NUMERIC", "round(# % 50 / 7.0, (CASE WHEN # % 97 = 0 THEN 5 ELSE # % 3 END)::int)"),
];
/// Most of them can be made from those before.
#[rustfmt::skip]
const BUCKETS: [&str; 8] = [
    "date_trunc('hour', at)", "date_bin('6 hours', at, '2000-01-01')", "date_trunc('day', at)", "at::date",
    "date_trunc('week', at)", "extract(dow FROM at)", "date_trunc('month', at)", "extract(year FROM at)",
];
#[rustfmt::skip]
const CALLS: [&str; 14] = [
    "sum(#)", "sum(#)", "avg(#)", "avg(#)", "count(#)", "min(#)", "max(#)", "count(DISTINCT #)", "sum(# / 2 - 1)",
    "sum(#) FILTER (WHERE id % 3 = 0)", "max(#) FILTER (WHERE id % 2 = 0)", "sum(coalesce(#, 0))", "bool_or(# > 5)", "min(#::float8)",
];
/// The last two are no bins, nor are the two before them if there are nulls.
#[rustfmt::skip]
const BINS: [&str; 8] = [
    "#", "round(#::numeric, -1)", "floor(#::numeric / 4) * 4", "width_bucket(#::numeric, -5, 120, 9)",
    "least(round(#::numeric, -1), 50)", "greatest(trunc(#::numeric / 3), 1)", "trunc(#::numeric) % 7", "abs(round(#::numeric, -1))",
];

struct Schema {
    time_type: &'static str,
    keys: [(&'static str, &'static str); 3],
    measures: [(&'static str, &'static str); 2],
    has_nulls: bool,
}

#[derive(Clone)]
struct View {
    keys: Vec<usize>,
    bucket: Option<usize>,
    has_shop: bool,
    calls: Vec<String>,
    condition: Option<String>,
    /// A measure, and bins of it.
    bins: Option<(&'static str, String)>,
}

impl Schema {
    fn new(seed: u64, random: &mut StdRng) -> Self {
        Self {
            time_type: ["TIMESTAMP", "TIMESTAMPTZ", "DATE"][seed as usize % 3],
            keys: [(); 3].map(|()| *KEY_TYPES.choose(random).unwrap()),
            measures: [0, 3].map(|skip| MEASURE_TYPES[(seed as usize + skip) % MEASURE_TYPES.len()]),
            has_nulls: seed % 4 != 3,
        }
    }

    /// The name, type and value of each column but the key, for a row with the hash `h`. The times lie around 1970.
    fn columns(&self) -> Vec<(String, &str, String)> {
        let time = "TIMESTAMP '1969-12-10' + h % 2880 * INTERVAL '30 minutes' - h % 7 / 6 * INTERVAL '1 microsecond'";
        let mut columns =
            vec![("at".into(), self.time_type, time.to_owned()), ("shop".into(), "INT", "h / 3 % 12".into())];
        for (at, (ty, value)) in self.keys.into_iter().enumerate() {
            columns.push((format!("k{at}"), ty, value.replace('#', &format!("(h / {} % 5)", [11, 59, 307][at]))));
        }
        for (at, (ty, value)) in self.measures.into_iter().enumerate() {
            columns.push((format!("m{at}"), ty, value.replace('#', &format!("(h / {})", 13 + 4 * at))));
        }
        columns
    }

    fn create(&self) -> String {
        let constraint = if self.has_nulls { "" } else { " NOT NULL" };
        let columns =
            Vec::from_iter(self.columns().into_iter().map(|(name, ty, _)| format!("{name} {ty}{constraint}")));
        format!(
            "CREATE TABLE facts (id BIGINT PRIMARY KEY, {}) WITH (order_by = 'at', tablets = 2);
             CREATE TABLE shops (shop INT PRIMARY KEY, town TEXT, rate NUMERIC(4, 1));
             INSERT INTO shops SELECT g, nullif('town ' || g % 4, 'town 3'), g / 2.0 FROM generate_series(0, 9) g",
            columns.join(", ")
        )
    }

    fn fill(&self, ids: &str, salt: u32) -> String {
        let values = self.columns().into_iter().enumerate().map(|(at, (_, ty, value))| {
            format!("(CASE WHEN h % 23 <> {at} OR {} THEN {value} END)::{ty}", !self.has_nulls)
        });
        format!(
            "INSERT INTO facts SELECT g, {} FROM (SELECT g, (g + {salt}) * 2654435761 % 1000003 AS h FROM generate_series({ids}::bigint) g) s",
            Vec::from_iter(values).join(", ")
        )
    }

    /// A literal, since the plan cache takes only those for values.
    fn literal(&self, key: usize, values: &mut StdRng) -> String {
        let number = values.random_range(0..6_i64);
        match self.keys[key].0 {
            "BIGINT" => (number * 5_000_000_000).to_string(),
            "TEXT" => format!("'word {number}'"),
            "CHAR(4)" => format!("'c{number}'"),
            "NUMERIC(6, 2)" => (number as f64 * 1.25).to_string(),
            "BOOLEAN" => (number > 2).to_string(),
            "DATE" => format!("'2020-02-0{}'", number % 3 + 1),
            _ => number.to_string(),
        }
    }

    fn condition(&self, key: usize, shape: &mut StdRng, values: &mut StdRng) -> String {
        let forms = [
            "# = $1",
            "# = $1",
            "# <> $1",
            "# IN ($1, $2)",
            "# >= $1",
            "# < $1",
            "(# IS NULL OR # = $1)",
            "#::text LIKE '%2%'",
        ];
        let form = forms.choose(shape).unwrap().replace('#', &format!("k{key}"));
        form.replace("$1", &self.literal(key, values)).replace("$2", &self.literal(key, values))
    }

    fn time(&self, is_late: bool, values: &mut StdRng) -> String {
        let days = if is_late {
            ["1969-12-31", "1970-01-01", "1970-01-19", "1970-02-01"]
        } else {
            ["1969-12-01", "1969-12-20", "1969-12-31", "1970-01-01"]
        };
        let time = ["00:00", "00:00", "06:00", "07:30", "11:59:59.999999", "12:00:00.000001"].choose(values).unwrap();
        let day = days.choose(values).unwrap();
        match self.time_type {
            "DATE" => format!("'{day}'"),
            "TIMESTAMP" => format!("'{day} {time}'"),
            _ => format!("'{day} {time}+00'"),
        }
    }
}

impl View {
    fn new(schema: &Schema, random: &mut StdRng) -> Self {
        let mut calls = vec!["count(*)".to_owned()];
        for _ in 0..4 {
            calls.push(CALLS.choose(random).unwrap().replace('#', ["m0", "m1"].choose(random).unwrap()));
        }
        let values = &mut StdRng::from_rng(random);
        Self {
            keys: (0..3).filter(|_| random.random_bool(0.6)).collect(),
            bucket: *[None, Some(0), Some(0), Some(1), Some(2), Some(3), Some(4), Some(6)].choose(random).unwrap(),
            has_shop: random.random_bool(0.4),
            calls,
            condition: match random.random_range(0..8) {
                0 | 1 => Some(schema.condition(random.random_range(0..3), random, values)),
                2 => Some(format!("at >= {}", schema.time(false, values))),
                _ => None,
            },
            bins: None,
        }
    }

    /// One with bins, and others that have only the large or the small values of that measure.
    fn with_ranges(schema: &Schema, random: &mut StdRng) -> Vec<Self> {
        let (base, measure) = (Self::new(schema, random), *["m0", "m1"].choose(random).unwrap());
        let calls = ["count(*)", "sum(#)", "max(#)", "min(#)"].map(|call| call.replace('#', measure));
        let past = |call: usize, threshold| Self {
            calls: vec![calls[call].clone(); 2],
            condition: Some(format!("{measure} {threshold}")),
            ..base.clone()
        };
        let mut binned = || {
            let bins = Some((measure, BINS.choose(random).unwrap().replace('#', measure)));
            Self { calls: calls[..2].to_vec(), condition: None, bins, ..base.clone() }
        };
        vec![binned(), binned(), past(2, "> 5"), past(3, "<= 60")]
    }

    fn sql(&self, bucket: Option<usize>, random: &mut StdRng) -> String {
        let is_joined = self.has_shop && random.random_bool(0.5);
        let mut keys = Vec::from_iter(self.keys.iter().map(|key| format!("k{key}")));
        keys.extend(bucket.map(|at| BUCKETS[at].to_owned()));
        keys.extend(self.has_shop.then(|| if is_joined { "town" } else { "shop" }.to_owned()));
        keys.extend(self.bins.iter().map(|(_, bins)| bins.clone()));
        keys.shuffle(random);
        let from = if is_joined { "facts JOIN shops USING (shop)" } else { "facts" };
        select(&keys, &self.calls, from, self.condition.as_slice())
    }

    /// A query that the view can most likely answer. Its shape depends on the first generator alone.
    fn query(&self, schema: &Schema, shape: &mut StdRng, values: &mut StdRng) -> String {
        let usable = Vec::from_iter((0..3).filter(|key| self.keys.contains(key) || shape.random_bool(0.03)));
        let mut keys = Vec::from_iter(usable.iter().filter(|_| shape.random_bool(0.3)).map(|key| format!("k{key}")));
        let mut calls = Vec::from_iter(self.calls.iter().filter(|_| shape.random_bool(0.5)).cloned());
        let mut conditions = Vec::from_iter(self.condition.clone().filter(|_| shape.random_bool(0.85)));
        for &key in &usable {
            let test = schema.condition(key, shape, &mut StdRng::seed_from_u64(key as u64));
            match shape.random_range(0..12) {
                0..5 => conditions.push(schema.condition(key, shape, values)),
                5 => calls.push(format!("count(*) FILTER (WHERE {test}), count(DISTINCT k{key})")),
                6 => calls.push(format!("sum(CASE WHEN {test} THEN 2 ELSE 0 END), count(k{key})")),
                7 if !self.calls[1].contains("FILTER") => {
                    calls.push(format!("{} FILTER (WHERE {test})", self.calls[1]))
                }
                _ => {}
            }
        }
        if let Some(finest) = self.bucket {
            let coarser = BUCKETS[finest..].choose(shape).unwrap();
            keys.extend(shape.random_bool(0.4).then(|| coarser.to_string()));
            let subject = if shape.random_bool(0.15) { "at::date" } else { "at" };
            for (operators, is_late) in [([">=", ">"], false), (["<", "<="], true)] {
                if shape.random_bool(0.6) {
                    let time = schema.time(is_late, values);
                    let time = if subject == "at" { time } else { format!("{}'", &time[..11]) };
                    conditions.push(format!("{subject} {} {time}", operators.choose(shape).unwrap()));
                }
            }
        }
        if let Some((measure, _)) = self.bins {
            calls.extend(["max", "min"].iter().filter(|_| shape.random_bool(0.3)).map(|it| format!("{it}({measure})")));
            for (operators, bounds) in [([">=", ">"], [-31, -5, 0, 2, 4, 45]), (["<", "<="], [5, 7, 8, 55, 120, 40000])]
            {
                let (operator, fraction) = (operators.choose(shape).unwrap(), ["", "", ".25"].choose(shape).unwrap());
                let bound = format!("{measure} {operator} {}{fraction}", bounds.choose(values).unwrap());
                conditions.extend(shape.random_bool(0.5).then_some(bound));
            }
        }
        let mut from = "facts";
        if self.has_shop && shape.random_bool(0.2) {
            conditions.push("shop IN (SELECT shop FROM shops WHERE town = 'town 1')".into());
        } else if self.has_shop {
            let joins = [
                "facts JOIN shops USING (shop)",
                "facts f LEFT JOIN shops s ON f.shop = s.shop AND rate > 1",
                "shops JOIN facts ON facts.shop = shops.shop % 6",
            ];
            from = joins.choose(shape).unwrap();
            keys.extend(shape.random_bool(0.6).then(|| "town".into()));
            calls.push(
                ["avg(rate)", "max(town)", "count(town)", "count(*) FILTER (WHERE rate > 2)"]
                    .choose(shape)
                    .unwrap()
                    .to_string(),
            );
            conditions.extend(shape.random_bool(0.3).then(|| format!("town <> 'town {}'", values.random_range(0..3))));
        }
        if keys.is_empty() && calls.is_empty() {
            calls.push("count(*)".into());
        }
        let order = Vec::from_iter((1..=keys.len()).map(|at| format!(", {at}"))).concat();
        let ending = ["", "", " HAVING count(*) > 20", &format!(" ORDER BY count(*) DESC{order} LIMIT 3")]
            .choose(shape)
            .unwrap()
            .to_string();
        select(&keys, &calls, from, &conditions) + &ending
    }
}

fn select(keys: &[String], calls: &[String], from: &str, conditions: &[String]) -> String {
    let columns = Vec::from_iter(keys.iter().chain(calls).enumerate().map(|(at, column)| format!("{column} AS c{at}")));
    let clause = |word, parts: &[String], between| {
        if parts.is_empty() { String::new() } else { format!(" {word} {}", parts.join(between)) }
    };
    format!(
        "SELECT {} FROM {from}{}{}",
        columns.join(", "),
        clause("WHERE", conditions, " AND "),
        clause("GROUP BY", keys, ", ")
    )
}

/// The sorted rows, or the error's code.
async fn outcome(client: &Client, reuse: &str, sql: &str) -> Result<Vec<String>, String> {
    rows(client, &format!("SET silt.reuse_aggregates = {reuse}; SAVEPOINT asking")).await;
    let answer = try_rows(client, sql).await;
    rows(client, "ROLLBACK TO asking").await;
    let mut answer =
        answer.map_err(|error| error.code().unwrap_or_else(|| panic!("{sql}: {error}")).code().to_owned())?;
    answer.sort();
    Ok(answer)
}

/// Returns how many queries read a rollup.
async fn compare_in_schema(cluster: &Cluster, seed: u64, views: fn(&Schema, &mut StdRng) -> Vec<View>) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let schema = Schema::new(seed, random);
    let (writer, reader) = (cluster.client(0).await, cluster.client(1).await);
    rows(&writer, &schema.create()).await;
    rows(&writer, &schema.fill(&format!("1, {ROWS}"), 0)).await;
    rows(&writer, "CHECKPOINT").await;
    let views = views(&schema, random);
    for (at, view) in views.iter().enumerate() {
        rows(&writer, &format!("CREATE MATERIALIZED VIEW v{at} AS {}", view.sql(view.bucket, random))).await;
        if view.bucket.is_some() && random.random_bool(0.5) {
            rows(&writer, &format!("CREATE MATERIALIZED VIEW monthly{at} AS {}", view.sql(Some(6), random))).await;
        }
    }
    let unready = "SELECT name, reason FROM silt.rollups WHERE state <> 'ready'";
    eventually("the rollups", async || rows(&reader, unready).await.is_empty().then_some(())).await;

    let is_done = AtomicBool::new(false);
    let write = async {
        for round in (1..).take_while(|_| !is_done.load(Relaxed)) {
            rows_with_retry(&writer, &schema.fill(&format!("{}, {ROWS}, 41", round % 41), round)).await;
            rows_with_retry(&writer, &format!("DELETE FROM facts WHERE id % 53 = {}", round % 53)).await;
            rows_with_retry(
                &writer,
                &format!("UPDATE shops SET town = 'town {}' WHERE shop = {}", round % 3, round % 7),
            )
            .await;
            if round % 4 == 0 {
                rows_with_retry(&writer, "CHECKPOINT").await;
            }
        }
    };
    let read = async {
        let (mut used, mut failed) = (0, 0);
        let uses = async || rows(&reader, "SELECT sum(uses) FROM silt.rollups").await;
        for _ in 0..SHAPES {
            let (view, shape) = (views.choose(random).unwrap(), StdRng::from_rng(random));
            let zone = ["UTC", "UTC", "UTC", "UTC", "America/New_York", "Asia/Kolkata"].choose(random).unwrap();
            for plans in ["force_custom_plan", "force_generic_plan", "force_generic_plan"] {
                let sql = view.query(&schema, &mut shape.clone(), random);
                let spread = ["auto", "auto", "always", "shuffle"].choose(random).unwrap();
                let settings =
                    format!("SET TimeZone = '{zone}'; SET plan_cache_mode = {plans}; SET silt.distribute = {spread}");
                rows(&reader, &settings).await;
                let before = uses().await;
                rows(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
                let (kept, scanned) = (outcome(&reader, "on", &sql).await, outcome(&reader, "off", &sql).await);
                rows(&reader, "COMMIT").await;
                assert_eq!(kept, scanned, "seed {seed}: {settings}; {sql}");
                let is_used = uses().await != before;
                println!("{is_used} {:?} {zone}: {sql}", kept.as_ref().map(Vec::len));
                used += usize::from(is_used);
                failed += usize::from(kept.is_err());
            }
        }
        is_done.store(true, Relaxed);
        assert!(failed < SHAPES, "{failed} queries of seed {seed} failed both ways");
        used
    };
    let ((), used) = tokio::join!(write, read);
    rows(&writer, "DROP TABLE facts, shops CASCADE").await;
    used
}

/// `SILT_SEEDS=100` tries more schemas.
#[tokio::test(flavor = "multi_thread")]
async fn random_queries_give_the_same_answers_with_rollups() {
    let cluster = Cluster::with(&["--set=fold.scheduler_interval=100ms"]).await;
    let seeds = std::env::var("SILT_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    let mut used = 0;
    for seed in 0..seeds {
        used +=
            compare_in_schema(&cluster, seed, |schema, random| (0..VIEWS).map(|_| View::new(schema, random)).collect())
                .await;
    }
    let given_up = cluster.metric("query-2", "silt_rollup_fallbacks_total").await as usize;
    let asked = seeds as usize * SHAPES * 3;
    println!("of {asked} queries, {used} read a rollup, and {given_up} gave it up");
    assert!(used > asked / 2 + given_up);
    assert!(cluster.metric("query-2", "silt_rollup_edges_total").await > asked as f64 / 10.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_ranges_and_extremes_give_the_same_answers_with_bins_and_thresholds() {
    let cluster = Cluster::with(&["--set=fold.scheduler_interval=100ms"]).await;
    let seeds = std::env::var("SILT_SEEDS").map_or(5, |seeds| seeds.parse().unwrap());
    let mut used = 0;
    for seed in 0..seeds {
        used += compare_in_schema(&cluster, seed, View::with_ranges).await;
    }
    let given_up = cluster.metric("query-2", "silt_rollup_fallbacks_total").await as usize;
    let asked = seeds as usize * SHAPES * 3;
    println!("of {asked} queries, {used} read a rollup, and {given_up} gave it up");
    assert!(used > asked / 2 + given_up);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_give_the_same_answers_with_divided_rollups() {
    let small = "--set=engine.max_rollup_shard_bytes=8KiB,engine.max_rollup_round_time=0s";
    let cluster = Cluster::with(&["--query-nodes=3", "--set=fold.scheduler_interval=100ms", small]).await;
    let seeds = std::env::var("SILT_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    let mut used = 0;
    for seed in 0..seeds {
        let views = |schema: &Schema, random: &mut StdRng| (0..VIEWS).map(|_| View::new(schema, random)).collect();
        used += compare_in_schema(&cluster, seed, if seed % 2 == 0 { views } else { View::with_ranges }).await;
    }
    assert!(used > seeds as usize * SHAPES, "only {used} read a rollup");
    assert!(cluster.metric("query-2", "silt_rollup_divisions_total").await > 0.0);
}
