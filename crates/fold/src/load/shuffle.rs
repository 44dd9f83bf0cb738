//! The shuffle: how rows pass through the store from the tasks that read them to the tasks that write them.
//!
//! A reading task divides its rows by tablet. Whenever it has gathered enough, it uploads one object with a **parcel** for
//! each tablet:
//!
//! ```text
//!             tablet 0   tablet 1   tablet 2
//! object 0   [ parcel ][ parcel ][ parcel ]     The objects are in the order of the input, and so are the rows of a
//! object 1   [ parcel ][ parcel ][ parcel ]     parcel. Reading down a column gives a tablet's rows in that order.
//! ```
//!
//! A parcel is a compressed [`Batch`], as the log would carry it. Each is written once and read once.

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use silt_core::change::{Batch, BatchBuilder, Footprint, MAX_KEY_BYTES, key_too_long};
use silt_core::envelope::{Format, Payload};
use silt_core::object::Publisher;
use silt_core::{Class, Error, Extent, HashRange, JobId, ObjectName, Result, Schema, SchemaVersion, TableId};
use silt_log::OpenLoad;
use tokio_util::task::AbortOnDropHandle;

use super::tasks::TableLoader;

pub(crate) const SEGMENT: Format = Format { name: "a parcel of a load's rows", magic: *b"SSEG" };
/// LZ4 cannot shrink anything more than this.
const MAX_COMPRESSION: usize = 256;

/// Where a reading task sends its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShuffleTarget {
    load: JobId,
    hash_ranges: Vec<HashRange>,
    is_bulk: bool,
    /// How many bytes of rows go into one object.
    object_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShuffleObject {
    name: ObjectName,
    /// One for each tablet, in the order in which they lie in the object.
    sizes: Vec<ParcelSize>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ParcelSize {
    pub stored_bytes: u32,
    pub plain_bytes: u32,
    pub rows: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ShuffleParcel {
    pub extent: Extent,
    pub size: ParcelSize,
}

impl ShuffleTarget {
    /// About the most memory that a [`ShuffleWriter`] holds: the rows that it is gathering, in buffers that grow by
    /// doubling, and the object that it is uploading.
    pub fn memory_bytes(&self) -> u64 {
        3 * self.object_bytes
    }
}

impl ShuffleObject {
    pub fn rows(&self) -> u64 {
        self.sizes.iter().map(|size| u64::from(size.rows)).sum()
    }

    /// The size of its rows in a write set.
    pub fn plain_bytes(&self) -> u64 {
        self.sizes.iter().map(|size| u64::from(size.plain_bytes)).sum()
    }

    /// `None` if the object has no rows for that tablet.
    pub(super) fn parcel(&self, tablet: usize) -> Option<ShuffleParcel> {
        let start: u64 = self.sizes[..tablet].iter().map(|size| u64::from(size.stored_bytes)).sum();
        let size = self.sizes[tablet];
        let extent = || Extent { object: self.name.clone(), bytes: start..start + u64::from(size.stored_bytes) };
        (size.rows > 0).then(|| ShuffleParcel { extent: extent(), size })
    }
}

/// What a row takes once it is in columns, where even a null has its place. In a parcel, a null is one bit.
pub(super) fn least_row_bytes(schema: &Schema) -> u64 {
    schema
        .columns
        .iter()
        .map(|column| if matches!(column.ty.class(), Class::Decimal | Class::Numeric) { 16 } else { 8 })
        .sum()
}

/// The rows that one task has read and not yet uploaded.
struct Gathered {
    hash_ranges: Vec<HashRange>,
    builders: Vec<BatchBuilder>,
    size_bytes: u64,
}

impl Gathered {
    fn add(&mut self, batch: &Batch) -> Result<()> {
        for change in batch.iter() {
            let (hash, change) = change?;
            self.builders[self.hash_ranges.partition_point(|range| range.last < hash)].push(change);
        }
        self.size_bytes += batch.size_bytes() as u64;
        Ok(())
    }

    fn take_object(&mut self, table: TableId, schema: SchemaVersion) -> (Bytes, Vec<ParcelSize>) {
        let mut object = Vec::with_capacity(std::mem::take(&mut self.size_bytes) as usize);
        let sizes = self.builders.iter_mut().map(|builder| {
            let batch = std::mem::take(builder).finish(table, schema);
            let start = object.len();
            if !batch.is_empty() {
                encode(&batch, &mut object);
            }
            let stored_bytes = (object.len() - start) as u32;
            ParcelSize { stored_bytes, plain_bytes: batch.size_bytes() as u32, rows: batch.len() as u32 }
        });
        let sizes = sizes.collect();
        (object.into(), sizes)
    }
}

/// Takes the rows of one reading task, in order. It uploads one object while it gathers the next.
pub struct ShuffleWriter {
    loader: TableLoader,
    target: ShuffleTarget,
    /// Sets this attempt's names apart from those of any other task.
    attempt: u64,
    /// It is absent only while a background thread has it, or after an error.
    gathered: Option<Gathered>,
    /// The table and the schema of the rows.
    origin: (TableId, SchemaVersion),
    /// How many rows may go into one object, so that a parcel fits in memory as columns, and how many have.
    max_rows: u64,
    rows: u64,
    objects: Vec<ShuffleObject>,
    upload: Option<AbortOnDropHandle<Result<()>>>,
}

impl ShuffleWriter {
    pub fn new(loader: &TableLoader, target: ShuffleTarget, schema: &Schema) -> Self {
        let hash_ranges = target.hash_ranges.clone();
        let builders = hash_ranges.iter().map(|_| BatchBuilder::default()).collect();
        Self {
            loader: loader.clone(),
            attempt: loader.context.host.random.next_u64(),
            gathered: Some(Gathered { hash_ranges, builders, size_bytes: 0 }),
            origin: (TableId::ZERO, SchemaVersion::ZERO),
            max_rows: if target.is_bulk { 2 * target.object_bytes / least_row_bytes(schema) } else { u64::MAX },
            target,
            rows: 0,
            objects: Vec::new(),
            upload: None,
        }
    }

    pub async fn write(&mut self, batch: Batch) -> Result<()> {
        self.origin = (batch.table, batch.schema);
        // The keys of a bulk load are new. Any other load may be changing a row whose key is from before the limit.
        if self.target.is_bulk && Footprint::of(&batch).longest_key_bytes > MAX_KEY_BYTES {
            return Err(key_too_long());
        }
        self.rows += batch.len() as u64;
        let size_bytes = self.compute(move |gathered| gathered.add(&batch).map(|()| gathered.size_bytes)).await??;
        if size_bytes >= self.target.object_bytes || self.rows >= self.max_rows {
            self.flush().await?;
        }
        Ok(())
    }

    /// Returns the objects, in order, once they are all in the store.
    pub async fn finish(mut self) -> Result<Vec<ShuffleObject>> {
        if self.gathered.as_ref().is_none_or(|gathered| gathered.size_bytes > 0) {
            self.flush().await?;
        }
        self.await_upload().await?;
        Ok(self.objects)
    }

    async fn flush(&mut self) -> Result<()> {
        self.await_upload().await?;
        self.rows = 0;
        let (table, schema) = self.origin;
        let (bytes, sizes) = self.compute(move |gathered| gathered.take_object(table, schema)).await?;
        let context = &self.loader.context;
        let epoch = context.log.latest().catalog.epoch;
        let serial = self.objects.len() as u32;
        let name = ObjectName::new(epoch, Publisher::Job(self.target.load), self.attempt, serial, "shuffle");
        self.objects.push(ShuffleObject { name: name.clone(), sizes });
        metrics::counter!("silt_load_shuffled_bytes_total").increment(bytes.len() as u64);
        let store = context.store.clone();
        self.upload = Some(AbortOnDropHandle::new(tokio::spawn(async move { store.put(&name, bytes).await })));
        Ok(())
    }

    async fn await_upload(&mut self) -> Result<()> {
        match self.upload.take() {
            Some(upload) => upload.await.map_err(Error::internal)?,
            None => Ok(()),
        }
    }

    async fn compute<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Gathered) -> T + Send + 'static,
    ) -> Result<T> {
        let mut gathered = self.gathered.take().ok_or_else(|| Error::internal("a shuffle was used after it failed"))?;
        let (outcome, gathered) =
            self.loader.context.host.cores.background(move || (work(&mut gathered), gathered)).await;
        self.gathered = Some(gathered);
        Ok(outcome)
    }
}

impl TableLoader {
    pub fn shuffle_target(&self, open: &OpenLoad) -> ShuffleTarget {
        let object_bytes = self.settings.shuffle_bytes.min(self.settings.memory_bytes / 16);
        ShuffleTarget {
            load: open.load.id,
            hash_ranges: open.load.hash_ranges(),
            is_bulk: open.load.bulk.is_some(),
            object_bytes,
        }
    }

    /// Confirms that this node has read the shuffle from the cluster's store. One object is enough to show that.
    pub async fn confirm_shuffled(&self, objects: &[ShuffleObject]) -> Result<()> {
        let Some(object) = objects.first() else { return Ok(()) };
        self.context.fence().confirm(object.name.clone()).await.map(drop)
    }

    /// The rows of a load that goes through the log, in the order of the input. They are all in the first parcels.
    pub fn read_shuffled(&self, objects: &[ShuffleObject]) -> BoxStream<'static, Result<Batch>> {
        self.read_parcels(objects.iter().filter_map(|object| object.parcel(0)).collect(), 2)
    }

    pub(super) fn read_parcels(
        &self,
        parcels: Vec<ShuffleParcel>,
        at_once: usize,
    ) -> BoxStream<'static, Result<Batch>> {
        let context = self.context.clone();
        // Each read is a task, so that a slow one does not keep the others from being decoded.
        let reads = stream::iter(parcels).map(move |ShuffleParcel { extent, size }| {
            let (store, cores) = (context.store.clone(), context.host.cores.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let bytes = super::read_back(&store, &extent).await?;
                let batch = cores.background(move || decode(&bytes)).await?;
                if batch.len() != size.rows as usize {
                    return Err(Error::corrupt(format!("a parcel of {} has the wrong number of rows", extent.object)));
                }
                Ok(batch)
            }))
        });
        reads.buffered(at_once).map_err(Error::internal).map(Result::flatten).boxed()
    }
}

fn encode(batch: &Batch, out: &mut Vec<u8>) {
    let plain = postcard::to_extend(batch, Vec::with_capacity(batch.size_bytes() + 32));
    let plain = plain.expect("writing to memory cannot fail");
    SEGMENT.wrap(out, |out| out.extend_from_slice(&lz4_flex::compress_prepend_size(&plain)));
}

fn decode(bytes: &[u8]) -> Result<Batch> {
    let compressed = SEGMENT.payload(bytes)?;
    let (size, block) = lz4_flex::block::uncompressed_size(compressed.bytes).map_err(Error::corrupt)?;
    let plain = lz4_flex::decompress(block, size.min(MAX_COMPRESSION * block.len())).map_err(Error::corrupt)?;
    Payload { bytes: &plain, ..compressed }.decode()
}
