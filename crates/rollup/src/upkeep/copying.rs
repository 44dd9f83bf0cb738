//! Copies a rollup from a holder to a node that is to become one.
//!
//! Each page comes with a random ticket for the next, which can be used once. So a page that is lost or repeated fails the copy, and cannot spoil it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use silt_cells::CellRun;
use silt_core::catalog::Member;
use silt_core::{Error, Result};
use silt_exec::distributed::CallPatience;
use tokio::time::Instant;

use super::messages::{CopyRuns, CopyStart};
use crate::context::RollupContext;
use crate::feed::TableAt;
use crate::key::RollupKey;
use crate::pages::CellPages;
use crate::summing::CellRecipe;

const PAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// An open copy keeps an old version in memory.
const TICKET_LIFE: Duration = Duration::from_secs(60);

/// What is left of each copy that another node is taking from this one.
#[derive(Default)]
pub(super) struct OpenCopies(Mutex<BTreeMap<u64, (Instant, CellPages)>>);

impl OpenCopies {
    pub async fn serve(&self, pages: CellPages, context: &RollupContext) -> Result<(Vec<Bytes>, Option<u64>)> {
        let (page, rest) = pages.next().await?;
        let Some(rest) = rest else { return Ok((page, None)) };
        let ticket = context.reader.random().next_u64();
        self.0.lock().insert(ticket, (Instant::now(), rest));
        Ok((page, Some(ticket)))
    }

    pub fn resume(&self, ticket: u64) -> Result<CellPages> {
        let (_, rest) =
            self.0.lock().remove(&ticket).ok_or_else(|| Error::retry("the holder has given up the copy"))?;
        Ok(rest)
    }

    pub fn forget_old(&self) {
        self.0.lock().retain(|_, (issued, _)| issued.elapsed() < TICKET_LIFE);
    }

    pub fn forget_all(&self) {
        self.0.lock().clear();
    }
}

pub(super) async fn take_copy(
    context: &RollupContext,
    holder: &Arc<Member>,
    rollup: RollupKey,
    table: TableAt,
    recipe: &CellRecipe,
) -> Result<CellRun> {
    let mut runs = Vec::new();
    let mut next = Some(CopyStart::At(table));
    while let Some(start) = next {
        let request = CopyRuns { rollup, start };
        let (page, ticket) = context.fleet.call(holder, &request, CallPatience::UntilLost, PAGE_TIMEOUT).await?;
        runs.push(CellPages::decode(&page, recipe)?);
        next = ticket.map(CopyStart::Ticket);
    }
    Ok(CellRun::end_to_end(&runs))
}
