//! The clients. Each workload has its own tables, runs until the run stops, and returns the promises that its record
//! shows to be broken.

mod alterations;
mod feed_check;
mod feed_model;
mod feeds;
mod registers;
mod rollups;
mod snapshots;
mod transfers;

use crate::client::ClientContext;

pub async fn create_tables(run: &ClientContext) {
    let mut client = run.client("setup".into());
    for statements in [registers::TABLES, feed_model::TABLES, &transfers::tables()] {
        client.insist(statements).await;
    }
    for statements in rollups::tables() {
        client.insist(&statements).await;
    }
}

pub async fn run_all(run: &ClientContext) -> Vec<String> {
    let (registers, transfers, feeds, alterations, snapshots, rollups) = tokio::join!(
        registers::run(run),
        transfers::run(run),
        feeds::run(run),
        alterations::run(run),
        snapshots::run(run),
        rollups::run(run)
    );
    [registers, transfers, feeds, alterations, snapshots, rollups].concat()
}

/// Runs clients in parallel, and gathers what they return.
async fn clients<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    run: &ClientContext,
    role: &str,
    count: usize,
    client: impl Fn(usize, crate::client::Client) -> F,
) -> Vec<T> {
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..count {
        tasks.spawn(client(index, run.client(format!("{role}-{index}"))));
    }
    tasks.join_all().await
}
