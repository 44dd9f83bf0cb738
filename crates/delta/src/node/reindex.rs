//! Makes a key index again from its Parquet file.
//!
//! A rebuild replays the log over files that jobs have since replaced, and so needs their indexes although no query does. The
//! file has every key, position and version, but not the markers of deleted keys. So an index that has any cannot be made again.
//! The new one also lacks the directories of the file's pages, which readers can do without.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use silt_core::catalog::{File, KeyIndex};
use silt_core::{Datum, Error, Extent, Position, Result, Schema, key};
use silt_host::Cores;
use silt_part::index::{Entry, IndexWriter};
use silt_part::{BLOCK_ROWS, FileLayout, Vector};
use silt_store::Store;

/// The encoded key, the position and the version of a row.
type IndexedRow = (Box<[u8]>, Position, i64);

/// Returns the index and its description. `schema` is any of the file's table. It fails as corrupt if the file does not suffice.
pub async fn reindex(store: &Store, cores: &Cores, file: &File, schema: &Schema) -> Result<(Bytes, KeyIndex)> {
    let footer = file.footer.as_ref().filter(|_| file.index.markers == 0).ok_or_else(insufficient)?;
    let (bytes, checksum) = (store.get_extent(footer).await?, file.footer_checksum);
    // A panic in the Parquet library would end a delta node, except on a background thread.
    let layout = Arc::new(cores.background(move || FileLayout::parse(bytes, checksum)).await?);
    let columns: Arc<[_]> = schema.key.iter().chain(&schema.version_column).copied().collect();

    let mut rows = Vec::with_capacity(file.rows as usize);
    for block in 0..layout.blocks() {
        let extent = |&id| Some(Extent { object: footer.object.clone(), bytes: layout.byte_range(block, id)? });
        let extents: Vec<_> = columns.iter().map(extent).collect::<Option<_>>().ok_or_else(insufficient)?;
        let bytes = store.get_extents(&extents).await?;
        let (layout, columns, key_columns) = (layout.clone(), columns.clone(), schema.key.len());
        let decode = move || -> Result<Vec<_>> {
            let vectors = columns.iter().zip(bytes).map(|(&id, bytes)| layout.decode(block, id, bytes));
            let vectors: Vec<_> = vectors.try_collect()?;
            let (key, version) = vectors.split_at(key_columns);
            (0..layout.block_rows(block)).map(|row| indexed_row(key, version.first(), block, row)).collect()
        };
        rows.extend(cores.background(decode).await?);
    }

    let original = file.index.clone();
    let write = move || {
        rows.sort_unstable();
        let mut writer = IndexWriter::default();
        for (key, position, version) in rows {
            writer.push(&key, Entry::Row { position, version }).map_err(|_| insufficient())?;
        }
        let (bytes, index) = writer.finish(original.object);
        let is_alike = index.first_key == original.first_key && index.last_key == original.last_key;
        is_alike.then_some((bytes, index)).ok_or_else(insufficient)
    };
    cores.background(write).await
}

fn indexed_row(key: &[Vector], version: Option<&Vector>, block: u32, row: u32) -> Result<IndexedRow> {
    let mut encoded = Vec::new();
    key::encode(key.iter().map(|vector| vector.get(row as usize)), &mut encoded);
    let version = match version.map(|vector| vector.get(row as usize)) {
        None => 0,
        Some(Datum::Int(version)) => version,
        Some(_) => return Err(insufficient()),
    };
    Ok((encoded.into(), Position(block * BLOCK_ROWS + row), version))
}

fn insufficient() -> Error {
    Error::corrupt("the key index cannot be made again from its file")
}
