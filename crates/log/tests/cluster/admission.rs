//! Budgets: writers are refused, nothing else is, and it ends by itself.

use silt_core::catalog::{MemberState, Role};
use silt_core::error::SqlState;
use silt_core::{ColumnType, ErrorKind, Lsn, Schema, TableId};
use silt_log::{
    CommitRequest, Ddl, DeltaReport, LogClient, LogSettings, Outcome, Progress, Report, SourcePosition, TabletBacklog,
};

use crate::harness::*;

fn delta_report(applied: Lsn, used_bytes: u64) -> DeltaReport {
    DeltaReport {
        applied,
        budget_bytes: 1_000_000,
        used_bytes,
        heaviest: vec![(TABLE, used_bytes)],
        unspillable_bytes: 0,
        unspillable_budget_bytes: u64::MAX,
        job_memory_bytes: u64::MAX,
    }
}

async fn report_delta(client: &LogClient, used_bytes: u64) {
    let delta = delta_report(client.snapshot().await.unwrap().lsn, used_bytes);
    client
        .heartbeat(Report { delta: Some(delta), ..Report::new(member("delta", Role::Delta, "delta")) })
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_delta_refuses_the_runaway_table_but_not_its_neighbour_or_a_resend() {
    let (_cluster, client) = Cluster::start(1, tiny()).await;
    let sequenced = |sequence, rows| CommitRequest {
        source: Some(SourcePosition { name: "feed".into(), sequence, previous: None }),
        ..upsert(TABLE, 0..rows)
    };
    client.commit(sequenced(1, 1)).await.unwrap();
    report_delta(&client, 950_000).await;
    let (runaway, neighbour) = tokio::join!(client.commit(sequenced(2, 1)), client.commit(upsert(OTHER_TABLE, [7])));
    assert_eq!(runaway.unwrap_err().kind, ErrorKind::OverBudget);
    neighbour.unwrap();
    for rows in [1, 1000] {
        assert_eq!(client.commit(sequenced(1, rows)).await, Ok(Outcome::Resent));
    }
    assert_eq!(client.commit(sequenced(2, 100_000)).await.unwrap_err().sql_state(), SqlState::LIMIT_EXCEEDED);

    report_delta(&client, 100_000).await;
    client.commit(sequenced(2, 2)).await.unwrap();
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [0, 7, 0, 1]);
}

/// CO-2. They have no rows, a few, and so many that they would be staged.
#[tokio::test(start_paused = true)]
async fn resends_add_nothing_to_the_log() {
    let (_cluster, client) = Cluster::start(8, tiny()).await;
    let source = Some(SourcePosition { name: "feed".into(), sequence: 1, previous: None });
    let numbered = |request| CommitRequest { source: source.clone(), ..request };
    client.commit(numbered(upsert(TABLE, 0..5000))).await.unwrap();
    tokio::time::sleep(secs(2)).await;
    let before = client.snapshot().await.unwrap().lsn;
    for request in [CommitRequest::of([]), upsert(TABLE, 0..3), upsert(TABLE, 0..5000)] {
        assert_eq!(client.commit(numbered(request)).await, Ok(Outcome::Resent));
        assert_eq!(client.snapshot().await.unwrap().lsn, before);
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_delta_node_has_yet_to_apply_counts_against_its_budget() {
    let (_cluster, client) = Cluster::start(2, tiny()).await;
    report_delta(&client, 0).await;
    let mut written_bytes = 0;
    while client.commit(upsert(TABLE, 0..1000)).await.is_ok() {
        written_bytes += batch(TABLE, 0..1000).size_bytes();
        assert!(written_bytes < 1_000_000);
    }
    assert!(client.reports().await.unwrap().delta_pressure > 0.9);
}

#[tokio::test(start_paused = true)]
async fn a_full_log_refuses_writes_until_a_checkpoint() {
    let (_cluster, client) = Cluster::start(3, LogSettings { budget_bytes: 20_000, ..tiny() }).await;
    let refusal = loop {
        match client.commit(upsert(TABLE, 0..20)).await {
            Ok(_) => assert!(client.reports().await.unwrap().untruncated_bytes < 21_000),
            Err(error) => break error,
        }
    };
    assert_eq!(refusal.kind, ErrorKind::OverBudget);
    checkpoint(&client).await.unwrap();
    write(&client, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_log_refuses_commits_without_rows_too_but_lets_a_table_be_dropped() {
    let (_cluster, client) = Cluster::start(4, LogSettings { budget_bytes: 20_000, ..tiny() }).await;
    let create = |number| Ddl::create_table(&format!("t{number}"), Schema::new(&[("k", ColumnType::Int)], 1), 1);
    let mut made = 0;
    let refusal = loop {
        match client.commit(CommitRequest::of([create(made).into()])).await {
            Ok(_) => assert!(client.reports().await.unwrap().untruncated_bytes < 21_000),
            Err(error) => break error,
        }
        made += 1;
    };
    assert_eq!(refusal.kind, ErrorKind::OverBudget);
    let drop = Ddl::DropTable { name: "t".into(), if_exists: false, cascade: false };
    client.commit(CommitRequest::of([drop.into()])).await.unwrap();
    checkpoint(&client).await.unwrap();
    client.commit(CommitRequest::of([create(made).into()])).await.unwrap();
}

/// Writes until the budget of 1 MB refuses.
async fn fill_delta(client: &LogClient) {
    for _ in 0..40 {
        if let Err(error) = client.commit(upsert(TABLE, 0..1000)).await {
            return assert_eq!(error.kind, ErrorKind::OverBudget);
        }
    }
    panic!("the delta has no budget");
}

#[tokio::test(start_paused = true)]
async fn the_budget_of_a_delta_node_holds_while_it_starts_again() {
    let (_cluster, client) = Cluster::start(5, tiny()).await;
    report_delta(&client, 0).await;
    client.heartbeat(Report::new(member("delta", Role::Delta, "delta"))).await.unwrap();
    fill_delta(&client).await;
    report_delta(&client, 0).await;
    write(&client, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_delta_nodes_budget_does_not_bind_while_its_partner_takes_on_a_tablet() {
    let (_cluster, client) = Cluster::start(5, tiny()).await;
    let report = async |name, state, used_bytes| {
        let delta = Some(delta_report(client.snapshot().await.unwrap().lsn, used_bytes));
        let mut report = Report { delta, ..Report::new(member(name, Role::Delta, name)) };
        report.member.state = state;
        client.heartbeat(report).await.unwrap();
    };
    for name in ["lost", "partner"] {
        report(name, MemberState::Up, 0).await;
    }
    let create = Ddl::create_table("placed", Schema::new(&[("k", ColumnType::Int)], 1), 1);
    client.commit(CommitRequest::of([create.into()])).await.unwrap();
    report("lost", MemberState::Up, 1_000_000).await;
    for _ in 0..3 {
        tokio::time::sleep(secs(1)).await;
        report("partner", MemberState::Starting, 0).await;
    }
    write(&client, 1).await;

    report("partner", MemberState::Starting, 1_000_000).await;
    assert_eq!(client.commit(upsert(TABLE, [2])).await.unwrap_err().kind, ErrorKind::OverBudget);
}

#[tokio::test(start_paused = true)]
async fn the_budget_of_a_delta_node_holds_under_a_leader_that_has_never_heard_from_it() {
    let (mut cluster, client) = Cluster::start(6, tiny()).await;
    report_delta(&client, 0).await;
    checkpoint(&client).await.unwrap();
    report_delta(&client, 900_000).await;
    let [leader, ..] = cluster.roles().await;
    cluster.kill(leader);
    cluster.roles().await;
    assert_eq!(client.commit(upsert(TABLE, 0..5000)).await.unwrap_err().kind, ErrorKind::OverBudget);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_is_behind_paces_its_own_large_writes_and_no_others() {
    let (_cluster, client) = Cluster::start(7, LogSettings::default()).await;
    report_delta(&client, 0).await;
    let create = Ddl::create_table("behind", Schema::new(&[("k", ColumnType::BigInt)], 1), 1);
    client.commit(CommitRequest::of([create.into()])).await.unwrap();
    let behind = TableId(3);
    let tablet = *client.snapshot().await.unwrap().catalog.tables[&behind].tablets.values().next().unwrap();
    let report = || {
        let lsn = client.latest().lsn;
        let budget_bytes = u64::MAX;
        Report {
            delta: Some(DeltaReport { budget_bytes, ..delta_report(lsn, 0) }),
            progress: Some(Progress {
                needs_after: lsn,
                read_through: lsn,
                is_resting: false,
                received_bytes: 0,
                budget_bytes,
            }),
            backlogs: vec![TabletBacklog { tablet, queued_bytes: 1 << 30, bytes_per_second: 1 << 20 }],
            ..Report::new(member("delta", Role::Delta, "delta"))
        }
    };
    let commits_in_a_second = async |table, rows| {
        let (began, mut commits) = (tokio::time::Instant::now(), 0);
        while began.elapsed() < secs(1) {
            client.heartbeat(report()).await.unwrap();
            client.commit(upsert(table, 0..rows)).await.unwrap();
            commits += 1;
        }
        commits
    };
    let (paced, few_rows, neighbour) = tokio::join!(
        commits_in_a_second(behind, 4000),
        commits_in_a_second(behind, 2),
        commits_in_a_second(TABLE, 4000)
    );
    let at_half_speed = (1 << 19) / batch(behind, 0..4000).size_bytes();
    assert!((at_half_speed - 1..=at_half_speed + 2).contains(&paced), "{paced} against {at_half_speed}");
    assert!(few_rows.min(neighbour) > 3 * paced, "{paced}, {few_rows} and {neighbour}");
}
