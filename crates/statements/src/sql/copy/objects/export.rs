//! `COPY … TO 's3://…'`: the rows of one query, and so of one snapshot, as Parquet objects under a prefix.
//!
//! The objects are in the order of the rows, and [`ExportUploads`] names them and puts them in the store. A statement that
//! fails or is cancelled deletes what it made.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use futures::TryStreamExt;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use silt_core::access::RoleId;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_files::exports::NUMERIC_COLUMNS;
use silt_fold::load::TableLoader;
use silt_query::{ResultColumn, RowStream};
use silt_sql::functions::padded;
use silt_sql::types::{self, BaseType, PgType, TimeZone};
use silt_txn::resources::Resources;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::access;
use super::uploads::{EncodedObject, ExportUploads, OBJECTS_AT_ONCE};

/// A row group of this many rows is small enough for any reader, and for one task of a load.
const ROW_GROUP_ROWS: usize = 1 << 18;

/// A `COPY … TO` that has been allowed.
pub struct Export {
    loader: TableLoader,
    uploads: ExportUploads,
}

impl Export {
    pub(crate) async fn begin(resources: &Resources, role: RoleId, url: &str) -> Result<Self> {
        let location = url.parse()?;
        access::check_role(&resources.engine.log().snapshot().await?.catalog, role)?;
        let (loader, store) = access::open(resources, &location)?;
        let cluster = access::shares_the_clusters_endpoint(resources).then(|| loader.context.fence());
        let uploads = ExportUploads::new(store, location, resources.host.random.next_u64(), cluster);
        uploads.refuse_others().await?;
        Ok(Self { loader: loader.clone(), uploads })
    }

    /// Writes the rows, and returns their number once they are all in the store. No rows make one object with none.
    pub async fn write(self, rows: RowStream, zone: &TimeZone) -> Result<u64> {
        let (objects, to_upload) = mpsc::channel(1);
        let (report, outcome) = oneshot::channel();
        // The uploads are a task that outlives a cancelled statement, so that it knows which objects to delete.
        tokio::spawn(self.uploads.clone().run(to_upload, report));
        let encoded = self.encode(rows, zone, &objects).await;
        if encoded.is_ok() {
            objects.send(None).await.ok();
        }
        drop(objects);
        let keep = outcome.await.map_err(Error::internal)??;
        // Nothing is awaited from here on, so the statement can no longer be cancelled.
        keep.send(()).ok();
        encoded
    }

    /// Divides the rows into objects, and encodes several at once. It stops early if the uploads have failed.
    async fn encode(
        &self,
        mut rows: RowStream,
        zone: &TimeZone,
        objects: &mpsc::Sender<Option<EncodedObject>>,
    ) -> Result<u64> {
        let shape = Arc::new(ObjectShape::of(rows.columns(), zone)?);
        let settings = &self.loader.settings;
        let object_bytes = settings.export_object_bytes.min(settings.memory_bytes / (4 * OBJECTS_AT_ONCE as u64));
        let (in_order, mut encoding) = mpsc::channel(OBJECTS_AT_ONCE);
        let divide = async move {
            let mut count = 0;
            let mut next = rows.try_next().await?;
            loop {
                let memory = self.loader.reserve(2 * object_bytes).await?;
                let (mut batches, mut size_bytes) = (Vec::new(), 0);
                while let Some(batch) = next.take_if(|_| size_bytes == 0 || size_bytes < object_bytes) {
                    count += batch.num_rows() as u64;
                    size_bytes += batch.get_array_memory_size() as u64;
                    batches.push(batch);
                    next = rows.try_next().await?;
                }
                let (cores, shape) = (self.loader.context.host.cores.clone(), shape.clone());
                let is_last = next.is_none();
                let encode = move || shape.encode(batches).map(|bytes| EncodedObject { bytes, memory, is_last });
                let encode = async move { cores.background(encode).await };
                if in_order.send(AbortOnDropHandle::new(tokio::spawn(encode))).await.is_err() || is_last {
                    return Ok(count);
                }
            }
        };
        let pass_on = async move {
            while let Some(encoded) = encoding.recv().await
                && objects.send(Some(encoded.await.map_err(Error::internal)??)).await.is_ok()
            {}
            Ok::<_, Error>(())
        };
        Ok(futures::try_join!(divide, pass_on)?.0)
    }
}

/// The columns of the objects.
struct ObjectShape {
    types: Vec<PgType>,
    schema: SchemaRef,
    /// What a load needs to get the types back.
    notes: Option<Vec<KeyValue>>,
    zone: TimeZone,
}

impl ObjectShape {
    fn of(columns: &[ResultColumn], zone: &TimeZone) -> Result<Self> {
        if columns.is_empty() {
            return Err(Error::unsupported("a Parquet file must have at least one column"));
        } else if let Some(name) = columns.iter().map(|column| &column.name).duplicates().next() {
            return Err(Error::invalid(
                SqlState::DUPLICATE_COLUMN,
                format!("column \"{name}\" is given more than once"),
            ));
        }
        let stored = |ty: PgType| match ty.base {
            // Parquet's own interval has only milliseconds, and no sign.
            BaseType::Interval => PgType::TEXT,
            // Its decimal has one scale, which would have to be chosen before any value is known.
            BaseType::Column(ColumnType::AnyNumeric) => PgType { is_array: ty.is_array, ..PgType::TEXT },
            _ => ty,
        };
        let types = columns.iter().map(|column| stored(column.ty)).collect_vec();
        let fields = columns.iter().zip(&types).map(|(column, ty)| Field::new(&column.name, ty.arrow(), true));
        let numeric = columns.iter().filter(|column| column.ty.base == BaseType::Column(ColumnType::AnyNumeric));
        let numeric = numeric.map(|column| &*column.name).collect_vec();
        let note = KeyValue::new(NUMERIC_COLUMNS.into(), serde_json::json!(numeric).to_string());
        let notes = (!numeric.is_empty()).then(|| vec![note]);
        Ok(Self { schema: Arc::new(ArrowSchema::new(fields.collect_vec())), types, notes, zone: zone.clone() })
    }

    fn exported(&self, values: &ArrayRef, ty: &PgType) -> Result<ArrayRef> {
        let values = types::convert::cast(values, &ty.arrow(), &self.zone)?;
        match ty.base {
            BaseType::Column(ColumnType::BPCHAR) => Ok(values),
            // A `CHAR(n)` is held without its padding.
            BaseType::Column(ColumnType::Char { max_chars }) => padded(&values, max_chars as usize),
            _ => silt_files::parquet::with_exported_infinity(&values),
        }
    }

    fn encode(&self, batches: Vec<RecordBatch>) -> Result<Bytes> {
        let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
        let properties = properties.set_key_value_metadata(self.notes.clone());
        let properties = properties.set_max_row_group_row_count(Some(ROW_GROUP_ROWS)).build();
        // The embedded Arrow schema would tell readers to use string views, which older ones do not know.
        let options = parquet::arrow::arrow_writer::ArrowWriterOptions::new().with_properties(properties);
        let writer =
            ArrowWriter::try_new_with_options(Vec::new(), self.schema.clone(), options.with_skip_arrow_metadata(true));
        let mut writer = writer.map_err(Error::unsupported)?;
        for batch in batches {
            let columns = batch.columns().iter().zip(&self.types);
            let columns = columns.map(|(values, ty)| self.exported(values, ty)).try_collect()?;
            let batch = RecordBatch::try_new(self.schema.clone(), columns).map_err(Error::internal)?;
            writer.write(&batch).map_err(Error::unsupported)?;
        }
        Ok(writer.into_inner().map_err(Error::internal)?.into())
    }
}
