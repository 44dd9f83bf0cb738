//! Look-ups that do not wait for a table's tablets to apply the log, which takes seconds after a large commit.
//!
//! A look-up that has had no answer for a moment also *peeks*: it asks the delta what its keys' rows are going to be. Whichever way
//! answers first is used. A row that is in a file is then read as usual. Any other has no position yet, or could not be fetched
//! without that same wait, so it comes with the answer, and is carried in a part that is made up for it.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use silt_core::catalog::Table;
use silt_core::{ChunkId, Error, KeyHash, PartId, Result, TabletId, Value};
use silt_delta::PeekedRow;
use silt_part::BLOCK_ROWS;

use super::parts::PartOrigin;
use super::{LocatedKeys, Part, ReadCounters, ReadSnapshot, TableReader};

/// A look-up of more keys waits. Each key costs the delta a search of every piece of the commit.
const MAX_PEEKED_KEYS: usize = 256;

impl TableReader {
    /// The outcome of `usual`, unless that is late and `peek` succeeds before it.
    pub(super) async fn or_peek<'a, T>(
        &self,
        keys: &[Bytes],
        usual: impl Future<Output = Result<T>>,
        peek: impl FnOnce() -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let peeked = async {
            if keys.len() <= MAX_PEEKED_KEYS {
                tokio::time::sleep(self.0.delta.peek_after()).await;
                match peek().await {
                    Ok(found) => return found,
                    Err(error) => tracing::debug!(%error, "a look-up waits for the log to be applied"),
                }
            }
            pending().await
        };
        tokio::select! {
            biased;
            outcome = usual => outcome,
            found = peeked => Ok(found),
        }
    }

    pub(super) async fn peek(
        &self,
        snapshot: &ReadSnapshot,
        table: &Table,
        keys: &[Bytes],
    ) -> Result<Vec<Option<PeekedRow>>> {
        self.0.delta.peek(&snapshot.catalog_for_delta(), table, keys, snapshot.lsn()).await
    }

    /// As [`Self::locate`].
    pub(super) async fn locate_by_peeking(
        &self,
        snapshot: &ReadSnapshot,
        table: &Table,
        keys: &[Bytes],
    ) -> Result<Vec<LocatedKeys>> {
        let context = self.read_context(snapshot.lsn(), ReadCounters::default());
        let (mut in_files, mut carried) = (BTreeMap::<_, (Arc<Part>, Vec<_>)>::new(), Vec::new());
        for (key, row) in self.peek(snapshot, table, keys).await?.into_iter().enumerate() {
            match row {
                None => {}
                Some(PeekedRow::Values(values)) if values.len() == table.schema.columns.len() => {
                    carried.push((values, key));
                }
                Some(PeekedRow::Values(_)) => return Err(Error::retry("a row is not of its table's schema")),
                Some(PeekedRow::InFile { file, position, page_directory }) => {
                    let tablet = table.tablet_of(KeyHash::of(&keys[key]));
                    let listed = snapshot.catalog().tablets.get(&tablet).and_then(|tablet| tablet.files.get(&file));
                    // Rows that are named by their positions need no tombstones.
                    let part = listed.and_then(|file| Part::of_file(tablet, file, file.published_dead()));
                    let part = part.filter(|part| position.0 < part.rows);
                    let part = part.ok_or_else(|| Error::retry(format!("{snapshot:?} has no such row in {file}")))?;
                    context.keep_page_directory(&part, position.0 / BLOCK_ROWS, page_directory)?;
                    in_files.entry(file).or_insert_with(|| (Arc::new(part), Vec::new())).1.push((position.0, key));
                }
            }
        }
        let mut found = Vec::from_iter(in_files.into_values().map(|(part, rows)| LocatedKeys { part, rows }));
        found.iter_mut().for_each(|found| found.rows.sort_unstable());
        self.0.cached_parts.touch(snapshot.lsn(), found.iter().map(|found| &*found.part));
        if let Some(&(_, key)) = carried.first() {
            let (values, numbers): (Vec<_>, Vec<_>) = carried.into_iter().unzip();
            let part = Part::carrying(table.tablet_of(KeyHash::of(&keys[key])), table, values);
            found.push(LocatedKeys { part: Arc::new(part), rows: (0..).zip(numbers).collect() });
        }
        Ok(found)
    }
}

impl Part {
    /// No chunk has its id, so a cache cannot have it, and the delta would refuse it.
    fn carrying(tablet: TabletId, table: &Table, rows: Vec<Vec<Value>>) -> Self {
        let id = PartId::Chunk(ChunkId { tablet, serial: u64::MAX });
        let columns = table.schema.columns.iter().map(|column| (column.id, column.ty)).collect();
        let count = rows.len() as u32;
        let origin = PartOrigin::Chunk { columns, widest_bytes: 0, peeked: rows };
        Self { id, tablet, rows: count, dead: 0, origin }
    }
}
