//! Reads every table, once the stream has stopped: in full, or for a very large `orders` mostly by checksums.

use std::sync::Arc;

use anyhow::Context;

use super::preload::in_parallel;
use super::tiles::{PROGRESS, parse_claims};
use crate::check::tables;
use crate::client::Connection;
use crate::fleet::Fleet;
use crate::history::{Checksums, Digest, FinalState};
use crate::workload::{Sequence, Workload};

const CONNECTIONS: usize = 16;

/// Each source's last transaction. Empty unless there is exactly one row for each.
pub async fn progress(workload: &Workload, fleet: &Fleet) -> anyhow::Result<Vec<Sequence>> {
    let progress: String = fleet.query(PROGRESS).await?.iter().map(|fields| fields.join("\t") + "\n").collect();
    Ok(parse_claims(progress.as_bytes(), workload.shape.sources).unwrap_or_default())
}

pub async fn read(workload: &Workload, fleet: &Arc<Fleet>, one_in: u32) -> anyhow::Result<FinalState> {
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
            anyhow::Ok((query, digest))
        }
    };
    let digests = in_parallel(tables::queries(workload, &claims, one_in), CONNECTIONS, digest).await;
    let digests = digests.context("reading the tables at the end")?.into_iter().collect();
    let checksums = if one_in > 1 { Some(read_checksums(fleet, one_in).await?) } else { None };
    Ok(FinalState { claims, digests, checksums })
}

async fn read_checksums(fleet: &Fleet, read_one_in: u32) -> anyhow::Result<Checksums> {
    let parse = |row: &Vec<String>| match &row[..] {
        [range, rows, sum] => Ok((range.parse()?, Digest { rows: rows.parse()?, sum: sum.parse()? })),
        _ => anyhow::bail!("three columns were asked for"),
    };
    let rows = fleet.query(&tables::checksum_query()).await.context("adding up the orders at the end")?;
    Ok(Checksums { read_one_in, ranges: rows.iter().map(parse).collect::<anyhow::Result<_>>()? })
}
