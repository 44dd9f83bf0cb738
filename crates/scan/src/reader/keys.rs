//! Look-ups by primary key. The delta's key index gives each row's part and position, and only those rows are read.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Error, PartId, Result, TableId, Value};
use silt_host::stall::waiting_for;
use silt_host::{ByteBudget, Reservation};
use silt_part::BLOCK_ROWS;

use super::outages::tablets_of;
use super::{BlockRows, Part, ReadContext, ReadCounters, ReadSnapshot, TableReader};

/// How many blocks are read concurrently. A block with all its columns can be tens of megabytes.
pub(crate) const BLOCKS_AT_ONCE: usize = 16;

/// The keys that were found in one part.
pub struct LocatedKeys {
    pub part: Arc<Part>,
    /// For each key, the position of its row and its index among the keys asked for. They are sorted by position.
    pub rows: Vec<(u32, usize)>,
}

impl TableReader {
    /// Returns the live row of each encoded key, if it has one, in the snapshot's schema. It fails with `54000` if the
    /// rows' strings come to more than `max_bytes`.
    pub async fn rows_by_key(
        &self,
        snapshot: &ReadSnapshot,
        table: TableId,
        keys: &[Bytes],
        max_bytes: u64,
    ) -> Result<Vec<Option<Vec<Value>>>> {
        let memory = ByteBudget::new(max_bytes).reserve(0);
        let table = snapshot.table(table)?;
        let context = self.read_context(snapshot.lsn(), ReadCounters::default());
        let found = self.locate(snapshot, table, keys).await?;
        let mut reads = Vec::new();
        for LocatedKeys { part, rows } in &found {
            for rows in rows.chunk_by(|a, b| a.0 / BLOCK_ROWS == b.0 / BLOCK_ROWS) {
                reads.push(context.rows_of_block(table, part, rows, &memory));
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

    /// Whether each key has a row. It reads no row, and so never waits for the store.
    pub async fn has_keys(&self, snapshot: &ReadSnapshot, table: TableId, keys: &[Bytes]) -> Result<Vec<bool>> {
        let (table, catalog) = (snapshot.table(table)?, snapshot.catalog_for_delta());
        fn are_some<T>(found: Vec<Option<T>>) -> Vec<bool> {
            found.iter().map(Option::is_some).collect()
        }
        let locate = || self.0.delta.locate(&catalog, table.id, keys, snapshot.lsn());
        let located = self.despite_outage(snapshot.lsn(), tablets_of(table), locate).map_ok(are_some);
        let found = Box::pin(self.or_peek(keys, located, || self.peek(snapshot, table, keys).map_ok(are_some).boxed()));
        waiting_for(|| format!("the key index of table {}", table.name), found).await
    }

    /// For a table with a `version_column`: the version at which each key was deleted. None may have a row in the snapshot.
    pub async fn deleted_versions(
        &self,
        snapshot: &ReadSnapshot,
        table: TableId,
        keys: &[Bytes],
    ) -> Result<Vec<Option<i64>>> {
        let (table, catalog) = (snapshot.table(table)?, snapshot.catalog_for_delta());
        let ask = || self.0.delta.deleted_versions(&catalog, table.id, keys, snapshot.lsn());
        self.despite_outage(snapshot.lsn(), tablets_of(table), ask).await
    }

    /// Finds the part and position of each key's live row. Keys that have no live row are left out.
    pub async fn locate(&self, snapshot: &ReadSnapshot, table: &Table, keys: &[Bytes]) -> Result<Vec<LocatedKeys>> {
        let applied = pin!(self.locate_once_applied(snapshot, table, keys));
        self.or_peek(keys, applied, || self.locate_by_peeking(snapshot, table, keys).boxed()).await
    }

    async fn locate_once_applied(
        &self,
        snapshot: &ReadSnapshot,
        table: &Table,
        keys: &[Bytes],
    ) -> Result<Vec<LocatedKeys>> {
        let catalog = snapshot.catalog_for_delta();
        let locate = || async {
            match keys {
                [key] => {
                    Ok(vec![self.0.key_batches.locate(&self.0.delta, &catalog, table, key, snapshot.lsn()).await?])
                }
                _ => Box::pin(self.0.delta.locate(&catalog, table.id, keys, snapshot.lsn())).await,
            }
        };
        let located = self.despite_outage(snapshot.lsn(), tablets_of(table), locate);
        let located = waiting_for(|| format!("the key index of table {}", table.name), located);
        let (locations, view) = try_join(located, self.describe(snapshot, table, &[])).await?;
        let mut by_part = BTreeMap::<PartId, Vec<_>>::new();
        for (key, (part, position)) in locations.into_iter().enumerate().filter_map(|(key, found)| Some((key, found?)))
        {
            by_part.entry(part).or_default().push((position.0, key));
        }
        let mut found = Vec::new();
        let files =
            Vec::from_iter(by_part.keys().filter_map(|id| if let PartId::File(id) = id { Some(*id) } else { None }));
        for part in view.parts_among(&files) {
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
    /// Reads rows that are all in one block, and returns each with the index of its key.
    async fn rows_of_block(
        &self,
        table: &Table,
        part: &Arc<Part>,
        found: &[(u32, usize)],
        memory: &Reservation,
    ) -> Result<Vec<(usize, Vec<Value>)>> {
        let rows = found.iter().map(|(position, _)| position % BLOCK_ROWS).collect();
        let wanted = BlockRows { table: table.id, part: part.clone(), block: found[0].0 / BLOCK_ROWS, rows };
        let vectors = self.pick_rows(&wanted, &table.schema.columns).await?;
        // A dictionary or a default may give one long string to every row.
        let data = vectors.iter().flat_map(|vector| (0..found.len()).map(|row| vector.get(row)));
        if !memory.try_grow(data.map(|datum| datum.length_bytes() as u64).sum()) {
            let message = format!("the rows of {} are too wide to read so many at once", table.name);
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        }
        let values = |row| vectors.iter().map(|vector| vector.get(row).to_value()).collect();
        Ok(found.iter().enumerate().map(|(row, &(_, key))| (key, values(row))).collect())
    }
}
