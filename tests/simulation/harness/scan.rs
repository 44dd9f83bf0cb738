//! Reading a table as a query node would, but plainly and with no cache. It shares no code with the runner.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::catalog::{Catalog, File};
use silt_core::{Column, ColumnId, ColumnType, Error, KeyHash, Lsn, PartId, Position, Result, Schema, TableId};
use silt_delta::{Fetched, Location, TabletView, Want};
use silt_fold::Context;
use silt_part::{DeleteBitmap, FileLayout, Vector};

use super::{Row, encode_key, key_of};

/// The live rows, given the catalog at `at`. It panics if they contradict each other, or the key indexes.
pub async fn read_table(client: &Context, catalog: &Catalog, table: TableId, at: Lsn) -> Result<Vec<(Location, Row)>> {
    let (mut found, schema) = (Vec::new(), &*catalog.tables[&table].schema);
    for view in &client.delta.describe(catalog, table, at, &[]).await? {
        let rows = Scan { client, catalog, at, schema, view }.rows().await?;
        let hashes = catalog.tablets[&view.tablet].hashes;
        assert!(
            rows.iter().all(|(_, row)| hashes.contains(KeyHash::of(&encode_key(key_of(row))))),
            "a row has strayed"
        );
        found.extend(rows);
    }
    let mut live: BTreeMap<_, _> = found.iter().map(|(location, row)| (key_of(row), Some(*location))).collect();
    assert_eq!(live.len(), found.len(), "a key has two live rows at LSN {at}");

    // Their neighbours are likely to have been deleted.
    found.iter().for_each(|(_, row)| _ = live.entry(key_of(row) ^ 1).or_default());
    let keys = Vec::from_iter(live.keys().map(|&key| encode_key(key)));
    let located = client.delta.locate(catalog, table, &keys, at).await?;
    assert!(located.into_iter().eq(live.into_values()), "an index is wrong at LSN {at}");
    Ok(found)
}

struct Scan<'a> {
    client: &'a Context,
    catalog: &'a Catalog,
    at: Lsn,
    schema: &'a Schema,
    view: &'a TabletView,
}

impl Scan<'_> {
    /// The live rows, part by part, in the order in which they are stored.
    async fn rows(&self) -> Result<Vec<(Location, Row)>> {
        let mut parts = Vec::new();
        for file in self.catalog.tablets[&self.view.tablet].files.values() {
            let part = PartId::File(file.id);
            let mut dead = self.tombstones(part, file.published_dead()..self.view.dead_in(file)).await?;
            if let Some(bitmap) = &file.bitmap {
                dead.extend(
                    DeleteBitmap::decode(&self.client.store.get_extent(&bitmap.extent).await?, part, bitmap)?.dead,
                );
            }
            assert_eq!(dead.len(), self.view.dead_in(file) as usize, "a row of {part} died twice");
            parts.push((part, self.file_rows(file).await?, dead));
        }
        for chunk in &self.view.chunks {
            let columns = chunk.columns.iter().map(|&(id, _)| id).collect();
            let Fetched::Rows(encoded) =
                self.fetch(Want::Rows { chunk: chunk.id, columns, rows: 0..chunk.rows }).await?
            else {
                return Err(Error::retry("the rows are gone"));
            };
            let vectors = encoded.iter().map(|bytes| Vector::decode(bytes)).collect::<Result<Vec<_>>>()?;
            let part = PartId::Chunk(chunk.id);
            parts.push((part, self.block_rows(&chunk.columns, &vectors), self.tombstones(part, 0..chunk.dead).await?));
        }
        let live = parts.into_iter().flat_map(|(part, rows, dead)| {
            (0..).zip(rows).filter(move |(at, _)| !dead.contains(at)).map(move |(at, row)| ((part, Position(at)), row))
        });
        Ok(live.collect())
    }

    async fn fetch(&self, want: Want) -> Result<Fetched> {
        Ok(self.client.delta.fetch(self.catalog, self.at, vec![(self.view.tablet, want)]).await?.remove(0))
    }

    async fn tombstones(&self, part: PartId, dead: std::ops::Range<u32>) -> Result<BTreeSet<u32>> {
        if dead.is_empty() {
            return Ok(BTreeSet::new());
        }
        match self.fetch(Want::Tombstones { part, dead }).await? {
            Fetched::Tombstones(positions) => Ok(positions.iter().map(|position| position.0).collect()),
            _ => Err(Error::retry("the tombstones are gone")),
        }
    }

    async fn file_rows(&self, file: &File) -> Result<Vec<Row>> {
        let Some(footer) = &file.footer else { return Ok(Vec::new()) };
        let bytes = self.client.store.get(&footer.object).await?;
        let layout = FileLayout::parse(bytes.slice(footer.bytes.start as usize..), file.footer_checksum)?;
        let columns: Vec<_> = file.columns.to_vec().iter().map(|stats| (stats.id, stats.ty)).collect();
        let mut rows = Vec::new();
        for block in 0..layout.blocks() {
            let vector = |&(id, _): &(ColumnId, ColumnType)| {
                let range = layout.byte_range(block, id).unwrap();
                layout.decode(block, id, bytes.slice(range.start as usize..range.end as usize))
            };
            rows.extend(self.block_rows(&columns, &columns.iter().map(vector).collect::<Result<Vec<_>>>()?));
        }
        assert_eq!(rows.len(), file.rows as usize);
        Ok(rows)
    }

    fn block_rows(&self, columns: &[(ColumnId, ColumnType)], vectors: &[Vector]) -> Vec<Row> {
        let value = |row: usize, column: &Column| match columns.iter().position(|&(id, _)| id == column.id) {
            Some(index) => column.widen(columns[index].1, vectors[index].get(row)).to_value(),
            None => column.backfill.clone(),
        };
        let row = |row| self.schema.columns.iter().map(|column| (column.id, value(row, column))).collect();
        (0..vectors[0].len()).map(row).collect()
    }
}
