//! Decodes every row of a manifest, and compares the keys with each other and with the key indexes.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{LocalBoxFuture, ready};
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use silt_core::catalog::{File, Table, Tablet};
use silt_core::{ChunkId, Error, HashRange, KeyHash, Result};
use silt_delta::checkpoint::{Manifest, SavedChunk, SavedTablet};
use silt_fold::rewrite::{SortedBlock, file_run, sorted_block};
use silt_fold::soundness::{Expected, expected_by};
use silt_part::index::{Entry, IndexReader};
use silt_store::Store;
use xxhash_rust::xxh3::xxh3_128;

use super::{Findings, ObjectCheck};

/// Tablets are checked together until they have this many rows, each of which takes 16 bytes.
const ROWS_AT_ONCE: u64 = 32 << 20;

impl ObjectCheck<'_> {
    /// It verifies every checksum too. If a tablet was damaged when the manifest was written, it does only that.
    pub async fn rows(&self, manifest: &Manifest) -> Result<Findings> {
        let (store, transfer, catalog) = (self.store, self.transfer, &manifest.state.catalog);
        let (mut findings, mut rounds, mut rows) = (Findings::default(), BTreeMap::<_, Vec<_>>::new(), 0);
        for tablet in catalog.tablets.values() {
            let table = &catalog.tables[&tablet.table];
            let saved = match manifest.tablet(tablet.id, store) {
                Ok(saved) => saved,
                Err(why) => {
                    findings.undecoded.insert(format!("some rows of {} were not read: {}", table.name, why.message));
                    continue;
                }
            };
            rounds
                .entry(rows / ROWS_AT_ONCE)
                .or_default()
                .extend(TabletCheck { objects: self, table, tablet, saved }.steps());
            rows +=
                tablet.files.values().map(|file| u64::from(file.rows)).sum::<u64>() + saved.packed_items_and_bytes().0;
        }
        transfer.expect(rounds.values().flatten().map(|(size_bytes, _)| size_bytes).sum());
        for steps in rounds.into_values() {
            let mut keys = BTreeMap::<_, Vec<_>>::new();
            for (tablet, outcome) in transfer.run_expected(steps).await? {
                keys.entry(tablet.id).or_default().extend(findings.note(outcome)?.into_iter().flatten());
            }
            findings.live_rows += keys.values().map(|keys| keys.len() as u64).sum::<u64>();
            let count_repeats = |(tablet, mut keys): (_, Vec<u128>)| {
                transfer.cores.background(move || {
                    keys.sort_unstable();
                    (tablet, keys.windows(2).filter(|pair| pair[0] == pair[1]).count())
                })
            };
            for (tablet, repeats) in futures::future::join_all(keys.into_iter().map(count_repeats)).await {
                let table = &catalog.tables[&catalog.tablets[&tablet].table].name;
                findings
                    .problems
                    .extend((repeats > 0).then(|| {
                        format!("{repeats} live rows of {table} have the key of another, in tablet {tablet}")
                    }));
            }
        }
        findings.problems.extend(self.damage_among(expected_by(manifest)).await?);
        Ok(findings)
    }
}

#[derive(Clone, Copy)]
struct TabletCheck<'a> {
    objects: &'a ObjectCheck<'a>,
    table: &'a Table,
    tablet: &'a Tablet,
    saved: SavedTablet<'a>,
}

/// Reads one part, and gives a digest of the key of each live row.
type PartCheck<'a> = LocalBoxFuture<'a, Result<(&'a Tablet, Result<Vec<u128>>)>>;

impl<'a> TabletCheck<'a> {
    fn steps(self) -> Vec<(u64, PartCheck<'a>)> {
        let files = self.tablet.files.values();
        let files = files.map(|file| (file.size_bytes() + file.index.size_bytes, self.file(file).boxed_local()));
        let chunks = self.saved.chunk_ids();
        let chunk_bytes = self.saved.packed_items_and_bytes().1 / chunks.len().max(1) as u64;
        let chunks = chunks.into_iter().map(|id| (chunk_bytes, self.chunk(id).boxed_local()));
        let markers = self.saved.markers().map(|markers| markers.map(|_| Vec::new())).boxed_local();
        let steps = files.chain(chunks).chain([(0, markers)]);
        steps
            .map(|(size_bytes, step)| (size_bytes, step.map(move |keys| Ok((self.tablet, keys))).boxed_local()))
            .collect()
    }

    async fn chunk(self, id: ChunkId) -> Result<Vec<u128>> {
        let SavedChunk { columns, vectors, rows, dead } = self.saved.chunk(id, &self.objects.transfer.cores).await?;
        let (schema, hashes) = (self.table.schema.clone(), self.tablet.hashes);
        let digest = move || digests(&sorted_block(&schema, &columns, vectors, 0..rows, &dead)?, hashes);
        self.objects
            .transfer
            .cores
            .background(digest)
            .await
            .map_err(|error| error.context(format!("chunk {id} of {}", self.table.name)))
    }

    async fn file(self, file: &File) -> Result<Vec<u128>> {
        let (cores, hashes) = (&self.objects.transfer.cores, self.tablet.hashes);
        let dead = self.saved.dead_in(file).await?;
        let mut keys = Vec::new();
        if let Some(footer) = &file.footer {
            // The rows need neither a dropped column nor a block that is all dead, but a snapshot may.
            let expected = Expected::Parquet { footer: footer.bytes.clone(), checksum: file.footer_checksum };
            let store = Store::in_memory();
            store.put(&footer.object, self.objects.read(&footer.object, &Arc::new(expected)).await?).await?;
            let reading = async {
                let run = file_run(store, cores.clone(), self.table.schema.clone(), file, ready(Ok(dead.clone())));
                run.await?.inputs.and_then(|block| cores.background(move || digests(&block, hashes))).try_concat().await
            };
            keys = reading.await.map_err(|error| error.context(&footer.object))?;
        }
        let index = self.objects.read(&file.index.object, &Arc::new(Expected::Index(file.index.clone()))).await?;
        let compare = move || {
            let mut sum = keys.iter().fold(0_u128, |sum, &key| sum.wrapping_add(key));
            IndexReader::from_bytes(index)?.for_each(|key, entry| {
                if matches!(entry, Entry::Row { position, .. } if !dead.contains(position.0)) {
                    sum = sum.wrapping_sub(xxh3_128(key));
                }
            })?;
            if sum == 0 { Ok(keys) } else { Err(Error::corrupt("it has other keys than its file")) }
        };
        cores.background(compare).await.map_err(|error| error.context(&file.index.object))
    }
}

fn digests(block: &SortedBlock, hashes: HashRange) -> Result<Vec<u128>> {
    if !block.live_keys().all(|key| hashes.contains(KeyHash::of(key))) {
        return Err(Error::corrupt("it has a row of another tablet"));
    }
    Ok(block.live_keys().map(xxh3_128).collect_vec())
}
