//! The catalogs of kept checkpoints that a node has in memory, within a bound.
//!
//! Each is as large as the present catalog when it has just been decoded, so only one is decoded at a time. Most of its schemas and
//! files are usually the present one's too. It shares those, and counts only for the rest.
//!
//! A catalog that no snapshot is reading gives way to a new one. If those that are being read leave no room, the new one is refused.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Checkpoint, File, Table, Tablet};
use silt_core::envelope::encoded_bytes;
use silt_core::{Error, Result, Schema};
use silt_delta::checkpoint::Manifest;
use silt_host::Cores;
use silt_log::Snapshot;
use silt_store::Store;

/// Roughly what a relation or a tablet takes beside its schema or its files: its names, privileges and places in maps.
const ENTRY_BYTES: u64 = 768;
const SHARED_FILE_BYTES: u64 = 64;
/// Roughly how many times larger things are in memory than in a manifest.
const SCHEMA_EXPANSION: u64 = 8;
const FILE_EXPANSION: u64 = 3;

pub struct PastCatalogs {
    limit_bytes: u64,
    /// The one that was asked for last is at the back.
    kept: Mutex<VecDeque<Arc<PastCatalog>>>,
    decoding: tokio::sync::Mutex<()>,
}

pub struct PastCatalog {
    pub catalog: Catalog,
    pub data_version: u16,
    checkpoint: Checkpoint,
    snapshots: Mutex<Vec<Weak<Catalog>>>,
}

impl PastCatalog {
    /// A snapshot at the checkpoint, with a catalog that was made from this one. This one counts as being read while that lives.
    pub fn snapshot(&self, catalog: Catalog) -> Snapshot {
        let (catalog, mut snapshots) = (Arc::new(catalog), self.snapshots.lock());
        snapshots.retain(|catalog| catalog.strong_count() > 0);
        snapshots.push(Arc::downgrade(&catalog));
        Snapshot::of_checkpoint(self.checkpoint.lsn, catalog)
    }

    fn is_being_read(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1 || self.snapshots.lock().iter().any(|catalog| catalog.strong_count() > 0)
    }
}

impl PastCatalogs {
    /// One catalog may always be read, however large it is.
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, kept: Mutex::default(), decoding: tokio::sync::Mutex::default() }
    }

    pub async fn read(
        &self,
        store: &Store,
        cores: &Cores,
        checkpoint: &Checkpoint,
        now: Arc<Catalog>,
    ) -> Result<Arc<PastCatalog>> {
        if let Some(found) = self.find(checkpoint) {
            return Ok(found);
        }
        let _turn = self.decoding.lock().await;
        if let Some(found) = self.find(checkpoint) {
            return Ok(found);
        }
        let read = Manifest::read_as_history(store, cores, checkpoint).await;
        let (data_version, decoded) = read.map(|manifest| (manifest.version, manifest.state.catalog))?;
        // The others are weighed again, since the present may have let go of what they shared with it.
        let others = Vec::from_iter(self.kept.lock().iter().map(|it| (it.checkpoint.lsn, it.catalog.clone())));
        let weigh = move || {
            let mut decoded = Arc::unwrap_or_clone(decoded);
            decoded.join_sequences();
            let catalog = sharing(decoded, &now);
            let sizes = BTreeMap::from_iter(others.iter().map(|(lsn, other)| (*lsn, unshared_bytes(other, &now))));
            (unshared_bytes(&catalog, &now), catalog, sizes)
        };
        let (size_bytes, catalog, sizes) = cores.foreground(weigh).await;

        let mut kept = self.kept.lock();
        let mut total_bytes = size_bytes + sizes.values().sum::<u64>();
        kept.retain(|other| {
            let stays = total_bytes <= self.limit_bytes || other.is_being_read();
            if !stays {
                total_bytes -= sizes[&other.checkpoint.lsn];
            }
            stays
        });
        if total_bytes > self.limit_bytes && !kept.is_empty() {
            return Err(Error::over_budget("queries of other snapshots fill this node's memory for reading the past"));
        }
        let read = Arc::new(PastCatalog {
            catalog,
            data_version,
            checkpoint: checkpoint.clone(),
            snapshots: Mutex::default(),
        });
        kept.push_back(read.clone());
        Ok(read)
    }

    fn find(&self, checkpoint: &Checkpoint) -> Option<Arc<PastCatalog>> {
        let mut kept = self.kept.lock();
        let place = kept.iter().position(|it| it.checkpoint.manifest == checkpoint.manifest)?;
        let found = kept.remove(place)?;
        kept.push_back(found.clone());
        Some(found)
    }
}

fn schema_in<'a>(now: &'a Catalog, table: &Table) -> Option<&'a Arc<Schema>> {
    Some(&now.tables.get(&table.id)?.schema)
}

fn file_in<'a>(now: &'a Catalog, tablet: &Tablet, file: &File) -> Option<&'a Arc<File>> {
    now.tablets.get(&tablet.id)?.files.get(&file.id)
}

/// An equal catalog, which has no copy of its own of a schema or a file that is the same `now`.
fn sharing(then: Catalog, now: &Catalog) -> Catalog {
    fn shared<T: PartialEq>(own: &Arc<T>, present: Option<&Arc<T>>) -> Arc<T> {
        present.filter(|present| *present == own).unwrap_or(own).clone()
    }
    let tables = then.tables.values().map(|table| {
        let schema = shared(&table.schema, schema_in(now, table));
        (table.id, Arc::new(Table { schema, ..Table::clone(table) }))
    });
    let tablets = then.tablets.values().map(|tablet| {
        let files = tablet.files.values().map(|file| (file.id, shared(file, file_in(now, tablet, file))));
        (tablet.id, Arc::new(Tablet { files: files.collect(), ..Tablet::clone(tablet) }))
    });
    Catalog { tables: tables.collect(), tablets: tablets.collect(), ..then }
}

/// An estimate of the memory that `then` keeps beyond what `now` does.
fn unshared_bytes(then: &Catalog, now: &Catalog) -> u64 {
    fn own_bytes<T: serde::Serialize>(own: &Arc<T>, present: Option<&Arc<T>>) -> u64 {
        if present.is_some_and(|present| Arc::ptr_eq(own, present)) { 0 } else { encoded_bytes(own) }
    }
    let schemas = then.tables.values().map(|table| own_bytes(&table.schema, schema_in(now, table)));
    let files = then.tablets.values().flat_map(|tablet| {
        tablet
            .files
            .values()
            .map(|file| SHARED_FILE_BYTES + FILE_EXPANSION * own_bytes(file, file_in(now, tablet, file)))
    });
    let rest = Catalog { tables: <_>::default(), tablets: <_>::default(), ..then.clone() };
    ENTRY_BYTES * (then.names.len() + then.tablets.len()) as u64
        + SCHEMA_EXPANSION * schemas.sum::<u64>()
        + files.sum::<u64>()
        + FILE_EXPANSION * encoded_bytes(&rest)
        + size_of::<PastCatalog>() as u64
}
