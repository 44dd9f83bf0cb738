//! `silt restore --in-place`: a cluster from its bucket alone, beside whatever is left of the old one.

use tokio_postgres::Client;

use crate::damage::files_in;
use crate::feed::{TABLES, number, send, transaction, whole_through};
use crate::harness::{Cluster, Node, check, eventually, rows, try_rows};
use crate::load::HURRIED;

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

async fn checkpointed(client: &Client) -> u64 {
    number(client, "SELECT checkpointed_sequence FROM silt.sources").await
}

/// Writes from `last + 1` on, until the bucket has 40 more and the log is ahead of it. Returns the last sent and checkpointed.
async fn stream(cluster: &Cluster, mut last: u64) -> (u64, u64) {
    let (client, goal) = (cluster.client(0).await, last + 40);
    let step = async || {
        last += 1;
        send(&client, last).await;
        Some((last, checkpointed(&client).await)).filter(|&(last, safe)| (goal..last).contains(&safe))
    };
    eventually("checkpoints", step).await
}

async fn kill_log(cluster: &Cluster) {
    for name in LOG_NODES {
        cluster.kill(name).await;
    }
}

/// Waits until a log node has stopped because of the restore. The others may then lack a quorum, and never look.
async fn until_shut_out(cluster: &Cluster) {
    let says_why = |node: &Node| {
        std::fs::read_to_string(node.dir.join("node.log")).unwrap().contains("has given it to a new cluster")
    };
    let has_stopped = async || {
        cluster.status().await.nodes.into_iter().find(|it| it.role == "log" && it.pid.is_none() && says_why(it))
    };
    eventually("the old log to stop", has_stopped).await;
}

async fn start_log(cluster: &Cluster) {
    for name in LOG_NODES {
        cluster.try_silt(&["start", name]).await;
    }
}

#[tokio::test]
async fn a_cluster_comes_back_twice_and_a_writer_that_resends_loses_nothing() {
    let old = Cluster::with(HURRIED).await;
    let (folder, old_client) = (old.dir.join("store"), old.client(0).await);
    let store = format!("--store={}", folder.display());
    let options = [HURRIED, &[&store, "--set=fold.sweep_interval=1s"]].concat();
    let new = old.prepare_another(&options).await;
    rows(&old_client, TABLES).await;
    check(&new.try_restore(&["--accept-loss"]).await, false, "is still running");
    let (mut sent, safe) = stream(&old, 0).await;
    sent += 1;
    send(&old_client, sent).await;
    let last_ticket = number(&old_client, "SELECT max(id) FROM tickets").await;
    kill_log(&old).await;

    let report = new.try_restore(&[]).await;
    check(&report, false, "The bucket goes up to 20");
    assert!(!folder.join("restores").exists() && files_in(&new.dir).is_empty());
    // As if a job that began after the checkpoint had written it.
    let epoch = folder.join("line").read_dir().unwrap().next().unwrap().unwrap().file_name();
    let late = folder.join(epoch).join("jobs/0000000099999999/0000000000000000-0.parquet");
    std::fs::create_dir_all(late.parent().unwrap()).unwrap();
    std::fs::write(&late, "late").unwrap();

    // The old delta and query nodes are still running.
    check(&new.try_restore(&["--accept-loss"]).await, true, &String::from_utf8_lossy(&report.stdout));
    let (restored, client) = (whole_through(&new).await, new.client(1).await);
    assert!((safe..=sent).contains(&restored), "{restored} is not in {safe}..={sent}");
    assert_eq!(checkpointed(&client).await, restored);
    assert!(try_rows(&old_client, "INSERT INTO recent VALUES (-1)").await.is_err());
    for n in safe + 1..=sent + 1 {
        send(&client, n).await;
    }
    assert_eq!(whole_through(&new).await, sent + 1);
    assert!(number(&client, &format!("SELECT min(id) FROM tickets WHERE n > {restored}")).await > last_ticket + 1000);
    eventually("the ancestor's orphan to be swept", async || (!late.exists()).then_some(())).await;

    // The old log returns with all its disks.
    start_log(&old).await;
    until_shut_out(&old).await;
    let (sent, safe) = stream(&new, sent + 1).await;

    // Each node of the new cluster can be rebuilt from the others and the bucket.
    new.silt(&["down", "--now"]).await;
    ["log-2", "delta-1", "delta-2", "query-1", "query-2"].into_iter().for_each(|name| new.wipe(name));
    new.up().await;
    assert_eq!(whole_through(&new).await, sent);

    new.silt(&["down", "--now"]).await;
    let third = old.prepare_another(&[&options[..], &["--delta-nodes=3"]].concat()).await;
    check(&third.try_restore(&["--accept-loss", "--no-start"]).await, true, "Now start the nodes");
    assert!(files_in(&third.dir).is_empty());
    third.up().await;
    let restored = whole_through(&third).await;
    assert!((safe..=sent).contains(&restored), "{restored} is not in {safe}..={sent}");
    let (sent, _) = stream(&third, restored).await;
    assert_eq!(whole_through(&third).await, sent);
}

#[tokio::test]
async fn a_log_that_was_only_paused_stops_when_it_wakes() {
    let mut old = Cluster::with(&[HURRIED, &["--store=emulator"]].concat()).await;
    old.share_emulator().await;
    let new = old.prepare_another(&[HURRIED, &["--store=s3://silt"]].concat()).await;
    rows(&old.client(0).await, TABLES).await;
    let (sent, safe) = stream(&old, 0).await;
    for name in LOG_NODES {
        old.pause(name).await;
    }
    // A put that was on its way may land late, and is rightly taken for a sign of life.
    let is_quiet = async || Some(new.try_restore(&[]).await).filter(|report| !report.stdout.is_empty());
    eventually("a report", is_quiet).await;
    check(&new.try_restore(&["--accept-loss"]).await, true, "Silt is up");
    let restored = whole_through(&new).await;
    assert!((safe..=sent).contains(&restored), "{restored} is not in {safe}..={sent}");

    for name in LOG_NODES {
        old.resume(name).await;
    }
    until_shut_out(&old).await;

    let (sent, _) = stream(&new, restored).await;
    new.silt(&["down", "--now"]).await;
    ["delta-1", "delta-2", "query-1", "query-2"].into_iter().for_each(|name| new.wipe(name));
    new.up().await;
    assert_eq!(whole_through(&new).await, sent);
}

#[tokio::test]
async fn a_restore_is_whole_or_changes_nothing() {
    // Nothing is folded, so the rows are only in the checkpoint's packs.
    let options = ["--set=fold.checkpoint_interval=1s", "--set=fold.lease_interval=500ms"];
    let old = Cluster::with(&options).await;
    let (folder, client) = (old.dir.join("store"), old.client(0).await);
    let store = format!("--store={}", folder.display());
    let new = old.prepare_another(&[&options[..], &[&store]].concat()).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, TABLES).await;
    for n in 1..=30 {
        send(&client, n).await;
    }
    eventually("an idle cluster's last checkpoint to count", async || {
        (checkpointed(&client).await == 30).then_some(())
    })
    .await;
    check(&old.try_restore(&[&store, "--accept-loss"]).await, false, "already");
    old.down().await;

    let packs =
        Vec::from_iter(files_in(&folder).into_iter().filter(|it| it.extension().is_some_and(|it| it == "pack")));
    packs.iter().for_each(|pack| std::fs::rename(pack, pack.with_extension("away")).unwrap());
    let before = files_in(&folder);
    check(&new.try_restore(&["--accept-loss"]).await, false, ".pack. Nothing was restored");
    assert_eq!(files_in(&folder), before);
    packs.iter().for_each(|pack| std::fs::rename(pack.with_extension("away"), pack).unwrap());
    let before = files_in(&folder);
    check(&new.try_restore(&[]).await, false, "nothing was changed");
    assert_eq!(files_in(&folder), before);

    check(&new.try_restore(&["--accept-loss"]).await, true, "Silt is up");
    assert_eq!(whole_through(&new).await, 30);

    // Deleting the line lets a log go on that does not match its bucket, but not one that has a successor.
    new.down().await;
    std::fs::remove_dir_all(folder.join("line")).unwrap();
    start_log(&old).await;
    until_shut_out(&old).await;
    new.up().await;
    assert_eq!(whole_through(&new).await, 30);
}

#[tokio::test]
async fn a_cluster_on_the_emulator_is_lost_in_the_middle_of_its_stream() {
    let mut old = Cluster::with(&[HURRIED, &["--store=emulator"]].concat()).await;
    old.share_emulator().await;
    let new = old.prepare_another(&[HURRIED, &["--store=s3://silt"]].concat()).await;
    let (writer, reader) = (old.client(0).await, old.client(1).await);
    rows(&writer, TABLES).await;
    send(&writer, 1).await;
    let writing = tokio::spawn(async move {
        // It is still sending when the log dies.
        for n in 2.. {
            while try_rows(&writer, &transaction(n)).await.is_err() {
                try_rows(&writer, "ROLLBACK").await?;
            }
        }
        Ok::<_, tokio_postgres::Error>(())
    });
    let safe = eventually("checkpoints", async || Some(checkpointed(&reader).await).filter(|&safe| safe > 40)).await;
    kill_log(&old).await;
    let is_quiet = async || Some(new.try_restore(&[]).await).filter(|report| !report.stdout.is_empty());
    eventually("a report", is_quiet).await;
    check(&new.try_restore(&["--accept-loss"]).await, true, "Silt is up");
    writing.abort();

    let (restored, writer) = (whole_through(&new).await, new.client(0).await);
    assert!(restored >= safe);
    for n in safe + 1..=restored + 5 {
        send(&writer, n).await;
    }
    assert_eq!(whole_through(&new).await, restored + 5);
}
