//! Look-ups by primary key. The delta's key index gives each row's part and position, and only those blocks are read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::{Column, Error, PartId, Result, TableId, Value};
use silt_host::stall::waiting_for;
use silt_part::BLOCK_ROWS;

use super::{BlockId, Part, ReadContext, ReadCounters, ReadSnapshot, TableReader};

/// How many blocks are read concurrently. A block with all its columns can be tens of megabytes.
const BLOCKS_AT_ONCE: usize = 16;
/// Up to this many rows of a chunk are fetched one by one, so that a node that only writes does not cache the delta.
const FEW_ROWS: usize = 64;

/// The keys that were found in one part.
pub struct LocatedKeys {
    pub part: Arc<Part>,
    /// For each key, the position of its row and its index among the keys asked for. They are sorted by position.
    pub rows: Vec<(u32, usize)>,
}

impl TableReader {
    /// Returns the live row of each encoded key, if it has one, in the snapshot's schema.
    pub async fn rows_by_key(
        &self,
        snapshot: &ReadSnapshot,
        table: TableId,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Vec<Value>>>> {
        let table = snapshot.table(table)?;
        let context = self.read_context(snapshot.lsn(), ReadCounters::default());
        let found = self.locate(snapshot, table, keys).await?;
        let mut reads = Vec::new();
        for LocatedKeys { part, rows } in &found {
            for rows in rows.chunk_by(|a, b| a.0 / BLOCK_ROWS == b.0 / BLOCK_ROWS) {
                reads.push(context.rows_of_block(part, rows, &table.schema.columns));
            }
        }
        let mut reads = stream::iter(reads).buffer_unordered(BLOCKS_AT_ONCE);
        let mut rows = vec![None; keys.len()];
        while let Some(read) = reads.try_next().await? {
            for (key, row) in read {
                rows[key] = Some(row);
            }
        }
        Ok(rows)
    }

    /// For a table with a `version_column`: the version of each key that is deleted, at the snapshot or a little later.
    pub async fn deleted_versions(
        &self,
        snapshot: &ReadSnapshot,
        table: TableId,
        keys: &[Bytes],
    ) -> Result<Vec<Option<i64>>> {
        self.0.delta.deleted_versions(snapshot.catalog(), table, keys, snapshot.lsn()).await
    }

    /// Finds the part and position of each key's live row. Keys that have no live row are left out.
    pub async fn locate(&self, snapshot: &ReadSnapshot, table: &Table, keys: &[Bytes]) -> Result<Vec<LocatedKeys>> {
        let catalog = snapshot.catalog_for_delta();
        let located = self.0.delta.locate(&catalog, table.id, keys, snapshot.lsn());
        let located = waiting_for(|| format!("the key index of table {}", table.name), located);
        let (locations, view) = try_join(located, self.describe(snapshot, table, &[])).await?;
        let mut by_part = BTreeMap::<PartId, Vec<_>>::new();
        for (key, (part, position)) in locations.into_iter().enumerate().filter_map(|(key, found)| Some((key, found?)))
        {
            by_part.entry(part).or_default().push((position.0, key));
        }
        let mut found = Vec::new();
        for part in view.parts() {
            if let Some(rows) = by_part.get(&part.id())
                && let Some(part) = part.to_part().filter(|part| rows.iter().all(|row| row.0 < part.rows))
            {
                found.push(LocatedKeys { part: Arc::new(part), rows: rows.iter().copied().sorted().collect() });
            }
        }
        if found.len() < by_part.len() {
            self.forget(table.id);
            return Err(Error::retry(format!("a key of {} was found outside the parts of {snapshot:?}", table.name)));
        }
        self.0.cached_parts.touch(snapshot.lsn(), found.iter().map(|found| &*found.part));
        Ok(found)
    }
}

impl ReadContext {
    async fn rows_of_block(
        &self,
        part: &Arc<Part>,
        rows: &[(u32, usize)],
        columns: &[Column],
    ) -> Result<Vec<(usize, Vec<Value>)>> {
        let block = rows[0].0 / BLOCK_ROWS;
        let id = BlockId { part: part.clone(), block, rows: part.block_rows(block), footer: self.footer(part).await? };
        let is_cached =
            |column: &Column| self.reader.0.prefixes.peek(&self.vector_key(&(id.clone(), column.id))).is_some();
        if id.footer.is_none() && rows.len() <= FEW_ROWS && !columns.iter().all(is_cached) {
            return self.rows_of_chunk(&id, rows, columns).await;
        }
        let vectors = self.vectors(&[id], columns).await?.remove(0);
        let row = |position: u32| {
            vectors.iter().map(|vector| vector.get((position % BLOCK_ROWS) as usize).to_value()).collect()
        };
        Ok(rows.iter().map(|&(position, key)| (key, row(position))).collect())
    }

    async fn rows_of_chunk(
        &self,
        id: &BlockId,
        rows: &[(u32, usize)],
        columns: &[Column],
    ) -> Result<Vec<(usize, Vec<Value>)>> {
        let written = columns.iter().filter(|column| id.written_as(column.id).is_some()).collect_vec();
        let ids = rows.iter().cartesian_product(&written);
        let ranges = ids.map(|(&(position, _), column)| (id.part.clone(), column.id, position..position + 1)).collect();
        let mut fetched = self.fetch_rows(ranges).await?.into_iter();
        let mut value = |column: &Column| match id.written_as(column.id) {
            Some(ty) => ty.widen(fetched.next().expect("it was asked for").get(0), column.ty).to_value(),
            None => column.backfill.clone(),
        };
        Ok(rows.iter().map(|&(_, key)| (key, columns.iter().map(&mut value).collect())).collect())
    }
}
