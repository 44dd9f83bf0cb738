//! What grows with the number of nodes must not cross the leader's link.

use std::time::Duration;

use futures::future::join_all;
use silt_core::catalog::{Member, MemberState, Role};
use silt_core::{ColumnType, KeyHash, Lsn, NodeName, Schema, TableId};
use silt_log::{CommitRequest, Ddl, Feed, LogClient, LogSettings, Maintenance, Report};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::harness::*;

const KEYS_PER_WRITE: u64 = 200;

/// A client that sends heartbeats, and so is in the catalog.
async fn join(cluster: &Cluster, name: String, role: Role) -> (LogClient, AbortOnDropHandle<()>) {
    let client = cluster.client(&name).await;
    let reporter = client.clone();
    let report = async move { match reporter.keep_reporting(|| Report::new(member(&name, role, &name))).await {} };
    (client, AbortOnDropHandle::new(tokio::spawn(report)))
}

/// What the leader and each follower have replied since the last call.
async fn replied_bytes(cluster: &Cluster) -> [u64; 3] {
    cluster.roles().await.map(|node| cluster.world.network.take_replied_bytes(&cluster.addresses[node]))
}

/// Text that does not compress well.
fn noise(seed: u64, size_bytes: u64) -> String {
    (0..size_bytes / 16).map(|it| format!("{:016x}", KeyHash::of(&(seed << 32 | it).to_le_bytes()).0)).collect()
}

/// Adds about 8 kB to the catalog, and returns the LSN of the edit.
async fn edit(client: &LogClient, number: u64) -> Lsn {
    let bulky = Member { state: MemberState::Down, ..member(&format!("m{number}"), Role::Query, &noise(number, 8000)) };
    client.propose(Maintenance::PutMember(bulky)).await.unwrap().lsn
}

/// Writes a few hundred kilobytes a second for five seconds, and returns once every reader has them all.
async fn stream(writer: &LogClient, readers: &[(LogClient, AbortOnDropHandle<()>)]) {
    let start = writer.snapshot().await.unwrap().lsn;
    let writing = async {
        for round in 0..250 {
            let keys = (0..KEYS_PER_WRITE).map(|key| KeyHash::of(&(round * KEYS_PER_WRITE + key).to_le_bytes()).0);
            tokio::join!(writer.commit(upsert(TABLE, keys)), sleep(Duration::from_millis(20))).0.unwrap();
        }
    };
    let reading = join_all(readers.iter().map(|(reader, _)| records(reader, start, Lsn(start.0 + 250))));
    for read in tokio::join!(writing, reading).1 {
        assert_eq!(keys(&read).len() as u64, 250 * KEYS_PER_WRITE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_heavy_feed_is_shared_by_the_followers_that_keep_up() {
    let settings = LogSettings { leader_feed_bytes_per_second: 500_000, ..LogSettings::default() };
    let (cluster, writer) = Cluster::start(1, settings).await;
    let mut readers = vec![join(&cluster, "delta-0".into(), Role::Delta).await];
    sleep(secs(1)).await;
    stream(&writer, &readers).await;
    let [leader, one, other] = replied_bytes(&cluster).await;
    assert!(leader > 10 * (one + other), "one reader is no burden to the leader: {leader}, {one}, {other}");

    readers.extend(join_all((1..4).map(|number| join(&cluster, format!("delta-{number}"), Role::Delta))).await);
    sleep(secs(1)).await;
    stream(&writer, &readers).await;
    replied_bytes(&cluster).await;
    stream(&writer, &readers).await;
    let [leader, one, other] = replied_bytes(&cluster).await;
    assert!(10 * leader < one.min(other) && one.max(other) < one.min(other) * 5 / 4, "{leader}, {one}, {other}");

    let [_, slow, _] = cluster.roles().await;
    cluster.world.network.set_extra_delay(&cluster.addresses[slow], Duration::from_millis(150));
    stream(&writer, &readers).await;
    replied_bytes(&cluster).await;
    stream(&writer, &readers).await;
    let [leader, slow, other] = replied_bytes(&cluster).await;
    assert!(10 * (leader + slow) < other, "{leader}, {slow}, {other}");
}

#[tokio::test(start_paused = true)]
async fn a_delta_node_is_sent_the_rows_of_the_tablets_that_it_held_at_the_time() {
    const WIDE: TableId = TableId(3);
    let (cluster, writer) = Cluster::start(4, LogSettings::default()).await;
    let names = Vec::from_iter((0..8).map(|number| format!("delta-{number}")));
    let readers = join_all(names.iter().map(|name| join(&cluster, name.clone(), Role::Delta))).await;
    sleep(secs(1)).await;
    let create = Ddl::create_table("wide", Schema::new(&[("k", ColumnType::BigInt)], 1), 8);
    writer.commit(CommitRequest::of([create.into()])).await.unwrap();
    let start = writer.snapshot().await.unwrap();
    let tablet_of =
        |key: u64| &start.catalog.tablets[&start.catalog.tables[&WIDE].tablet_of(KeyHash::of(&key.to_be_bytes()))];
    let read = async |node: usize, after| {
        let page = readers[node].0.follow_for(&names[node].as_str().into(), after).await.unwrap();
        let Feed::Records { records, through, .. } = page.feed else { panic!("the log is gone") };
        (keys(&records), through, page.omitted_bytes)
    };
    let own_keys = |node: usize, keys: std::ops::Range<u64>| {
        Vec::from_iter(keys.filter(|&key| tablet_of(key).replicas.contains(&names[node].as_str().into())))
    };

    // The second entry has nothing for most nodes.
    for (after, written) in [(start.lsn, 0..1000), (start.lsn.next(), 1000..1001)] {
        writer.commit(upsert(WIDE, written.clone())).await.unwrap();
        for node in 0..8 {
            let own = own_keys(node, written.clone());
            let omitted_bytes = batch(WIDE, written.clone()).size_bytes() - batch(WIDE, own.clone()).size_bytes();
            assert!(own.len() < 350);
            assert_eq!(read(node, after).await, (own, after.next(), omitted_bytes as u64));
        }
    }

    // A node that is behind still serves the snapshots from before its tablet left.
    let moved = tablet_of(own_keys(0, 0..1000)[0]);
    let replicas = Vec::from_iter(names[6..].iter().map(|name| NodeName::from(name.as_str())));
    writer.propose(Maintenance::PlaceTablet { tablet: moved.id, replicas }).await.unwrap();
    writer.commit(upsert(WIDE, 2000..3000)).await.unwrap();
    let mut expected = own_keys(0, 0..1001);
    expected.extend(own_keys(0, 2000..3000).into_iter().filter(|&key| tablet_of(key).id != moved.id));
    assert_eq!(read(0, start.lsn).await.0, expected);
}

/// The delay is too short to count as lag, but it lets only two thirds of the pages through.
#[tokio::test(start_paused = true)]
async fn a_reader_leaves_a_follower_whose_connection_cannot_carry_the_feed() {
    let settings = LogSettings { leader_feed_bytes_per_second: 0, message_bytes: 1, ..LogSettings::default() };
    let (cluster, writer) = Cluster::start(3, settings).await;
    let readers = join_all((0..2).map(|number| join(&cluster, format!("delta-{number}"), Role::Delta))).await;
    let [_, slow, _] = cluster.roles().await;
    for reader in ["delta-0", "delta-1"] {
        cluster.world.network.set_delay_between(&cluster.addresses[slow], reader, Duration::from_millis(27));
    }
    sleep(secs(1)).await;
    stream(&writer, &readers).await;
    replied_bytes(&cluster).await;
    timeout(Duration::from_millis(5500), stream(&writer, &readers)).await.expect("a reader fell behind");
    let [leader, slow, other] = replied_bytes(&cluster).await;
    assert!(10 * (leader + slow) < other, "{leader}, {slow}, {other}");
}

#[tokio::test(start_paused = true)]
async fn a_fleet_gets_one_copy_each_of_the_catalog_and_its_edits_from_the_followers() {
    const NODES: u64 = 40;
    let (cluster, admin) = Cluster::start(2, LogSettings::default()).await;
    join_all((0..50).map(|number| edit(&admin, number))).await;
    sleep(secs(1)).await;
    replied_bytes(&cluster).await;
    let fleet = join_all((0..NODES).map(|number| join(&cluster, format!("query-{number}"), Role::Query))).await;
    sleep(secs(2)).await;
    let [leader, one, other] = replied_bytes(&cluster).await;
    assert!(10 * leader < one + other && one + other < NODES * 50 * 8000, "{leader}, {one}, {other}");

    let mut last = Lsn::ZERO;
    for number in 50..150 {
        last = edit(&admin, number).await;
        sleep(Duration::from_millis(30)).await;
    }
    sleep(Duration::from_millis(200)).await;
    assert!(fleet.iter().all(|(node, _)| node.latest().lsn >= last));
    let [leader, one, other] = replied_bytes(&cluster).await;
    assert!(4 * leader < one + other && one + other < NODES * 100 * 8000 * 3 / 2, "{leader}, {one}, {other}");

    // Both followers go on answering, but one of them learns nothing more.
    let [leader, stale, _] = cluster.roles().await;
    cluster.cut(leader, stale);
    let last = edit(&admin, 150).await;
    let all_have_it = eventually("the edit", || fleet.iter().all(|(node, _)| node.latest().lsn >= last));
    timeout(secs(1), all_have_it).await.expect("a stale follower held back an edit");
}

/// DS-2. The catalog has 4 MB, which would take each node 20 s.
#[tokio::test(start_paused = true)]
async fn nodes_follow_a_commit_of_very_many_edits_without_the_whole_catalog() {
    const NODES: u64 = 8;
    let (cluster, admin) = Cluster::start(5, LogSettings::default()).await;
    join_all((0..500).map(|number| edit(&admin, number))).await;
    let names = Vec::from_iter((0..NODES).map(|number| format!("query-{number}")));
    let fleet = join_all(names.iter().map(|name| cluster.client(name))).await;
    sleep(secs(1)).await;
    names.iter().for_each(|name| cluster.world.network.set_bandwidth(name, 200_000));
    replied_bytes(&cluster).await;

    let create = |number| Ddl::create_table(&format!("t{number}"), Schema::new(&[("k", ColumnType::Int)], 1), 1).into();
    admin.commit(CommitRequest::of((0..4200).map(create))).await.unwrap();
    let expected = admin.snapshot().await.unwrap().catalog;
    for snapshot in join_all(fleet.iter().map(LogClient::snapshot)).await {
        assert_eq!(snapshot.unwrap().catalog, expected);
    }
    let sent_bytes: u64 = replied_bytes(&cluster).await.iter().sum();
    assert!(sent_bytes < NODES * 500_000, "{sent_bytes} bytes were sent");
}

/// DS-2. The log no longer has the edits, and the catalog takes longer to send than any call is first given.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_for_long_downloads_the_catalog_over_a_slow_link() {
    let (cluster, admin) = Cluster::start(6, LogSettings { retention_bytes: 0, ..LogSettings::default() }).await;
    let node = cluster.client("query").await;
    cluster.world.network.isolate("query");
    join_all((0..500).map(|number| edit(&admin, number))).await;
    let written = write(&admin, 1).await;
    checkpoint(&admin).await.unwrap();
    sleep(secs(5)).await;
    replied_bytes(&cluster).await;
    cluster.world.network.heal();
    cluster.world.network.set_bandwidth("query", 200_000);

    let catching_up = async { while node.snapshot().await.is_err() {} };
    timeout(secs(120), catching_up).await.expect("the node never caught up");
    assert_eq!(node.latest().catalog, admin.snapshot().await.unwrap().catalog);
    assert_eq!(node.latest().last_write(TABLE), written);
    let [leader, ..] = replied_bytes(&cluster).await;
    assert!(leader < 500_000, "the leader sent {leader} bytes");
}
