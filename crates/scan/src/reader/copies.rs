//! Small reads of a file from the *copy* that one query node keeps of it, in place of the store.
//!
//! A copy has the same bytes as the object, and they pass the same checksums. So it affects only the cost: if it is
//! missing, slow or damaged, the store is asked. [`crate::warming`] decides which files are copied.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::{Extent, Result, TabletId};
use silt_host::memory::ElasticCache;
use silt_host::rpc::{Lane, Request, Routes};
use silt_store::ObjectCopies;

use super::parts::PartOrigin;
use super::{Part, ReadContext, ReadPriority, TableReader};

/// The store has more bandwidth than one node, so it is as quick for a longer read.
const MAX_READ_BYTES: u64 = 8 << 20;
/// How long a read waits for the copy before it also asks the store.
const COPY_PATIENCE: Duration = Duration::from_millis(50);
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for these bytes, if the node has a copy of their objects.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadCopy(Vec<Extent>);

impl Request for ReadCopy {
    const METHOD: &'static str = "query.read_copy";
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<Vec<Bytes>>;
}

fn is_small<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> bool {
    let sizes = extents.into_iter().map(|extent| extent.bytes.end.saturating_sub(extent.bytes.start));
    sizes.fold(0, u64::saturating_add) <= MAX_READ_BYTES
}

/// The copies that are in memory have borrowed it from the cache, so the two give it up together.
pub(super) struct CacheAndCopies(pub TableReader);

impl ElasticCache for CacheAndCopies {
    fn used_bytes(&self) -> u64 {
        self.0.0.cache.used_bytes() + self.0.copies().map_or(0, ObjectCopies::memory_bytes)
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.0.cache.capacity_bytes()
    }

    /// A small excess of copies is left for the copier to move to the disk.
    fn set_capacity(&self, bytes: u64) {
        self.0.copies().inspect(|copies| copies.shrink_memory(bytes / 2));
        self.0.borrow_memory_for_copies();
        self.0.0.cache.set_capacity(bytes);
    }
}

impl TableReader {
    /// The most memory that copies may take just now, beside a share of this size. Chunks and tombstones need some too.
    pub(crate) fn copy_memory_bytes(&self, share_bytes: u64) -> u64 {
        let capacity_bytes = self.0.cache.capacity_bytes();
        let most_bytes = (capacity_bytes as f64 * self.0.settings.copy_memory_ratio.clamp(0.0, 0.5)) as u64;
        most_bytes.min((capacity_bytes / 10 * 9).saturating_sub(share_bytes))
    }

    /// Has the cache leave the copies as much memory as they take now.
    pub(crate) fn borrow_memory_for_copies(&self) {
        self.0.cache.lend_memory(self.copies().map_or(0, ObjectCopies::memory_bytes));
    }

    pub(crate) fn expects_copies_of(&self, tablet: TabletId) -> bool {
        self.0.copied_tablets.lock().contains(&tablet)
    }

    /// This node's copies, unless it has no disk for them.
    pub(crate) fn copies(&self) -> Option<&ObjectCopies> {
        self.0.copies.as_ref()
    }

    /// Says which tablets' files the fleet has copies of. Reads of any other go straight to the store.
    pub(crate) fn expect_copies_of(&self, tablets: HashSet<TabletId>) {
        *self.0.copied_tablets.lock() = tablets;
    }

    pub(super) fn serve_copies(&self, routes: &mut Routes) {
        routes.on(self, |reader, ReadCopy(extents)| async move {
            let Some(copies) = reader.copies().filter(|_| is_small(&extents)) else { return Ok(None) };
            Ok(copies.read(&extents).await)
        });
    }

    /// A file's copy is on the node that owns its first block.
    async fn read_copy(&self, part: &Part, extents: Vec<Extent>) -> Option<Vec<Bytes>> {
        if let Some(own) = self.copies().filter(|copies| copies.contains(&extents[0].object)) {
            return own.read(&extents).await;
        }
        let holder = self.0.find_holder.get()?(part, 0)?;
        let request = ReadCopy(extents);
        let pieces = self.0.rpc.call(&holder.rpc, &request, COPY_TIMEOUT).await.ok()??;
        pieces.iter().map(|piece| piece.len() as u64).eq(request.0.iter().map(Extent::size_bytes)).then_some(pieces)
    }
}

impl ReadContext {
    /// Whether a small read of this part should ask for its copy. Warming leaves the copies to queries.
    fn expects_copy(&self, part: &Part) -> bool {
        self.priority <= ReadPriority::Query && self.reader.expects_copies_of(part.tablet)
    }

    /// Whether any read of this part would be small enough for its copy.
    pub(super) fn expects_whole_copy(&self, part: &Part) -> bool {
        matches!(&part.origin, PartOrigin::File { footer, .. } if footer.bytes.end <= MAX_READ_BYTES)
            && self.expects_copy(part)
    }

    /// Reads these extents of these files, and checks and decodes them with `decode`. They come from the files' copies if
    /// those are quick and sound, and otherwise `from_store`.
    pub(super) fn read_files<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        parts: &'a [&'a Part],
        extents: &'a [Extent],
        from_store: impl Future<Output = Result<Vec<Bytes>>> + Send + 'a,
        decode: impl Fn(Vec<Bytes>) -> F + Send + Sync + 'a,
    ) -> BoxFuture<'a, Result<T>> {
        Box::pin(async move {
            assert_eq!(parts.len(), extents.len(), "each extent has its part");
            let from_store = async { decode(from_store.await?).await };
            if extents.is_empty() || !is_small(extents) || !parts.iter().all(|part| self.expects_copy(part)) {
                return from_store.await;
            }
            let mut rest = extents.iter().cloned();
            let reads = parts.chunk_by(|a, b| a.id == b.id);
            let reads =
                reads.map(|run| self.reader.read_copy(run[0], rest.by_ref().take(run.len()).collect())).collect_vec();
            let from_copies = async {
                let pieces: Vec<_> = join_all(reads).await.into_iter().collect::<Option<_>>()?;
                let decoded = decode(pieces.concat()).await.ok()?;
                metrics::counter!("silt_scan_copy_reads_total").increment(1);
                Some(decoded)
            };
            let mut from_copies = from_copies.boxed().fuse();
            if let Ok(Some(decoded)) = tokio::time::timeout(COPY_PATIENCE, &mut from_copies).await {
                return Ok(decoded);
            }
            tokio::select! {
                biased;
                Some(decoded) = from_copies => Ok(decoded),
                decoded = from_store => decoded,
            }
        })
    }
}
