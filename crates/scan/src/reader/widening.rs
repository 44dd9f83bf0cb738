//! While the store throttles this node, a scan that lacks a block fetches it for the other scans too.
//!
//! A throttled store is short of requests, and not of bytes. The columns of a block lie side by side, so all that the node has
//! [lately scanned](super::usage) take about as many requests as one does. Otherwise each kind of query would ask for the block again.

use futures::future::try_join_all;
use itertools::Itertools;
use silt_core::{Column, ErrorKind, Result, TableId};

use super::context::{BlockId, ReadContext, VectorId};

/// Blocks are fetched in pieces that take about this much memory, however narrow the scan that asks.
const PIECE_BYTES: u64 = 8 << 20;

impl ReadContext {
    /// Fills the cache for a call of [`Self::vectors`] on these blocks. It does nothing unless the store has lately throttled.
    pub(crate) async fn fetch_widely(&self, table: TableId, blocks: &[BlockId], columns: &[Column]) -> Result<()> {
        if !self.store.has_lately_throttled() {
            return Ok(());
        }
        let Some(scanned) = self.reader.usage().of(table) else { return Ok(()) };
        let (mut pieces, mut piece_bytes) = (Vec::<Vec<VectorId>>::new(), PIECE_BYTES);
        for block in blocks.iter().filter(|block| block.footer.is_some() && self.needs_store(block, columns)) {
            if piece_bytes >= PIECE_BYTES {
                pieces.push(Vec::new());
                piece_bytes = 0;
            }
            let written = scanned.columns.iter().filter(|&&column| block.written_as(column).is_some());
            let lacking =
                written.map(|&column| (block.clone(), column)).filter(|id| !self.has_vector(id)).collect_vec();
            piece_bytes += lacking.iter().map(|(block, column)| block.estimated_bytes(*column)).sum::<u64>();
            pieces.last_mut().expect("one was begun").extend(lacking);
        }
        let fetch = async |piece| match self.file_vectors(piece, self.counters.cache_misses.clone()).await {
            // The damage may be in a column that this scan does not read.
            Err(error) if error.kind == ErrorKind::Corrupt => Ok(()),
            outcome => outcome.map(drop),
        };
        try_join_all(pieces.into_iter().map(fetch).collect_vec()).await.map(drop)
    }
}
