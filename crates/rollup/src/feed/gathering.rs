//! Makes a step. The delta says which rows changed, and has the values of those in its memory. The values of the other dead rows come from
//! the query nodes that own their blocks, so no node needs the whole table.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use metrics::{counter, histogram};
use serde::{Deserialize, Serialize};
use silt_core::catalog::Member;
use silt_core::{Column, Lsn, Position, Result, TableId};
use silt_delta::{ChangeStamp, PartDeaths, TableChanges, TabletOrigin};
use silt_host::rpc::Request;
use silt_part::{BLOCK_ROWS, Vector};
use silt_scan::reader::{Part, ReadCounters, ReadPriority};
use tokio::time::Instant;

use super::pairing::Pairing;
use super::rows::ChangedRows;
use super::step::{FeedStep, GroupedRows};
use crate::context::RollupContext;

const GATHER_TIMEOUT: Duration = Duration::from_secs(60);
/// Rows are routed this many times, each without the owners that have failed.
const MAX_ATTEMPTS: usize = 4;

/// Asks for the values at these rising positions.
#[derive(Serialize, Deserialize)]
pub(crate) struct GatherRows {
    table: TableId,
    at: Lsn,
    columns: Arc<[Column]>,
    parts: Vec<(Arc<Part>, Vec<u32>)>,
}

impl Request for GatherRows {
    const METHOD: &'static str = "rollup.gather";
    type Reply = Vec<Bytes>;
}

impl GatherRows {
    pub async fn read(&self, context: &RollupContext) -> Result<Vec<Vector>> {
        let reading = context.reader.read_context(self.at, ReadCounters::default()).with_priority(ReadPriority::Lookup);
        let vectors = reading.gather(self.table, &self.parts, &self.columns).await?;
        counter!("silt_rollup_gathered_rows_total").increment(self.parts.iter().map(|it| it.1.len() as u64).sum());
        Ok(vectors)
    }
}

/// Rows of one part in the order of their positions, with when each died.
type Deaths = (Arc<Part>, Vec<(Position, Lsn)>);

/// The step may end before `until`.
pub(super) async fn make_step(
    context: &RollupContext,
    table: TableId,
    columns: &Arc<[Column]>,
    pairing: &Pairing,
    tablets: &[TabletOrigin],
    after: Lsn,
    until: Lsn,
) -> Result<FeedStep> {
    let began = Instant::now();
    let TableChanges { until, tablets } = context.reader.changes(tablets, columns, after, until).await?;
    histogram!("silt_rollup_step_seconds", "stage" => "delta").record(began.elapsed());
    let listed = Instant::now();
    counter!("silt_rollup_steps_total").increment(1);
    let Some(tablets) = tablets else { return Ok(FeedStep::new(after, until, None)) };
    let mut pieces = Vec::new();
    let mut unread = Vec::<Deaths>::new();
    for (tablet, changes) in tablets {
        pieces.push(ChangedRows::decode(changes.stamps.into(), &changes.columns, columns)?);
        for PartDeaths { part, mut deaths } in changes.elsewhere {
            deaths.sort_unstable_by_key(|(position, _)| position.0);
            unread.push((Arc::new(Part::of_dead_rows(tablet, part)), deaths));
        }
    }
    let mut attempts = 0;
    while !unread.is_empty() {
        attempts += 1;
        let gather = async |(owner, deaths): (Arc<Member>, Vec<Deaths>)| {
            let positions =
                |(part, rows): &Deaths| (part.clone(), rows.iter().map(|(position, _)| position.0).collect());
            let request = GatherRows {
                table,
                at: until,
                columns: columns.clone(),
                parts: deaths.iter().map(positions).collect(),
            };
            let stamps = deaths.iter().flat_map(|(_, rows)| rows).map(|&(_, lsn)| ChangeStamp::death(lsn)).collect();
            (gather_from(context, &owner, request, stamps).await, deaths)
        };
        let calls = by_owner(context, std::mem::take(&mut unread)).into_iter().map(gather).collect_vec();
        for (outcome, deaths) in join_all(calls).await {
            match outcome {
                Ok(piece) => pieces.push(piece),
                Err(error) if error.is_retry() && attempts < MAX_ATTEMPTS => unread.extend(deaths),
                Err(error) => return Err(error),
            }
        }
    }
    histogram!("silt_rollup_step_seconds", "stage" => "gather").record(listed.elapsed());
    let gathered = Instant::now();
    let rows = ChangedRows::concat(pieces);
    counter!("silt_rollup_fed_rows_total").increment(rows.stamps.len() as u64);
    let rows = GroupedRows::of(&rows, &pairing.unchanged(&rows));
    histogram!("silt_rollup_step_seconds", "stage" => "pair").record(gathered.elapsed());
    Ok(FeedStep::new(after, until, Some(rows)))
}

/// This node comes last, so that it reads its own rows while the others read theirs.
fn by_owner(context: &RollupContext, deaths: Vec<Deaths>) -> Vec<(Arc<Member>, Vec<Deaths>)> {
    let router = context.fleet.router();
    let mut owned = vec![Vec::<Deaths>::new(); router.members().len()];
    for (part, rows) in deaths {
        for rows in rows.chunk_by(|a, b| a.0.0 / BLOCK_ROWS == b.0.0 / BLOCK_ROWS) {
            let owned = &mut owned[router.index_of_owner(&part, rows[0].0.0 / BLOCK_ROWS)];
            match owned.last_mut() {
                Some((last, earlier)) if Arc::ptr_eq(last, &part) => earlier.extend(rows),
                _ => owned.push((part.clone(), rows.to_vec())),
            }
        }
    }
    let owners = router.members().iter().cloned().zip(owned).filter(|(_, deaths)| !deaths.is_empty());
    owners.sorted_by_key(|(owner, _)| context.fleet.is_me(owner)).collect()
}

async fn gather_from(
    context: &RollupContext,
    owner: &Arc<Member>,
    request: GatherRows,
    stamps: Arc<[ChangeStamp]>,
) -> Result<ChangedRows> {
    let fleet = &context.fleet;
    if fleet.is_me(owner) || request.columns.is_empty() {
        return Ok(ChangedRows { stamps, vectors: request.read(context).await? });
    }
    let encoded = fleet.call(owner, &request, fleet.patience_with(owner), GATHER_TIMEOUT).await?;
    ChangedRows::decode(stamps, &encoded, &request.columns)
}
