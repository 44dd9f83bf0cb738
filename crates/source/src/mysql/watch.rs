//! Asks the server, on a connection of its own, what its log cannot say: how far it reaches now, and whether it still has everything.
//!
//! The log's heartbeats have no time, so one that was long on its way would pass for fresh.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{BoxStream, try_unfold};
use silt_core::{Result, UnixMillis};

use super::connection::MysqlConnection;
use super::gtids::GtidSet;
use super::server::{ServerState, executed_text};
use crate::run::SourceRun;

const INTERVAL: Duration = Duration::from_millis(500);

/// The set has all that the server had committed by that time.
pub(super) struct LogEnd {
    pub gtids: GtidSet,
    pub at: UnixMillis,
}

/// It fails once the server is no longer in that state.
pub(super) fn watch(
    run: SourceRun,
    origin: MysqlConnection,
    server: ServerState,
) -> BoxStream<'static, Result<LogEnd>> {
    let next = move |(run, mut origin): (SourceRun, MysqlConnection)| async move {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let at = run.now();
            let text = executed_text(&mut origin).await?;
            server.check(&mut origin).await?;
            // MySQL's set has gaps for a moment while transactions commit side by side.
            if let Ok(gtids) = GtidSet::parse(&text) {
                return Ok(Some((LogEnd { gtids, at }, (run, origin))));
            }
        }
    };
    try_unfold((run, origin), next).boxed()
}
