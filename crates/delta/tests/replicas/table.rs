//! One table: a plain map of what it should hold, a reader of what it does, and the least job that will do.
//!
//! The job writes real indexes and bitmaps. Apply never reads a file's rows, so those stay in a map here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{Bitmap, Catalog, File, Job, JobOutput};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{
    ColumnId, ColumnType, Epoch, Extent, FileId, KeyHash, Lsn, ObjectName, PartId, Position, Result, Schema, TableId,
    TabletId, Value, key, object::Publisher, row,
};
use silt_delta::{ChunkView, Fetched, Location, PeekedRow, TabletView, Want};
use silt_log::{CommitRequest, Ddl};
use silt_part::index::{Entry, IndexReader, IndexWriter};
use silt_part::{DeleteBitmap, Vector};

use crate::cluster::Cluster;

/// Columns that are null are left out, so adding one changes no row.
pub type Row = BTreeMap<ColumnId, Value>;
pub type Rows = BTreeMap<Bytes, Row>;

const VERSION: ColumnId = ColumnId(3);

#[derive(Clone, Copy)]
pub enum Write {
    Upsert,
    Delete,
    /// Names the version, and the column with this index.
    Merge(usize),
}

pub struct Table {
    pub id: TableId,
    pub rows: Rows,
    pub last_versions: BTreeMap<Bytes, i64>,
    pub files: BTreeMap<FileId, Vec<Row>>,
    next_value: i64,
}

/// The first two columns of the row with this number. Keys have several lengths.
fn key_values(number: u32) -> [Value; 2] {
    [Value::Bytes("k".repeat(number as usize % 3).into()), Value::Int(number.into())]
}

pub fn key(number: u32) -> Bytes {
    encode_key(key_values(number).iter())
}

fn encode_key<'a>(values: impl ExactSizeIterator<Item = &'a Value>) -> Bytes {
    let mut out = Vec::new();
    key::encode(values.map(Value::as_datum), &mut out);
    out.into()
}

fn key_of(row: &Row) -> Bytes {
    encode_key(row.values().take(2))
}

fn encode_row(schema: &Schema, row: &Row) -> Vec<u8> {
    let mut out = Vec::new();
    row::encode(schema.columns.iter().map(|column| row.get(&column.id).unwrap_or(&Value::Null).as_datum()), &mut out);
    out
}

impl Table {
    pub fn create(cluster: &Cluster, name: &str, tablets: u32, versioned: bool) -> Self {
        use ColumnType::{BigInt, Text};
        let mut schema = Schema::new(&[("a", Text), ("b", BigInt), ("v", BigInt), ("x", BigInt), ("y", BigInt)], 2);
        (schema.version_column, schema.columns[2].nullable) = (versioned.then_some(VERSION), false);
        cluster.commit(CommitRequest::of([Ddl::create_table(name, schema, tablets).into()]));
        let id = cluster.catalog().table_named(name).unwrap().id;
        Self { id, rows: Rows::new(), last_versions: BTreeMap::new(), files: BTreeMap::new(), next_value: 0 }
    }

    /// Encodes `(key, version, write)`s, and applies to the map those whose key is not `void`.
    pub fn batch(&mut self, catalog: &Catalog, writes: &[(u32, i64, Write)], void: &[Bytes]) -> Batch {
        let (schema, before) = (&catalog.tables[&self.id].schema, self.rows.clone());
        let mut builder = BatchBuilder::default();
        for &(number, version, write) in writes {
            self.next_value += 1;
            let values = key_values(number).into_iter().chain([Value::Int(version)]);
            let values = values.chain(std::iter::repeat(Value::Int(self.next_value)));
            let mut new: Row = schema.columns.iter().map(|column| column.id).zip(values).collect();
            let (key, row) = (key(number), &encode_row(schema, &new)[..]);
            let hint = before.get(&key).map(|old| encode_row(schema, old));
            let mut named = [1 << 2; 8];
            let action = match write {
                Write::Upsert => Action::Upsert { row },
                Write::Delete => Action::Delete,
                Write::Merge(column) => {
                    named[1..].fill(0);
                    named[column / 8] |= 1 << (column % 8);
                    if let Some(old) = self.rows.get(&key) {
                        new.retain(|&id, _| id == VERSION || id == schema.columns[column].id);
                        new = old.clone().into_iter().chain(new).collect();
                    }
                    Action::Merge { row, named: &named, hint: hint.as_deref() }
                }
            };
            let version = schema.version_column.map(|_| version);
            builder.push(Change { key: &key, version, action });
            if void.contains(&key) || version < self.last_versions.get(&key).copied() {
                continue;
            }
            self.last_versions.extend(version.map(|version| (key.clone(), version)));
            if let Write::Delete = write {
                self.rows.remove(&key)
            } else {
                self.rows.insert(key, new)
            };
        }
        builder.finish(self.id, schema.version)
    }

    /// The live rows of a tablet's chunks and of these files, and where each is.
    pub async fn read(
        &self,
        cluster: &Cluster,
        (catalog, at): (&Catalog, Lsn),
        view: &TabletView,
        files: &[&Arc<File>],
    ) -> Result<BTreeMap<Bytes, (Location, Row)>> {
        let mut parts = Vec::new();
        for chunk in &view.chunks {
            let part = PartId::Chunk(chunk.id);
            parts.push((
                part,
                chunk_rows(cluster, (catalog, at), view.tablet, chunk).await?,
                dead(cluster, (catalog, at), view.tablet, part, None, chunk.dead).await?,
            ));
        }
        for file in files {
            let (part, bitmap) = (PartId::File(file.id), file.bitmap.as_ref());
            let dead = dead(cluster, (catalog, at), view.tablet, part, bitmap, view.dead_in(file)).await?;
            parts.push((part, self.files[&file.id].clone(), dead));
        }
        let mut live = BTreeMap::new();
        for (part, rows, dead) in parts {
            for (row, position) in rows.into_iter().zip(0..).filter(|(_, position)| !dead.contains(position)) {
                assert!(live.insert(key_of(&row), ((part, Position(position)), row)).is_none(), "a key lives twice");
            }
        }
        Ok(live)
    }

    /// The rows of these keys, with every column of the catalog's schema, as a peek finds them.
    pub async fn peek(&self, cluster: &Cluster, (catalog, at): (&Catalog, Lsn), keys: &[Bytes]) -> Result<Rows> {
        let table = &catalog.tables[&self.id];
        let columns = &table.schema.columns;
        let whole = |peeked| match peeked {
            PeekedRow::Values(values) => columns.iter().map(|column| column.id).zip(values).collect::<Row>(),
            PeekedRow::InFile { file, position, .. } => {
                assert!(catalog.tablets_of(table).any(|tablet| tablet.files.contains_key(&file)), "{file} is retired");
                let row = &self.files[&file][position.0 as usize];
                columns
                    .iter()
                    .map(|column| (column.id, row.get(&column.id).unwrap_or(&column.backfill).clone()))
                    .collect()
            }
        };
        let found = cluster.client.peek(catalog, table, keys, at).await?;
        Ok(keys.iter().zip(found).filter_map(|(key, row)| Some((key.clone(), whole(row?)))).collect())
    }

    /// `catalog` is that of the job's start. Publishes bitmaps for all other files, if `publish`.
    pub async fn run_job(
        &mut self,
        cluster: &Cluster,
        catalog: &Catalog,
        job: &Job,
        publish: bool,
    ) -> Result<JobOutput> {
        let (input, snapshot) = (cluster.client.job_input(catalog, job).await?, (catalog, job.begun));
        let (files, others): (Vec<_>, Vec<_>) =
            catalog.tablets[&job.tablet].files.values().partition(|file| job.files.contains(&file.id));
        let live = self.read(cluster, snapshot, &input.view, &files).await?;

        let mut markers = BTreeMap::<Bytes, i64>::new();
        let mut mark = |key: &[u8], version: i64| {
            let highest = markers.entry(Bytes::copy_from_slice(key)).or_insert(version);
            *highest = version.max(*highest);
        };
        input.markers.iter().for_each(|marker| mark(&marker.key, marker.version));
        for file in &files {
            IndexReader::from_bytes(cluster.store.get(&file.index.object).await?)?.for_each(|key, entry| {
                if let Entry::Marker { version, .. } = entry {
                    mark(key, version);
                }
            })?;
        }

        let run = cluster.world.random.next_u64();
        let name = |serial, extension| ObjectName::new(Epoch(1), Publisher::Job(job.id), run, serial, extension);
        let mut output = JobOutput { files: Vec::new(), bitmaps: Vec::new() };
        for (&hashes, serial) in job.split_ranges.iter().zip(0..) {
            let keys =
                BTreeSet::from_iter(live.keys().chain(markers.keys()).filter(|key| hashes.contains(KeyHash::of(key))));
            // In falling order, so that a row's position is not its place in the index.
            let rows = Vec::from_iter(keys.iter().rev().filter_map(|key| Some(live.get(*key)?.1.clone())));
            let (mut writer, mut positions) = (IndexWriter::default(), (0..rows.len() as u32).rev().map(Position));
            for key in keys {
                let entry = match live.get(key).map(|(_, row)| &row[&VERSION]) {
                    Some(&Value::Int(version)) => Entry::Row { position: positions.next().unwrap(), version },
                    _ => Entry::Marker { version: markers[key], deleted_at: job.begun_at },
                };
                writer.push(key, entry)?;
            }
            let (bytes, index) = writer.finish(name(serial, "index"));
            cluster.store.put(&index.object, bytes).await?;
            let (id, footer) =
                (FileId { job: job.id, serial }, Some(Extent { object: name(serial, "parquet"), bytes: 0..0 }));
            let (count, columns) = (rows.len() as u32, Vec::new().into());
            let file = File {
                id,
                hashes,
                rows: count,
                footer,
                footer_checksum: 0,
                block_bytes: Default::default(),
                index,
                columns,
                bitmap: None,
                sorted_by: Vec::new(),
            };
            output.files.push(Arc::new(file));
            self.files.insert(id, rows);
        }

        let behind = others.into_iter().filter(|file| publish && input.view.dead_in(file) > file.published_dead());
        for (file, serial) in behind.zip(0..) {
            let (part, count, mut bytes) = (PartId::File(file.id), input.view.dead_in(file), Vec::new());
            let dead = dead(cluster, snapshot, job.tablet, part, file.bitmap.as_ref(), count).await?;
            DeleteBitmap { part, as_of: job.begun, dead: dead.into_iter().collect() }.encode(&mut bytes);
            let extent = Extent { object: name(serial, "bitmaps"), bytes: 0..bytes.len() as u64 };
            cluster.store.put(&extent.object, bytes.into()).await?;
            output.bitmaps.push((file.id, Bitmap { extent, as_of: job.begun, dead: count }));
        }
        Ok(output)
    }
}

async fn fetch(cluster: &Cluster, (catalog, at): (&Catalog, Lsn), tablet: TabletId, want: Want) -> Result<Fetched> {
    Ok(cluster.client.fetch(catalog, at, vec![(tablet, want)]).await?.remove(0))
}

/// The first `count` tombstones of a part.
async fn dead(
    cluster: &Cluster,
    snapshot: (&Catalog, Lsn),
    tablet: TabletId,
    part: PartId,
    bitmap: Option<&Bitmap>,
    count: u32,
) -> Result<BTreeSet<u32>> {
    let mut dead = BTreeSet::new();
    if let Some(bitmap) = bitmap {
        dead.extend(DeleteBitmap::decode(&cluster.store.get_extent(&bitmap.extent).await?, part, bitmap)?.dead);
    }
    match fetch(cluster, snapshot, tablet, Want::Tombstones { part, dead: dead.len() as u32..count }).await? {
        Fetched::Tombstones(positions) => dead.extend(positions.iter().map(|position| position.0)),
        other => panic!("the tombstones after the published ones were {other:?}"),
    }
    assert_eq!(dead.len(), count as usize);
    Ok(dead)
}

pub async fn chunk_rows(
    cluster: &Cluster,
    (catalog, at): (&Catalog, Lsn),
    tablet: TabletId,
    chunk: &ChunkView,
) -> Result<Vec<Row>> {
    let columns = Vec::from_iter(chunk.columns.iter().map(|&(id, _)| id));
    let want = Want::Rows { chunk: chunk.id, columns: columns.clone(), rows: 0..chunk.rows };
    let Fetched::Rows(encoded) = fetch(cluster, (catalog, at), tablet, want).await? else { panic!() };
    let vectors = Vec::from_iter(encoded.iter().map(|bytes| Vector::decode(bytes).unwrap()));
    let values = |row| columns.iter().zip(&vectors).map(move |(&id, vector)| (id, vector.get(row).to_value()));
    let rows = (0..chunk.rows as usize).map(|row| values(row).filter(|(_, it)| *it != Value::Null).collect());
    Ok(rows.collect())
}
