//! The preload as a bulk load, which skips the log: the orders go to a bucket of the emulator, and `COPY` appends them a piece at a time.
//!
//! The objects have the very text that would otherwise be sent, so the checker need not know how the table was filled. The next piece
//! is uploaded while one is loaded, and each is deleted once it is in the table. So the bucket never holds more than two.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{ObjectStore, ObjectStoreExt};

use super::preload::in_parallel;
use crate::fleet::Fleet;
use crate::plan::Driver;
use crate::status::HTTP;
use crate::workload::Workload;

/// The query nodes must be started with this as an `--allow-location`.
pub const LOCATION: &str = "s3://lanternfall";
/// Both the emulator's access key and its secret.
const KEY: &str = "silt";
/// A node reads a compressed object in one piece, so each is small.
const IDS_AN_OBJECT: u64 = 1 << 18;
/// A piece is one commit, so a fault costs no more than one, and the store holds only one's shuffle. But each waits for a checkpoint.
const PIECES: u64 = 8;
const MIN_OBJECTS_A_PIECE: u64 = 1 << 8;
const MAX_OBJECTS_A_PIECE: u64 = 1 << 11;
const PIECES_AT_ONCE: usize = 2;
const IDS_A_WRITE: u64 = 4096;
/// How long a driver waits for the others to upload a piece, or for the first to load one.
const PATIENCE: Duration = Duration::from_secs(1800);
const POLL: Duration = Duration::from_millis(500);

pub struct Bucket(Arc<AmazonS3>);

impl Bucket {
    pub async fn create(emulator_url: &str) -> anyhow::Result<Bucket> {
        let builder = AmazonS3Builder::new().with_url(LOCATION).with_endpoint(emulator_url).with_allow_http(true);
        let store = builder.with_region("us-east-1").with_access_key_id(KEY).with_secret_access_key(KEY).build()?;
        let bucket = store.signed_url(reqwest::Method::PUT, &Path::default(), Duration::from_secs(60)).await?;
        HTTP.put(bucket.as_str()).send().await?.error_for_status()?;
        Ok(Bucket(Arc::new(store)))
    }

    /// Puts this driver's share of the objects, and returns how many orders they have.
    pub async fn upload(&self, workload: &Arc<Workload>, driver: Driver, at_once: usize) -> anyhow::Result<u64> {
        let (pieces, mut total) = (pieces(workload), 0);
        for (index, piece) in pieces.iter().enumerate() {
            if let Some(earlier) = index.checked_sub(PIECES_AT_ONCE) {
                self.until_it_has(&pieces[earlier], 0).await?;
            }
            let put = |_, number| {
                let (store, workload) = (self.0.clone(), workload.clone());
                let path = piece.folder.clone().join(format!("{number:07}.tsv.gz"));
                async move {
                    let (bytes, orders) = tokio::task::spawn_blocking(move || compressed(&workload, number)).await??;
                    store.put(&path, bytes.into()).await?;
                    anyhow::Ok(orders)
                }
            };
            let own = piece.objects.clone().filter(|&number| driver.takes(number));
            total += in_parallel(own, at_once, put).await?.into_iter().sum::<u64>();
        }
        Ok(total)
    }

    /// Loads each piece once every driver's objects are there, and deletes it. Returns how long it has waited for them.
    pub async fn load(&self, workload: &Workload, fleet: &Fleet) -> anyhow::Result<Duration> {
        let columns = workload.preloaded_orders_text(std::iter::empty()).0.columns;
        let (source, pieces, mut waited) = (folder(workload), pieces(workload), Duration::ZERO);
        for (sequence, piece) in (1..).zip(&pieces) {
            let began = Instant::now();
            let objects = self.until_it_has(piece, piece.objects.clone().count()).await?;
            waited += began.elapsed();
            let numbering = format!("SET LOCAL silt.source = '{source}'; SET LOCAL silt.sequence = {sequence}");
            let copy = format!("COPY orders ({columns}) FROM '{LOCATION}/{}/' (APPEND)", piece.folder);
            fleet.query(&format!("BEGIN; {numbering}; {copy}; COMMIT")).await?;
            self.0.delete_stream(stream::iter(objects).map(Ok).boxed()).try_collect::<Vec<_>>().await?;
            eprintln!("Piece {sequence} of {} took {:.0} s", pieces.len(), began.elapsed().as_secs_f64());
        }
        Ok(waited)
    }

    /// Waits until the bucket has exactly so many of a piece's objects, and returns them.
    async fn until_it_has(&self, piece: &Piece, count: usize) -> anyhow::Result<Vec<Path>> {
        let began = Instant::now();
        loop {
            let listed: Vec<_> =
                self.0.list(Some(&piece.folder)).map_ok(|object| object.location).try_collect().await?;
            if listed.len() == count {
                return Ok(listed);
            }
            ensure!(began.elapsed() < PATIENCE, "{} still has {} objects, and not {count}", piece.folder, listed.len());
            tokio::time::sleep(POLL).await;
        }
    }
}

/// The objects that one `COPY` reads.
struct Piece {
    folder: Path,
    objects: Range<u64>,
}

fn pieces(workload: &Workload) -> Vec<Piece> {
    let objects = workload.preloaded_ids().end.div_ceil(IDS_AN_OBJECT);
    let count = objects.div_ceil(objects.div_ceil(PIECES).clamp(MIN_OBJECTS_A_PIECE, MAX_OBJECTS_A_PIECE));
    let piece = |number: u64| Piece {
        folder: folder(workload).join(format!("{number:04}")),
        objects: number * objects / count..(number + 1) * objects / count,
    };
    (0..count).map(piece).collect()
}

/// An append keeps the table's tablets, which only the first piece would otherwise choose. With too few, they would split, and all be written again.
pub fn tablets_for(orders: u64) -> Option<u32> {
    match orders {
        ..50_000_000 => None,
        50_000_000..1_500_000_000 => Some(8),
        1_500_000_000..8_000_000_000 => Some(16),
        _ => Some(32),
    }
}

/// Its name stands for all that the rows depend on, so that what another run has left is never loaded.
fn folder(workload: &Workload) -> Path {
    Path::from(format!("orders-{:016x}", xxhash_rust::xxh3::xxh3_64(format!("{:?}", workload.shape).as_bytes())))
}

fn compressed(workload: &Workload, number: u64) -> std::io::Result<(Vec<u8>, u64)> {
    let end = workload.preloaded_ids().end.min((number + 1) * IDS_AN_OBJECT);
    let (mut object, mut orders) = (GzEncoder::new(Vec::new(), Compression::fast()), 0);
    for from in (number * IDS_AN_OBJECT..end).step_by(IDS_A_WRITE as usize) {
        let (rows, count) = workload.preloaded_orders_text(from..end.min(from + IDS_A_WRITE));
        object.write_all(&rows.text)?;
        orders += count;
    }
    Ok((object.finish()?, orders))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Plan, Side, Size};

    #[test]
    fn the_pieces_have_every_object_once_and_two_are_a_small_part_of_a_large_table() {
        for (orders, count) in [(1000, 1), (800_000_000, 8), (10_000_000_000, 20)] {
            let mut plan = Plan::new(Size::Quick, 1);
            plan.scale_for(Some(Side::Model), Some(orders));
            let workload = Workload::new(plan.shape);
            let pieces = pieces(&workload);
            assert_eq!(pieces.len(), count);
            let objects = pieces.into_iter().flat_map(|piece| piece.objects);
            assert!(objects.eq(0..workload.preloaded_ids().end.div_ceil(IDS_AN_OBJECT)));
        }
    }
}
