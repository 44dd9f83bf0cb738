//! Runs every file of `tests/sql/` on a real cluster, by each protocol, with generic plans and without, and spread
//! over several nodes.
//! `SLT=joins` runs only `joins.slt`.
//!
//! The files are in sqllogictest's format, and each starts with no tables. Values are shown as psql shows them, but
//! for `NULL` and `(empty)`. The lines after `COPY … FROM STDIN` are its data. Each `connection` that a file names goes
//! to the next query node. In the extended protocol, a record of several statements is a pipeline.

use std::path::Path;

use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};

use crate::harness::{Cluster, rows};
use crate::wire::{Wire, bind, describe, execute, message, parse, query, sync};

const QUERY_NODES: u16 = 3;

#[tokio::test]
async fn by_the_simple_protocol() {
    run_files(Protocol::Simple, &[("silt.distribute", "never")], "force_generic_plan").await;
}

#[tokio::test]
async fn by_the_extended_protocol() {
    run_files(Protocol::Extended, &[("silt.distribute", "never")], "force_custom_plan").await;
}

#[tokio::test]
async fn spread_over_several_nodes() {
    run_files(Protocol::Simple, &[("silt.distribute", "always")], "force_generic_plan").await;
}

#[tokio::test]
async fn shuffled_among_several_nodes() {
    run_files(Protocol::Simple, &[("silt.distribute", "shuffle")], "auto").await;
}

#[tokio::test]
async fn with_everything_hedged() {
    run_files(Protocol::Simple, &[("silt.distribute", "always"), ("silt.hedge", "always")], "auto").await;
}

#[tokio::test]
async fn from_summaries() {
    run_files(Protocol::Simple, &[("silt.reuse_aggregates", "always")], "auto").await;
}

#[derive(Clone, Copy, PartialEq)]
enum Protocol {
    Simple,
    Extended,
}

async fn run_files(protocol: Protocol, settings: &[(&'static str, &'static str)], plans: &'static str) {
    let cluster = Cluster::with(&[&format!("--query-nodes={QUERY_NODES}")]).await;
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql");
    let mut files = Vec::from_iter(folder.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    files.retain(|file| std::env::var("SLT").map_or(true, |wanted| file.ends_with(wanted + ".slt")));
    files.sort();
    assert!(!files.is_empty(), "no files to run");

    let mut failures = Vec::new();
    for file in files {
        let mut ports = (0..QUERY_NODES).map(|node| cluster.port + node).cycle();
        let mut runner = Runner::new(|| {
            let port = ports.next().unwrap();
            let settings = [settings, &[("plan_cache_mode", plans)]].concat();
            async move { Ok(Session { wire: Wire::connect_with(port, &settings).await, protocol }) }
        });
        runner.add_label(if protocol == Protocol::Simple { "simple" } else { "extended" });
        failures.extend(runner.run_file_async(&file).await.err().map(|error| error.to_string()));
        drop_everything(&cluster).await;
    }
    // A plan that cannot be sent is run on one node, which would pass without testing anything.
    let log = std::fs::read_to_string(cluster.dir.join("query-1/node.log")).unwrap();
    failures.extend(log.lines().filter(|line| line.contains("cannot be sent")).map(str::to_owned));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

async fn drop_everything(cluster: &Cluster) {
    let client = cluster.client(0).await;
    let drops = "SELECT 'DROP SCHEMA ' || quote_ident(name) || ' CASCADE' FROM silt.schemas
                 WHERE name NOT IN ('pg_catalog', 'information_schema', 'silt')";
    for drop in rows(&client, drops).await {
        rows(&client, &drop).await;
    }
    rows(&client, "CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC").await;
    rows(&client, "ALTER SYSTEM SET folding = on").await;
}

struct Session {
    wire: Wire,
    protocol: Protocol,
}

#[derive(Debug)]
struct Refusal {
    code: String,
    message: String,
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Refusal {}

#[async_trait::async_trait]
impl AsyncDB for Session {
    type Error = Refusal;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, record: &str) -> Result<DBOutput<DefaultColumnType>, Refusal> {
        let copy = record.split_once('\n').filter(|(first, _)| first.to_uppercase().contains("FROM STDIN"));
        let (sql, data) = copy.map_or((record, String::new()), |(sql, data)| (sql, format!("{data}\n")));
        let run = |sql| [parse("", sql), describe('S', ""), bind("", "", &[]), execute("", 0)].concat();
        let (request, mut end_of_copy) = match self.protocol {
            Protocol::Simple => (vec![query(sql)], vec![]),
            Protocol::Extended => (Vec::from_iter(statements(sql).map(run).chain([sync()])), vec![sync()]),
        };
        self.wire.send(&request).await;
        let (mut rows, mut count, mut refusal) = (None::<Vec<_>>, 0, None);
        loop {
            let reply = self.wire.reply().await.expect("the connection closed");
            match reply.tag {
                'T' | 'H' => rows = Some(Vec::new()),
                'D' => rows.get_or_insert_default().push(Vec::from_iter(reply.values().into_iter().map(shown))),
                'd' => rows.get_or_insert_default().push(vec![reply.text()]),
                'G' => {
                    self.wire
                        .send(&[vec![message('d', &data), message('c', "")], std::mem::take(&mut end_of_copy)].concat())
                        .await
                }
                'C' => count = reply.text().rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0),
                'E' => refusal = Some(Refusal { code: reply.field(b'C'), message: reply.field(b'M') }),
                'Z' => break,
                _ => {}
            }
        }
        let output = rows.map_or(DBOutput::StatementComplete(count), |rows| DBOutput::Rows { types: vec![], rows });
        refusal.map_or(Ok(output), Err)
    }

    async fn shutdown(&mut self) {}

    async fn sleep(duration: std::time::Duration) {
        tokio::time::sleep(duration).await;
    }

    fn error_sql_state(refusal: &Refusal) -> Option<String> {
        Some(refusal.code.clone())
    }
}

fn statements(sql: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    sql.split_terminator(move |letter| {
        is_quoted ^= letter == '\'';
        letter == ';' && !is_quoted
    })
}

fn shown(value: Option<String>) -> String {
    value.map_or("NULL".into(), |value| if value.is_empty() { "(empty)".into() } else { value })
}

#[tokio::test]
async fn psql_describes_tables() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let mut psql = tokio::process::Command::new("psql");
    psql.args(["--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1", &cluster.url(0)]);
    let table = "CREATE TABLE t (a INT, b VARCHAR(9), c NUMERIC(8,2) DEFAULT 1, d TIMESTAMPTZ, PRIMARY KEY (b, a))";
    for command in
        [table, "CREATE VIEW v AS SELECT c FROM t", r"\dt+", r"\d t", r"\d+ v", r"\di", r"\du", r"\df", r"\l"]
    {
        psql.args(["--command", command]);
    }
    let output = psql.output().await.unwrap();
    let shown = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{shown}{}", String::from_utf8_lossy(&output.stderr));
    let lines = [
        "public|t|table|silt",
        "b|character varying(9)||not null|",
        "c|numeric(8,2)|||1\n",
        "d|timestamp with time zone|||",
        "\"t_pkey\" PRIMARY KEY, hash (b, a)",
        "SELECT c FROM t",
    ];
    lines.iter().for_each(|line| assert!(shown.contains(line), "no {line} in\n{shown}"));
}
