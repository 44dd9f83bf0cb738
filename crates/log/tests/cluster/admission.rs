//! Budgets: writers are refused, nothing else is, and it ends by itself.

use silt_core::catalog::Role;
use silt_core::error::SqlState;
use silt_core::{ColumnType, ErrorKind, Lsn, Schema};
use silt_log::{CommitRequest, Ddl, DeltaReport, LogClient, LogSettings, Outcome, Report, SourcePosition};

use crate::harness::*;

async fn report_delta(client: &LogClient, used_bytes: u64) {
    let applied = client.snapshot().await.unwrap().lsn;
    let delta = DeltaReport {
        applied,
        budget_bytes: 1_000_000,
        used_bytes,
        heaviest: vec![(TABLE, used_bytes)],
        unspillable_bytes: 0,
        unspillable_budget_bytes: u64::MAX,
        job_memory_bytes: u64::MAX,
    };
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
