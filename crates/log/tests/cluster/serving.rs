//! What clients see of a cluster that is well.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use silt_core::catalog::{MemberState, Role};
use silt_core::{ColumnType, ErrorKind, Lsn, NodeName, Schema};
use silt_host::{Cores, Disk};
use silt_log::{
    CommitRequest, Ddl, Feed, LogSettings, Maintenance, Op, Outcome, ReadSet, ReadSetKind, Report, Step, too_busy,
};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn concurrent_transactions_share_entries_and_are_seen_at_once_elsewhere() {
    let (cluster, client) = Cluster::start(1, tiny()).await;
    let other = cluster.client("other").await;
    let mut lsns = join_all((0..100).map(|key| write(&client, key))).await;
    lsns.sort();
    lsns.dedup();
    assert!(lsns.len() < 10, "{lsns:?}");
    let snapshot = other.snapshot().await.unwrap();
    assert_eq!((snapshot.last_write(TABLE), snapshot.last_write(OTHER_TABLE)), (lsns[lsns.len() - 1], Lsn::ZERO));
    assert_eq!(snapshot.catalog.tables, client.snapshot().await.unwrap().catalog.tables);
}

#[tokio::test(start_paused = true)]
async fn lost_replies_never_make_a_write_happen_twice() {
    let (cluster, client) = Cluster::start(2, tiny()).await;
    cluster.world.network.set_loss(0.2);
    for key in 0..100 {
        write(&client, key).await;
    }
    assert_eq!(keys_after(&client, Lsn::ZERO).await, Vec::from_iter(0..100));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_frees_the_disk() {
    let (cluster, client) = Cluster::start(3, tiny()).await;
    for key in 0..100 {
        write(&client, key).await;
    }
    let segments =
        |index: usize| cluster.disks[index].list().unwrap().iter().filter(|it| it.starts_with("wal")).count();
    assert!(segments(0) > 10);
    let checkpoint_lsn = checkpoint(&client).await.unwrap();
    assert_eq!(client.checkpoint_state(checkpoint_lsn).await.unwrap().catalog.open_checkpoint, Some(checkpoint_lsn));
    eventually("the log to shrink", || (0..3).all(|index| segments(index) <= 2)).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_falls_ever_further_behind_does_not_fill_the_leaders_disk() {
    let (cluster, _) = Cluster::start(3, tiny()).await;
    let [leader, _, slow] = cluster.roles().await;
    let client = cluster.client_of(leader).await;
    cluster.world.network.set_extra_delay(&cluster.addresses[slow], Duration::from_millis(200));
    let segments = || cluster.disks[leader].list().unwrap().iter().filter(|it| it.starts_with("wal")).count();
    let mut most = Vec::new();
    for round in 0..30 {
        for key in 0..100 {
            client.commit(upsert(TABLE, (0..50).map(|it| (round * 100 + key) * 50 + it))).await.unwrap();
        }
        most.push(segments());
        checkpoint(&client).await.unwrap();
    }
    assert!(most.iter().all(|&it| it < 8 * most[0]), "{most:?}");

    cluster.world.network.set_extra_delay(&cluster.addresses[slow], Duration::ZERO);
    let last = write(&client, 0).await;
    assert_eq!(keys(&records(&cluster.client_of(slow).await, Lsn(last.0 - 1), last).await), [0]);
}

#[tokio::test(start_paused = true)]
async fn checkpoints_begin_between_large_transactions_that_always_overlap() {
    let (_cluster, client) = Cluster::start(4, tiny()).await;
    let load = async |writer: u64| {
        for round in 0..10 {
            let first = (writer * 10 + round) * 4000;
            let ops = [batch(TABLE, first..first + 2000), batch(OTHER_TABLE, first + 2000..first + 4000)];
            client.commit(CommitRequest::of(ops.map(Op::Write))).await.unwrap();
        }
    };
    let cuts = async {
        for _ in 0..5 {
            sleep(Duration::from_millis(100)).await;
            let began = Instant::now();
            client.propose(Maintenance::BeginCheckpoint).await.unwrap();
            assert!(began.elapsed() < secs(1));
        }
    };
    tokio::join!(join_all((0..4).map(load)), cuts);
    let mut keys = keys_after(&client, Lsn::ZERO).await;
    keys.sort();
    assert_eq!(keys, Vec::from_iter(0..160_000));
}

#[tokio::test(start_paused = true)]
async fn a_staging_lasts_as_long_as_its_stager_can_be_heard() {
    let (cluster, client) = Cluster::start(5, tiny()).await;
    let stage = async |key| {
        let mut stager = client.stager(100, None);
        let id = stager.stage(stream::iter([Ok(batch(TABLE, [key]))])).await.unwrap();
        (stager, CommitRequest::of([Op::Staged { id, void: vec![] }]))
    };
    let (_kept, commit) = stage(1).await;
    sleep(secs(60)).await;
    client.commit(commit).await.unwrap();

    let (dropped, commit) = stage(2).await;
    drop(dropped);
    sleep(secs(1)).await;
    assert_eq!(client.commit(commit).await.unwrap_err().kind, ErrorKind::Retry);

    let (_unheard, _) = stage(3).await;
    cluster.world.network.isolate("client");
    let other = cluster.client("other").await;
    let end = other.propose(Maintenance::BeginCheckpoint).await.unwrap().lsn;
    let records = records(&other, Lsn::ZERO, end).await;
    assert_eq!(keys(&records), [1]);
    assert_eq!(records.iter().flat_map(|it| &it.steps).filter(|it| matches!(it, Step::AbortStaged { .. })).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_lock_blocks_only_its_tables_and_only_until_it_is_used_or_expires() {
    let (_cluster, client) = Cluster::start(6, tiny()).await;
    let read_set = |since| ReadSet { table: TABLE, since, keys: None, kind: ReadSetKind::Unchanged };
    let since = client.snapshot().await.unwrap().lsn;
    write(&client, 1).await;
    let lock = client.lock_tables(vec![read_set(since)], secs(4)).await.unwrap();
    assert_eq!(lock.conflicts[0].conflicting_keys, Some(batch(TABLE, [1]).hashes));

    let holder = async {
        timeout(secs(1), client.commit(upsert(OTHER_TABLE, [2]))).await.unwrap().unwrap();
        sleep(secs(2)).await;
        let tables_read =
            CommitRequest { read_sets: vec![read_set(lock.checked)], lock: Some(lock.id), ..upsert(TABLE, [3]) };
        assert!(matches!(client.commit(tables_read).await, Ok(Outcome::Committed(_))));
    };
    timeout(secs(3), async { tokio::join!(write(&client, 4), holder) }).await.unwrap();

    client.lock_tables(vec![read_set(since)], secs(1)).await.unwrap();
    timeout(secs(2), write(&client, 5)).await.unwrap();
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_lock_on_a_key_delays_no_other_key_of_its_group() {
    let (_cluster, client) = Cluster::start(6, tiny()).await;
    let since = client.snapshot().await.unwrap().lsn;
    let read_set = ReadSet { table: TABLE, since, keys: Some(batch(TABLE, [1]).hashes), kind: ReadSetKind::Unchanged };
    let lock = client.lock(vec![read_set], silt_log::LockScope::Keys, secs(60)).await.unwrap();
    let other = async {
        timeout(secs(1), write(&client, 2)).await.unwrap();
        sleep(secs(3)).await;
        assert_eq!(keys_after(&client, Lsn::ZERO).await, [2]);
        client.unlock_tables(lock).await;
    };
    tokio::join!(write(&client, 1), other);
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_member_is_down_while_it_is_silent() {
    let (cluster, client) = Cluster::start(7, tiny()).await;
    let query = cluster.client("query").await;
    let report = Report { oldest_pinned: Some(Lsn(3)), ..Report::new(member("query", Role::Query, "query")) };
    let state = || client.watch().borrow().members.get(&report.member.name).map(|member| member.state);
    let story = async {
        sleep(secs(10)).await;
        assert_eq!(state(), Some(MemberState::Up));
        let reports = client.reports().await.unwrap();
        assert!(reports.complete && reports.members.contains(&report));
        cluster.world.network.isolate("query");
        sleep(secs(2)).await;
        assert_eq!(state(), Some(MemberState::Down));
        cluster.world.network.heal();
        sleep(secs(2)).await;
        assert_eq!(state(), Some(MemberState::Up));
    };
    tokio::select! {
        () = story => {}
        never = query.keep_reporting(|| report.clone()) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_process_gets_a_members_name_only_once_the_first_is_silent() {
    let (cluster, client) = Cluster::start(7, tiny()).await;
    let report_from = async |address: &str, after| {
        sleep(after).await;
        cluster.client(address).await.keep_reporting(|| Report::new(member("query", Role::Query, address))).await
    };
    let stays_at = async |address: &str| {
        sleep(secs(3)).await;
        let before = client.snapshot().await.unwrap();
        assert_eq!(before.catalog.members[&NodeName::from("query")].rpc, address);
        sleep(secs(5)).await;
        assert_eq!(client.snapshot().await.unwrap().lsn, before.lsn, "they take turns in the catalog");
    };
    let story = async {
        stays_at("first").await;
        cluster.world.network.isolate("first");
        stays_at("second").await;
        cluster.world.network.heal();
        stays_at("second").await;
    };
    tokio::select! {
        () = story => {}
        never = report_from("first", secs(0)) => match never {},
        never = report_from("second", secs(1)) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_heartbeat_does_not_bring_back_a_member_that_has_left() {
    let (_cluster, client) = Cluster::start(7, tiny()).await;
    let mut report = Report::new(member("delta", Role::Delta, "delta"));
    client.heartbeat(report.clone()).await.unwrap();
    client.propose(Maintenance::RemoveMember { name: "delta".into() }).await.unwrap();
    report.member.state = MemberState::Draining;
    client.heartbeat(report).await.unwrap();
    assert_eq!(client.snapshot().await.unwrap().catalog.members_with(Role::Delta).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hands_over_costs_writers_no_timeout() {
    let (mut cluster, client) = Cluster::start(9, tiny()).await;
    let (mut longest, mut key) = (Duration::ZERO, 0);
    for _ in 0..6 {
        sleep(secs(1)).await;
        let ([leader, ..], is_done) = (cluster.roles().await, std::cell::Cell::new(false));
        let restart = async {
            cluster.nodes[leader].as_ref().unwrap().node.hand_over().await;
            cluster.kill(leader);
            cluster.run(leader);
            cluster.all_up().await;
            is_done.set(true);
        };
        let writes = async {
            while !is_done.get() {
                let began = Instant::now();
                write(&client, key).await;
                (longest, key) = (longest.max(began.elapsed()), key + 1);
            }
        };
        tokio::join!(biased; writes, restart);
    }
    assert!(longest < cluster.settings.election_timeout / 4, "{longest:?}");
    assert_eq!(keys_after(&client, Lsn::ZERO).await, Vec::from_iter(0..key));
}

#[tokio::test(start_paused = true)]
async fn a_silent_member_keeps_only_what_it_has_pinned_in_the_log() {
    let (mut cluster, client) = Cluster::start(8, tiny()).await;
    let (at, holder) = (client.snapshot().await.unwrap().lsn, "query".into());
    client.propose(Maintenance::Pin { at, holder }).await.unwrap();
    let report = Report { oldest_pinned: Some(Lsn(3)), ..Report::new(member("query", Role::Query, "query")) };
    client.heartbeat(report).await.unwrap();
    assert_eq!(client.reports().await.unwrap().oldest_pin, Some(Lsn(3)));
    sleep(secs(10)).await;
    assert_eq!(client.reports().await.unwrap().oldest_pin, None);

    // The next leader has never heard from it.
    cluster.kill(cluster.roles().await[0]);
    sleep(secs(10)).await;
    assert_eq!(client.reports().await.unwrap().oldest_pin, None);
    write(&client, 1).await;
    client.propose(Maintenance::RaiseHorizon { to: Lsn(u64::MAX) }).await.unwrap();
    assert_eq!(client.snapshot().await.unwrap().catalog.horizon, at);
}

#[tokio::test(start_paused = true)]
async fn a_leader_gives_way_if_the_query_nodes_reach_only_its_followers() {
    let (cluster, _) = Cluster::start(9, tiny()).await;
    let query = cluster.client("query").await;
    let story = async {
        write(&query, 1).await;
        sleep(secs(1)).await;
        let [leader, ..] = cluster.roles().await;
        cluster.world.network.isolate("query");
        sleep(secs(20)).await;
        assert_eq!(cluster.leaders(), [leader], "no other leader would do better");

        cluster.world.network.heal();
        write(&query, 2).await;
        sleep(secs(1)).await;
        cluster.world.network.cut("query", &cluster.addresses[leader]);
        timeout(secs(5), write(&query, 3)).await.unwrap();
        let heir = cluster.leaders();
        for _ in 0..200 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(cluster.leaders(), heir);
        }
        assert_eq!(keys_after(&query, Lsn::ZERO).await, [1, 2, 3]);
    };
    tokio::select! {
        () = story => {}
        never = query.keep_reporting(|| Report::new(member("query", Role::Query, "query"))) => match never {},
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_is_fed_by_the_followers_or_failing_them_by_the_leader() {
    let (cluster, client) = Cluster::start(11, tiny()).await;
    let start = client.snapshot().await.unwrap().lsn;
    for piece in 0..30 {
        let keys = (0..120).map(|key: u64| (piece * 120 + key).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        client.commit(upsert(TABLE, keys)).await.unwrap();
    }
    let ([leader, one, other], end) = (cluster.roles().await, client.snapshot().await.unwrap().lsn);
    for (name, silent, limit_ms) in [("a", &[leader][..], 400), ("b", &[one, other], 1000)] {
        let delta = cluster.client(name).await;
        sleep(secs(1)).await;
        records(&delta, start, start.next()).await;
        silent.iter().for_each(|&node| cluster.world.network.cut(name, &cluster.addresses[node]));
        let rest = timeout(Duration::from_millis(limit_ms), records(&delta, start, end)).await;
        assert_eq!(keys(&rest.expect("the feed waited for a silent node")).len(), 30 * 120);
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_finds_the_keys_of_a_staging_that_began_before_it() {
    let (_cluster, client) = Cluster::start(10, tiny()).await;
    checkpoint(&client).await.unwrap();
    client.commit(upsert(TABLE, 1000..3000)).await.unwrap();
    let (mut stager, mut abandoned) = (client.stager(100, None), client.stager(100, None));
    let id = stager.stage(stream::iter([Ok(batch(TABLE, [1]))])).await.unwrap();
    let since = client.snapshot().await.unwrap();

    write(&client, 2).await;
    abandoned.stage(stream::iter([Ok(batch(TABLE, [3]))])).await.unwrap();
    client.commit(upsert(OTHER_TABLE, 4000..6000)).await.unwrap();
    client.commit(CommitRequest::of([Op::Staged { id, void: vec![] }])).await.unwrap();
    let until = write(&client, 5).await;
    let written = client.keys_written(TABLE, &since.catalog, since.lsn, until, |_| true).await.unwrap();
    assert_eq!(written, Some(batch(TABLE, [1, 2, 5]).hashes.iter().collect()));
    let wants = |hash: &_| batch(TABLE, [1, 5, 7]).hashes.iter().any(|wanted| wanted == *hash);
    let written = client.keys_written(TABLE, &since.catalog, since.lsn, until, wants).await.unwrap();
    assert_eq!(written, Some(batch(TABLE, [1, 5]).hashes.iter().collect()));
}

#[tokio::test(start_paused = true)]
async fn a_lock_lasts_as_long_as_was_asked_but_only_while_its_holder_lives() {
    let (_cluster, client) = Cluster::start(11, tiny()).await;
    let read_set = ReadSet { table: TABLE, since: Lsn::ZERO, keys: None, kind: ReadSetKind::Unchanged };
    let began = Instant::now();
    client.lock_tables(vec![read_set.clone()], secs(3600)).await.unwrap();
    write(&client, 1).await;
    assert!((secs(2)..secs(3)).contains(&began.elapsed()), "{:?}", began.elapsed());

    let began = Instant::now();
    let _hold = client.lock_tables(vec![read_set.clone()], secs(30)).await.unwrap();
    write(&client, 3).await;
    assert!((secs(30)..secs(33)).contains(&began.elapsed()), "{:?}", began.elapsed());

    let began = Instant::now();
    let _hold = client.lock_tables(vec![read_set.clone()], secs(200)).await.unwrap();
    let truncate =
        CommitRequest::of([Ddl::Truncate { name: client.latest().catalog.tables[&TABLE].name.clone() }.into()]);
    let (upsert, truncate) = tokio::join!(client.commit(upsert(TABLE, [2])), client.commit(truncate));
    assert_eq!([upsert, truncate], [Err(too_busy()), Err(too_busy())]);
    client.lock_tables(vec![read_set], secs(1)).await.unwrap();
    assert!((secs(200)..secs(204)).contains(&began.elapsed()), "{:?}", began.elapsed());
    write(&client, 4).await;
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [1, 3, 4]);
}

/// The entry is too large for the tail in memory, so the leader must read it from its slow disk before it can apply it.
#[tokio::test(start_paused = true)]
async fn a_snapshot_has_what_a_follower_has_shown_although_the_leader_has_yet_to_apply_it() {
    // It must go on leading, in spite of that disk.
    let mut cluster = Cluster::blank(1, LogSettings { tail_bytes: 1, max_disk_lag: secs(60), ..tiny() });
    let slow = Arc::new(AtomicUsize::new(usize::MAX));
    for index in 0..3 {
        let slow = slow.clone();
        let cores = Cores::simulated(move || Duration::from_millis(if slow.load(SeqCst) == index { 200 } else { 0 }));
        cluster.nodes[index] = Some(cluster.spawn(index, &cluster.addresses[index], &cluster.disks[index], cores));
    }
    cluster.all_up().await;
    let [leader, follower, _] = cluster.roles().await;
    let (writer, reader) = (cluster.client_of(leader).await, cluster.client("reader").await);
    let feed = cluster.client_of(follower).await;
    slow.store(leader, SeqCst);
    let mut shown = reader.snapshot().await.unwrap().lsn;
    let writing = async {
        for table in 0..10 {
            let create = Ddl::create_table(&format!("t{table}"), Schema::new(&[("k", ColumnType::BigInt)], 1), 1);
            writer.commit(CommitRequest::of([create.into()])).await.unwrap();
        }
    };
    let reading = async {
        loop {
            // A leader whose read ends before what a client has seen takes the log to have gone back, and stops it.
            let page = feed.follow(shown).await.expect("a stale read has stopped the log");
            let Feed::Records { through, .. } = page else { panic!("the log is gone") };
            shown = through;
            assert!(reader.snapshot().await.unwrap().lsn >= shown);
        }
    };
    tokio::select! {
        () = writing => {}
        () = reading => {}
    }
}

/// Every attempt is held up on its way, and arrives after the client has been told that it is in doubt.
#[tokio::test(start_paused = true)]
async fn a_commit_in_doubt_is_not_logged_after_its_error() {
    for (seed, delay_s) in (40..).zip([6, 12, 17, 40]) {
        let (cluster, client) = Cluster::start(seed, tiny()).await;
        let other = cluster.client("other").await;
        let delay = |delay| {
            cluster.addresses.iter().for_each(|to| cluster.world.network.set_delay_between("client", to, delay))
        };
        delay(secs(delay_s));
        let error = client.commit(upsert(TABLE, [1])).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
        write(&other, 2).await;
        delay(Duration::ZERO);
        sleep(secs(60)).await;
        write(&client, 3).await;
        let keys = keys_after(&other, Lsn::ZERO).await;
        assert!(keys.ends_with(&[2, 3]), "with a delay of {delay_s} s, the log has {keys:?}");
    }
}

/// CO-4.
#[tokio::test(start_paused = true)]
async fn a_command_in_doubt_is_not_logged_after_its_error() {
    for (seed, delay_s) in (44..).zip([6, 12, 17, 40]) {
        let (cluster, client) = Cluster::start(seed, tiny()).await;
        let other = cluster.client("other").await;
        cluster.addresses.iter().for_each(|to| cluster.world.network.set_delay_between("client", to, secs(delay_s)));
        let error = client.propose(Maintenance::SetFolding(false)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
        other.propose(Maintenance::SetFolding(true)).await.unwrap();
        sleep(secs(60)).await;
        assert!(
            other.snapshot().await.unwrap().catalog.folding,
            "with a delay of {delay_s} s, it came after a later one"
        );
    }
}

/// O-100. One follower is away and the other gets only heartbeats, so the leader gives snapshots but decides nothing.
#[tokio::test(start_paused = true)]
async fn the_snapshot_of_a_write_waits_for_a_commit_in_doubt_and_that_of_a_query_does_not() {
    for seed in 50..54 {
        let (mut cluster, client) = Cluster::start(seed, tiny()).await;
        let other = cluster.client("other").await;
        let before = write(&client, 0).await;
        let [leader, away, _] = cluster.roles().await;
        cluster.kill(away);
        cluster.world.network.cut_large_requests(&cluster.addresses[leader], 500);
        let for_write = || other.snapshot_for_write();
        let (in_doubt, meanwhile) = tokio::join!(client.commit(upsert(TABLE, 1..80)), async {
            sleep(secs(1)).await;
            timeout(secs(1), for_write()).await
        });
        assert_eq!(in_doubt.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        assert_eq!(meanwhile.unwrap().unwrap().last_write(TABLE), before);

        let (refused, read) = tokio::join!(for_write(), timeout(secs(1), other.snapshot()));
        assert!(refused.unwrap_err().is_retry());
        assert_eq!(read.unwrap().unwrap().last_write(TABLE), before);

        let (waited, ()) = tokio::join!(for_write(), async {
            sleep(secs(1)).await;
            cluster.world.network.heal();
        });
        assert!(waited.unwrap().last_write(TABLE) > before);
    }
}
