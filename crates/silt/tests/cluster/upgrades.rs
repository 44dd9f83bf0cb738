//! This build, started on the folder and bucket of a cluster that an older build left behind when it was killed.
//!
//! `tests/formats/fixtures/make` made each archive, and its statements explain the figures here.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use silt_core::version::DATA_VERSION;
use tokio_postgres::Client;

use crate::harness::{Cluster, error_code, rows_with_retry};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/formats/fixtures");
const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

fn archives() -> Vec<PathBuf> {
    let files = Path::new(FIXTURES).read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut archives = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|it| it == "gz")));
    archives.sort();
    assert!(!archives.is_empty());
    archives
}

/// Unpacks the archive, and moves its cluster to this test's ports.
async fn unpack(archive: &Path) -> Cluster {
    unpack_with(archive, &["--set=fold.checkpoint_interval=500ms"]).await
}

async fn unpack_with(archive: &Path, options: &[&str]) -> Cluster {
    let cluster = Cluster::prepare(options).await;
    let mut tar = tokio::process::Command::new("tar");
    assert!(tar.arg("-xzf").arg(archive).arg("-C").arg(&cluster.dir).status().await.unwrap().success());
    let path = cluster.dir.join("cluster.json");
    let plan = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, plan.replace("\"port\": 18000", &format!("\"port\": {}", cluster.port))).unwrap();
    cluster
}

/// The sorted rows of each table and view.
type Contents = BTreeMap<String, Vec<String>>;

fn expected(cluster: &Cluster) -> Contents {
    let files = cluster.dir.join("expected").read_dir().unwrap().map(Result::unwrap);
    Contents::from_iter(files.map(|file| {
        let mut rows = Vec::from_iter(std::fs::read_to_string(file.path()).unwrap().lines().map(str::to_owned));
        rows.sort();
        (file.file_name().into_string().unwrap(), rows)
    }))
}

async fn assert_contents(client: &Client, expected: &Contents) {
    // The build of version 12 sent a `CHAR(n)` without its padding, as a cast to text does.
    let cast = if expected.contains_key("retyped_folded") { "" } else { "::text" };
    for (relation, expected) in expected {
        let columns = format!(
            "SELECT quote_ident(attname) || CASE WHEN atttypid = 'bpchar'::regtype THEN '{cast}' ELSE '' END \
             FROM pg_attribute WHERE attrelid = '{relation}'::regclass AND attnum > 0 ORDER BY attnum"
        );
        let columns = rows_with_retry(client, &columns).await.join(", ");
        let mut found = rows_with_retry(client, &format!("SELECT {columns} FROM {relation}")).await;
        found.sort();
        assert_eq!(found.len(), expected.len(), "{relation}");
        found.iter().zip(expected).for_each(|(found, expected)| assert_eq!(found, expected, "{relation}"));
        if relation.starts_with("padded_") {
            let padded = rows_with_retry(client, &format!("SELECT code, name, added FROM {relation} ORDER BY 1")).await;
            assert_eq!(padded, ["DE  |none  |q  ", "FR  |b     |q  ", "US  |c     |q  "], "{relation}");
        }
    }
}

/// The build of version 12 stored an instant without its zone, so those views are refused until they are made again.
async fn give_zones_to_views(client: &Client, expected: &Contents) {
    for view in expected.keys().filter(|relation| relation.starts_with("dated_")) {
        let definition = rows_with_retry(client, &format!("SELECT pg_get_viewdef('{view}')")).await.concat();
        assert_eq!(error_code(client, &format!("SELECT * FROM {view}")).await, "55000");
        rows_with_retry(client, &format!("CREATE OR REPLACE VIEW {view} AS {definition}")).await;
    }
}

/// Writes that depend on the old key indexes, versions, markers, sequences and defaults.
async fn write(client: &Client, expected: &mut Contents) {
    let run = async |sql: &str| rows_with_retry(client, sql).await;
    // Neither a resend nor a change with an old version has any effect, whether its key is live or deleted.
    run("SET LOCAL silt.source = 'feed'; SET LOCAL silt.sequence = 3; DELETE FROM versioned").await;
    run("INSERT INTO versioned SELECT 'round ' || r, n, 9, 'stale' \
         FROM generate_series(1, 3) AS rounds (r), generate_series(1, 2) AS numbers (n)")
    .await;
    run("SET LOCAL silt.source = 'feed'; SET LOCAL silt.sequence = 4; \
         INSERT INTO versioned VALUES ('round 1', 1, 21, 'back')")
    .await;
    // Every key is written again, so each must find the row that it replaces.
    run("INSERT INTO every_type SELECT * FROM every_type WHERE id % 3 = 0").await;
    run("UPDATE every_type SET small = small + 0 WHERE id % 3 <> 0").await;
    run("INSERT INTO altered (id) VALUES (99)").await;
    assert_eq!(
        run("SELECT added, made > now() - INTERVAL '1 hour' FROM altered WHERE id = 99").await,
        ["backfilled|t"]
    );
    run("DELETE FROM altered WHERE id IN (1, 51, 99)").await;

    let versioned = expected.get_mut("versioned").unwrap();
    versioned.push("round 1|1|21|back".to_owned());
    versioned.sort();
    expected.get_mut("altered").unwrap().retain(|row| !row.starts_with("1|") && !row.starts_with("51|"));
}

/// Uses the sequences, defaults and long keys that `catalog` made under this suffix, and leaves the rows as they were.
async fn use_catalog(client: &Client, suffix: &str, key_length: usize, enforces_checks: bool) {
    let run = async |sql: &str| rows_with_retry(client, &sql.replace('$', suffix)).await;
    run("INSERT INTO orders_$ (amount) VALUES (99)").await;
    let defaults = "SELECT id > 3, ticket > 102, note, due > now() FROM orders_$ WHERE amount = 99";
    assert_eq!(run(defaults).await, ["t|t|new|t"]);
    run("DELETE FROM orders_$ WHERE amount = 99").await;

    let constraints = "SELECT kind, enforced FROM silt.constraints WHERE table_name = 'keyless_$' ORDER BY 1";
    if enforces_checks {
        assert_eq!(run(constraints).await, ["CHECK|t", "FOREIGN KEY|f"]);
        assert_eq!(error_code(client, &format!("INSERT INTO keyless_{suffix} VALUES (-1)")).await, "23514");
    } else {
        assert_eq!(run(constraints).await, ["CHECK|f", "FOREIGN KEY|f"]);
        run("INSERT INTO keyless_$ VALUES (-1)").await;
        run("DELETE FROM keyless_$ WHERE id = -1").await;
    }

    run("UPDATE long_$ SET n = n + 10").await;
    run("INSERT INTO long_$ (k, n) VALUES ('new', 0)").await;
    let lengths = "SELECT n, length(k), length(body) FROM long_$ ORDER BY n";
    let long = |n| format!("{n}|{key_length}|0");
    assert_eq!(run(lengths).await, ["0|3|200000", &long(11), &long(12), "13|5|200000"]);
    run("DELETE FROM long_$ WHERE n = 0").await;
    run("UPDATE long_$ SET n = n - 10").await;
}

/// Writes that must find the padded keys and the source that `since_12` made, and so change nothing.
async fn use_padded_keys(client: &Client, suffix: &str) {
    let run = async |sql: &str| rows_with_retry(client, &sql.replace('$', suffix)).await;
    run("INSERT INTO padded_$ VALUES ('US  ', 'c ', 'z', 3)").await;
    run("INSERT INTO padded_$ (code) VALUES ('FR ') ON CONFLICT DO NOTHING").await;
    run("SET LOCAL silt.source = 'migrations_$'; SET LOCAL silt.sequence = 70; DELETE FROM swapped_$").await;
}

#[tokio::test]
async fn older_data_is_read_written_and_folded() {
    for archive in archives() {
        let cluster = unpack(&archive).await;
        let mut expected = expected(&cluster);
        // This node is sent the old entries, and stores them in envelopes of the present version.
        cluster.wipe("log-3");
        cluster.up().await;
        assert!(std::fs::read_to_string(cluster.dir.join("cluster.json")).unwrap().contains("data_version"));
        let client = cluster.client(0).await;
        if !expected.contains_key("retyped_tail") {
            give_zones_to_views(&client, &expected).await;
        }
        assert_contents(&client, &expected).await;
        let mut sources = vec!["feed|3"];
        let is_since_12 = expected.contains_key("padded_tail");
        if is_since_12 {
            sources.extend(["migrations_folded|70", "migrations_tail|70"]);
        }
        assert_eq!(rows_with_retry(&client, "SELECT name, sequence FROM silt.sources ORDER BY 1").await, sources);

        write(&client, &mut expected).await;
        // The archive of version 1 is older than roles and sequences.
        for suffix in expected.keys().filter_map(|relation| relation.strip_prefix("orders_")) {
            use_catalog(&client, suffix, if is_since_12 { 8001 } else { 20001 }, expected.contains_key("prices_tail"))
                .await;
            if is_since_12 {
                use_padded_keys(&client, suffix).await;
            }
            if expected.contains_key("retyped_tail") {
                // These must find the keys that `since_13` wrote again, and take its converted default.
                let same_rows =
                    format!("INSERT INTO retyped_{suffix} VALUES ('US', 'a', 'x  '), ('DE ', DEFAULT, 'z ')");
                rows_with_retry(&client, &same_rows).await;
            }
        }
        assert_contents(&client, &expected).await;
        rows_with_retry(&client, "ALTER SYSTEM SET folding = on").await;
        rows_with_retry(&client, "CHECKPOINT").await;
        assert_contents(&client, &expected).await;

        cluster.down().await;
        cluster.up().await;
        assert_contents(&cluster.client(0).await, &expected).await;
    }
}

#[tokio::test]
async fn an_old_jsonb_key_gets_no_second_row() {
    let cluster = unpack(&Path::new(FIXTURES).join("data-version-11.tar.gz")).await;
    cluster.up().await;
    let client = cluster.client(0).await;
    rows_with_retry(&client, r#"INSERT INTO documents_folded VALUES ('2'), ('30'), ('"2.0"'), ('[0.05]')"#).await;
    for write in [
        "INSERT INTO documents_folded VALUES ('2.0')",
        r#"INSERT INTO documents_folded VALUES ('{"n": 1.50}') ON CONFLICT DO NOTHING"#,
        "INSERT INTO documents_folded VALUES ('4'), ('4.0')",
        "UPDATE documents_folded SET k = '2.00' WHERE k = '30'",
    ] {
        assert_eq!(error_code(&client, write).await, "0A000", "{write}");
    }
    let count = "SELECT count(*), count(DISTINCT k) FROM documents_folded";
    assert_eq!(rows_with_retry(&client, count).await, ["5|5"]);

    // A transaction's own changes replace the stored rows of their keys.
    let changes = "BEGIN; INSERT INTO documents_folded VALUES ('2'); DELETE FROM documents_folded WHERE k = '30'";
    client.batch_execute(changes).await.unwrap();
    assert_eq!(rows_with_retry(&client, count).await, ["4|4"]);
}

/// Changes the envelope that a file of a log node starts with, and mends its checksum.
fn forge(path: &Path, change: fn(&mut Vec<u8>)) {
    let bytes = std::fs::read(path).unwrap();
    let is_segment = path.file_name().unwrap().to_string_lossy().starts_with("wal-");
    let (envelope, rest) = match bytes.split_first_chunk() {
        Some((length, entries)) if is_segment => entries.split_at(u32::from_le_bytes(*length) as usize),
        _ => (&bytes[..], &[][..]),
    };
    let mut envelope = envelope[..envelope.len() - 4].to_vec();
    change(&mut envelope);
    envelope.extend(crc32fast::hash(&envelope).to_le_bytes());
    let length = (envelope.len() as u32).to_le_bytes();
    std::fs::write(path, [if is_segment { &length[..] } else { &[] }, &envelope, rest].concat()).unwrap();
}

/// A log node discards damaged files. If it did so with these, which all three nodes have, their data would be lost.
#[tokio::test]
async fn files_of_another_build_are_refused_and_left_alone() {
    let newer: fn(&mut Vec<u8>) = |envelope| envelope[4..6].copy_from_slice(&(DATA_VERSION + 1).to_le_bytes());
    let other_layout: fn(&mut Vec<u8>) = |envelope| envelope.push(0);
    for file in ["identity", "snapshot", "vote", "wal-00000000000000000001"] {
        for (change, advice) in [(newer, "Upgrade to the build that wrote it"), (other_layout, "COPY TO")] {
            let cluster = unpack(&archives()[0]).await;
            let paths = LOG_NODES.map(|node| cluster.dir.join(node).join("disk").join(file));
            paths.iter().for_each(|path| forge(path, change));
            let plan = cluster.dir.join("cluster.json");
            let read_all = || Vec::from_iter(paths.iter().chain([&plan]).map(|path| std::fs::read(path).ok()));
            let before = read_all();

            let output = cluster.try_silt(&["up"]).await;
            let complaint = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && complaint.contains(advice), "{file}: {complaint}");
            assert!(read_all() == before, "{file} or cluster.json was changed");
        }
    }
}

#[tokio::test]
async fn a_newer_cluster_file_is_refused() {
    let cluster = Cluster::prepare(&[]).await;
    std::fs::write(cluster.dir.join("cluster.json"), format!("{{\"data_version\": {}}}", DATA_VERSION + 1)).unwrap();
    let output = cluster.try_silt(&["up"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("Upgrade to the build that wrote it"));
}

/// `since_16` made these.
#[tokio::test]
async fn the_past_and_the_backup_of_version_16_open_whole() {
    check_past_and_backup("data-version-16.tar.gz").await;
}

#[tokio::test]
async fn the_past_and_the_backup_of_version_17_open_whole() {
    check_past_and_backup("data-version-17.tar.gz").await;
}

async fn check_past_and_backup(archive: &str) {
    let cluster = unpack_with(&Path::new(FIXTURES).join(archive), &["--set=history.retention=876000h"]).await;
    cluster.up().await;
    let client = cluster.client(0).await;
    let run = async |sql: &str| rows_with_retry(&client, sql).await;
    run("UNDROP TABLE gone_folded").await;
    run("RESTORE TABLE emptied_folded BEFORE TRUNCATE").await;
    run("RESTORE TABLE prices_folded AS OF 'kept_folded'").await;
    assert_eq!(run("SELECT (SELECT sum(n) FROM gone_folded), (SELECT sum(n) FROM emptied_folded)").await, ["28|15"]);
    assert_eq!(run("SELECT n, price FROM sums_folded WHERE kind = 'a'").await, ["2|1.625"]);
    assert_eq!(error_code(&client, "UPDATE prices_tail SET price = -1").await, "23514");
    cluster.down().await;

    let restored = cluster.prepare_another(&[]).await;
    let output = restored.try_with_options(&["restore", "--from", cluster.dir.join("backup").to_str().unwrap()]).await;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let mut backed_up = expected(&cluster);
    backed_up.retain(|relation, _| relation.ends_with("_folded"));
    assert_contents(&restored.client(0).await, &backed_up).await;
}
