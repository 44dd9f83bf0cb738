//! Reads every table in full, once the stream has stopped.

use std::sync::Arc;

use anyhow::Context;

use super::analysts::{PROGRESS, parse_claims};
use super::preload::in_parallel;
use crate::check::tables;
use crate::client::Connection;
use crate::fleet::Fleet;
use crate::history::{Digest, FinalState};
use crate::workload::{Sequence, Workload};

const CONNECTIONS: usize = 16;

/// Each source's last transaction. Empty unless there is exactly one row for each.
pub async fn progress(workload: &Workload, fleet: &Fleet) -> anyhow::Result<Vec<Sequence>> {
    let progress: String = fleet.query(PROGRESS).await?.iter().map(|fields| fields.join("\t") + "\n").collect();
    Ok(parse_claims(progress.as_bytes(), workload.shape.sources).unwrap_or_default())
}

pub async fn read(workload: &Workload, fleet: &Arc<Fleet>) -> anyhow::Result<FinalState> {
    let claims = progress(workload, fleet).await?;
    let digest = |turn, query: String| {
        let fleet = fleet.clone();
        async move {
            let sql = &query;
            let read = |mut connection: Connection| async move {
                let mut digest = Digest::default();
                connection.queue(sql);
                connection.replies(|_, line| digest.add(line)).await.map(|()| digest)
            };
            let digest = fleet.persist(turn, read).await?;
            Ok((query, digest))
        }
    };
    let digests = in_parallel(tables::queries(workload, &claims), CONNECTIONS, digest).await;
    Ok(FinalState { claims, digests: digests.context("reading the tables at the end")?.into_iter().collect() })
}
