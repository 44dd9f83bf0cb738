//! A whole rollup as bytes, a page at a time, so that one of any size is sent or saved in little memory.

use std::iter::Peekable;

use bytes::Bytes;
use itertools::Itertools;
use silt_cells::{CellRun, RollupCells};
use silt_core::Result;
use tokio::task::yield_now;

use crate::summing::CellRecipe;

const PAGE_BYTES: usize = 8 << 20;

/// The cells are merged on the way. So the pages are one run [end to end](CellRun::end_to_end), and have nothing of any row that has died.
pub(crate) struct CellPages(Peekable<Box<dyn Iterator<Item = Result<CellRun>> + Send>>);

impl CellPages {
    pub fn of(cells: RollupCells) -> Self {
        let pieces: Box<dyn Iterator<Item = _> + Send> = Box::new(cells.into_pieces());
        Self(pieces.peekable())
    }

    /// The next page, and the rest unless that is the last.
    pub async fn next(mut self) -> Result<(Vec<Bytes>, Option<Self>)> {
        let mut page = Vec::new();
        while page.iter().map(Bytes::len).sum::<usize>() < PAGE_BYTES
            && let Some(run) = self.0.next()
        {
            page.push(run?.to_bytes());
            yield_now().await;
        }
        Ok((page, self.0.peek().is_some().then_some(self)))
    }

    pub fn decode(page: &[Bytes], recipe: &CellRecipe) -> Result<CellRun> {
        let runs: Vec<_> = page.iter().map(|run| recipe.decode(run)).try_collect()?;
        Ok(CellRun::end_to_end(&runs))
    }
}
