//! Budgets: writers are refused, nothing else is, and it ends by itself.

use silt_core::catalog::Role;
use silt_core::error::SqlState;
use silt_core::{ErrorKind, Lsn};
use silt_log::{CommitRequest, DeltaReport, LogClient, LogSettings, Outcome, Report, SourcePosition};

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
