//! `silt backup`, `silt restore --from` and `silt check`.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::damage::files_in;
use crate::feed::{after_more, number, send, under_stream, whole_in, whole_through};
use crate::harness::{Cluster, NO_QUERY_HISTORY, check, eventually, rows, try_rows};
use crate::load::HURRIED;

const STILL: &str =
    "CREATE TABLE still AS SELECT n, md5(n::text) AS digest FROM generate_series(1, 20000) AS numbers (n)";

/// The largest file of rows, and when it was written.
fn largest_file(folder: &Path) -> Option<(PathBuf, SystemTime)> {
    let files = files_in(folder).into_iter().filter(|path| path.extension().is_some_and(|kind| kind == "parquet"));
    let path = files.max_by_key(|path| path.metadata().unwrap().len())?;
    Some((path.clone(), path.metadata().unwrap().modified().unwrap()))
}

/// Returns the transactions that the new snapshot must have, and may have.
async fn back_up(cluster: &Cluster, arguments: &[&str]) -> std::ops::RangeInclusive<u64> {
    let client = cluster.client(1).await;
    let before = after_more(&client, 30).await;
    cluster.silt(&[&["backup"], arguments].concat()).await;
    before..=whole_in(&client, "").await
}

#[tokio::test]
async fn a_backup_in_a_folder_grows_shrinks_and_outlives_its_cluster() {
    let (old, folder) = (Cluster::with(HURRIED).await, tempfile::tempdir().unwrap());
    let (client, place) = (old.client(1).await, folder.path().to_str().unwrap());
    rows(&client, STILL).await;
    rows(&client, "CHECKPOINT").await;
    let expected = under_stream(&old, async {
        back_up(&old, &["--to", place]).await;
        let copied = largest_file(folder.path()).unwrap();
        let expected = [back_up(&old, &["--to", place]).await, back_up(&old, &["--to", place, "--keep=2"]).await];
        assert_eq!(largest_file(folder.path()).unwrap(), copied);
        check(&old.try_silt(&["check"]).await, true, "Nothing is damaged");
        expected
    })
    .await;
    assert_eq!(number(&client, "SELECT count(*) FROM silt.snapshots WHERE name IS NOT NULL").await, 0);
    old.silt(&["down", "--now"]).await;
    std::fs::remove_dir_all(old.dir.join("store")).unwrap();

    for (snapshot, expected) in [&["--snapshot=2"][..], &[]].into_iter().zip(expected).rev() {
        let new = old.prepare_another(HURRIED).await;
        check(&new.try_with_options(&["restore", "--from", place, "--snapshot=1"]).await, false, "no snapshot 1");
        check(&new.try_with_options(&[&["restore", "--from", place], snapshot].concat()).await, true, "goes up to");
        let (restored, client) = (whole_through(&new).await, new.client(0).await);
        assert!(expected.contains(&restored), "{restored} is not in {expected:?}");
        assert_eq!(number(&client, "SELECT count(DISTINCT digest) FROM still").await, 20000);
        send(&client, restored + 1).await;
        assert_eq!(whole_through(&new).await, restored + 1);

        // What it has inherited is backed up too.
        let second = tempfile::tempdir().unwrap();
        new.silt(&["backup", "--to", second.path().to_str().unwrap()]).await;
        let checked = new.try_silt_elsewhere(&["check", "--from", second.path().to_str().unwrap()]).await;
        check(&checked, true, "Nothing is damaged");
    }
}

#[tokio::test]
async fn a_backup_goes_from_bucket_to_bucket() {
    let mut old = Cluster::with(&[HURRIED, &["--store=emulator"]].concat()).await;
    old.share_emulator().await;
    let expected = under_stream(&old, back_up(&old, &["--to=s3://silt/backups/nightly"])).await;
    let new = old
        .prepare_another(&[HURRIED, &["--store=s3://silt/second", "--allow-location=s3://silt/backups"]].concat())
        .await;
    check(&new.try_with_options(&["restore", "--from=s3://silt/backups/nightly"]).await, true, "Silt is up");
    assert!(expected.contains(&whole_through(&new).await));
    for direction in ["FROM", "TO"] {
        let copy = format!("COPY recent {direction} 's3://silt/backups/nightly/snapshots/' (FORMAT parquet)");
        let refusal = try_rows(&new.client(0).await, &copy).await.unwrap_err();
        assert!(refusal.as_db_error().unwrap().message().contains("a backup"), "{refusal:?}");
    }
    // It was a rehearsal, and the first cluster goes on.
    let last = whole_through(&old).await;
    send(&old.client(0).await, last + 1).await;
    check(&old.try_silt(&["check"]).await, true, "Nothing is damaged");
}

#[tokio::test]
async fn a_backup_that_is_killed_leaves_the_last_good_and_goes_on() {
    let (old, folder) = (Cluster::with(&["--store=emulator"]).await, tempfile::tempdir().unwrap());
    let (client, place) = (old.client(1).await, folder.path().to_str().unwrap());
    under_stream(&old, async {
        back_up(&old, &["--to", place]).await;
        rows(&client, STILL).await;
        rows(&client, "CHECKPOINT").await;
        let has_begun =
            async || largest_file(folder.path()).filter(|(path, _)| path.metadata().unwrap().len() > 100_000);
        let arguments = ["backup", "--to", place];
        old.faults(r#"{"latency_factor": 8}"#).await;
        let copied = tokio::select! {
            copied = eventually("the first file", has_begun) => copied,
            output = old.try_silt(&arguments) => panic!("it was to be killed: {output:?}"),
        };
        old.faults(r#"{"latency_factor": 1}"#).await;
        check(&old.try_silt_elsewhere(&["check", "--from", place]).await, true, "Snapshot 1 ");
        check(&old.try_silt(&arguments).await, true, "Snapshot 2 ");
        assert_eq!(largest_file(folder.path()).unwrap(), copied);
        check(&old.try_silt_elsewhere(&["check", "--from", place]).await, true, "Snapshot 2 ");
    })
    .await;
}

#[tokio::test]
async fn a_damaged_or_partial_backup_is_refused_and_the_object_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let place = folder.path().to_str().unwrap();
    let old = Cluster::with(&[NO_QUERY_HISTORY]).await;
    let client = old.client(0).await;
    for sql in [STILL, "CHECKPOINT", "UPDATE still SET digest = '' WHERE n < 100"] {
        rows(&client, sql).await;
    }
    old.silt(&["backup", "--to", place]).await;
    check(
        &old.try_silt(&["backup", "--to", old.dir.join("store").to_str().unwrap()]).await,
        false,
        "it is the store of a cluster",
    );

    let new = old.prepare_another(&[]).await;
    for kind in ["parquet", "index", "pack", "manifest"] {
        let path = files_in(folder.path()).into_iter().find(|path| path.extension().is_some_and(|it| it == kind));
        let path = path.unwrap_or_else(|| panic!("no {kind} among {:?}", files_in(folder.path())));
        let (name, sound) = (path.file_name().unwrap().to_str().unwrap(), std::fs::read(&path).unwrap());
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&sound[..sound.len() / 2]), None] {
            damaged.map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes)).unwrap();
            check(&new.try_silt_elsewhere(&["check", "--from", place]).await, false, name);
            // The last attempt may have copied this object while it was sound, and a restore would rightly go on from there.
            std::fs::remove_dir_all(new.dir.join("store")).ok();
            check(&new.try_with_options(&["restore", "--from", place]).await, false, name);
        }
        std::fs::write(&path, sound).unwrap();
    }
    check(&new.try_with_options(&["restore", "--from", place]).await, true, "Silt is up");
    assert_eq!(rows(&new.client(0).await, "SELECT count(*), count(DISTINCT digest) FROM still").await, ["20000|19902"]);
}

#[tokio::test]
async fn log_nodes_restore_a_backup_once_however_often_they_start() {
    let (old, folder) = (Cluster::with(HURRIED).await, tempfile::tempdir().unwrap());
    let place = folder.path().to_str().unwrap();
    let expected = under_stream(&old, back_up(&old, &["--to", place])).await;
    old.silt(&["down", "--now"]).await;

    let mut new = old.prepare_another(HURRIED).await;
    new.set_variable("SILT_RESTORE_FROM", place);
    new.up().await;
    let restored = whole_through(&new).await;
    assert!(expected.contains(&restored), "{restored} is not in {expected:?}");
    send(&new.client(0).await, restored + 1).await;
    new.silt(&["down", "--now"]).await;
    new.wipe("log-2");
    new.up().await;
    assert_eq!(whole_through(&new).await, restored + 1);
}

#[tokio::test]
async fn a_check_names_a_damaged_file_of_a_cluster_and_no_backup_takes_it() {
    let (cluster, folder) = (Cluster::with(&[NO_QUERY_HISTORY]).await, tempfile::tempdir().unwrap());
    let (client, store) = (cluster.client(0).await, cluster.dir.join("store"));
    rows(&client, STILL).await;
    rows(&client, "CHECKPOINT").await;
    let backup = ["backup", "--to", folder.path().to_str().unwrap()];
    cluster.silt(&backup).await;
    let (copy, _) = largest_file(folder.path()).unwrap();
    let name = copy.strip_prefix(folder.path()).unwrap();

    let sound = std::fs::read(&copy).unwrap();
    std::fs::write(store.join(name), [&sound[..1000], &[!sound[1000]], &sound[1001..]].concat()).unwrap();
    check(&cluster.try_silt(&["check"]).await, false, name.to_str().unwrap());
    // Damage is not backed up.
    std::fs::remove_file(&copy).unwrap();
    check(&cluster.try_silt(&backup).await, false, name.to_str().unwrap());

    std::fs::write(store.join(name), sound).unwrap();
    check(&cluster.try_silt(&["check"]).await, true, "20000 live rows");
    cluster.silt(&backup).await;
    check(&cluster.try_silt_elsewhere(&["check", "--from", backup[2]]).await, true, "Nothing is damaged");
}
