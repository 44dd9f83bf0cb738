//! Waits until nodes that have been started are ready for work.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use silt_core::catalog::{MemberState, Role};
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::error::SqlState;

use super::daemon::Daemon;
use crate::node::read_password;
use crate::process::POLL_INTERVAL;

/// Long enough for delta nodes to rebuild a full delta from a slow store.
const UP_TIMEOUT: Duration = Duration::from_secs(300);
const PLACEMENT_PAUSE: Duration = Duration::from_secs(1);
const SQL_TIMEOUT: Duration = Duration::from_secs(5);

/// Waits until each of these is up and, if it is a query node, answers SQL. Fails as soon as one of them dies.
pub async fn wait_until_up(nodes: &[Daemon]) -> Result<()> {
    let deadline = Instant::now() + UP_TIMEOUT;
    let wait = async |node: &Daemon| loop {
        let seen = node.look().await;
        if seen.pid.is_none() {
            bail!(node.failure("has stopped"));
        } else if seen.state == MemberState::Up && (node.role != Some(Role::Query) || answers_sql(node, nodes).await) {
            return Ok(());
        } else if Instant::now() > deadline {
            bail!(node.failure(&format!("is not ready after {UP_TIMEOUT:?}")));
        }
        sleep(POLL_INTERVAL).await;
    };
    // A node that has died must be reported at once, and not only after the nodes before it are ready.
    tokio::select! {
        biased;
        ready = FuturesUnordered::from_iter(nodes.iter().map(wait)).try_collect() => ready,
        stopped = until_the_log_has_stopped(nodes) => bail!(stopped.failure("has stopped")),
    }
}

/// Waits until the delta nodes of a restored cluster have taken on the tablets of those that only the old cluster had. It asks for a
/// metric, because a restored cluster may have a password that this folder lacks.
pub async fn wait_until_placed(nodes: &[Daemon]) -> Result<()> {
    let Some(asked) = nodes.iter().find(|node| node.role == Some(Role::Query)) else { return Ok(()) };
    let unplaced = async || asked.metric("silt_cluster_tablets_unplaced").await;
    if unplaced().await.is_none_or(|count| count == 0.0) {
        return Ok(());
    }
    let deadline = Instant::now() + UP_TIMEOUT;
    while unplaced().await != Some(0.0) {
        ensure!(Instant::now() < deadline, "some tables still have no delta node after {UP_TIMEOUT:?}");
        sleep(POLL_INTERVAL).await;
    }
    // A node that is given a tablet is `starting` again from a moment later, until it has that.
    sleep(PLACEMENT_PAUSE).await;
    wait_until_up(nodes).await
}

/// Log nodes may be up for a moment before they find that the store is not theirs. Without most of them, no other node comes up.
async fn until_the_log_has_stopped(nodes: &[Daemon]) -> &Daemon {
    let log_nodes = Vec::from_iter(nodes.iter().filter(|node| node.role == Some(Role::Log)));
    loop {
        let stopped = Vec::from_iter(log_nodes.iter().filter(|node| !node.is_running()));
        if stopped.len() > log_nodes.len() / 2 {
            return stopped[0];
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The log learns of a node's state a heartbeat later than we do, and places new tablets by what it knows.
async fn answers_sql(node: &Daemon, all: &[Daemon]) -> bool {
    let url = format!("postgresql://silt@{}/silt", node.sql.as_deref().unwrap_or_default());
    let ask = async {
        let mut config: tokio_postgres::Config = url.parse()?;
        if let Some(password) = node.password_file.as_deref().and_then(|path| read_password(path).ok()) {
            config.password(password);
        }
        let (client, connection) = config.connect(tokio_postgres::NoTls).await?;
        tokio::spawn(connection);
        client.query("SELECT name FROM silt.nodes WHERE state = 'up'", &[]).await
    };
    match timeout(SQL_TIMEOUT, ask).await {
        Ok(Ok(up)) => all.iter().all(|node| up.iter().any(|row| row.get::<_, &str>(0) == node.name)),
        // The password has been changed since the first one was set.
        Ok(Err(error)) if error.code() == Some(&SqlState::INVALID_PASSWORD) => true,
        // This is how the client says that it was asked for a password, which is an answer too.
        Ok(Err(error)) => error.to_string().contains("invalid configuration"),
        Err(_) => false,
    }
}
