//! Deciding the steps of a load.
//!
//! ```text
//!  the table is empty     Begin      Announce …     Place          commit
//! ─────────┬────────────────┬────────────┬────────────┬───────────────┬──────▶ LSN
//!          └─────────── no write, split or schema change of the table ┘
//! ```
//!
//! The state machine cannot see rows, so it takes the coordinator's word that the table was empty at some snapshot. What
//! it checks is that nothing has happened to the table since. A load locks nothing: a writer always wins, and the load
//! fails.

use std::sync::Arc;

use silt_core::access::{RoleId, denied};
use silt_core::catalog::{BulkLoad, Catalog, Edit, File, Load, Role};
use silt_core::{Error, JobId, Lsn, NodeName, Result, TableId};

use super::StateMachine;
use super::checks::{distinct, refusal, require};
use crate::LoadCommand;
use crate::ddl::{MAX_TABLETS, place};

const MAX_LOADS: usize = 1024;

/// Fails if a table has changed since a bulk load found it empty. `last_write` is the table's.
pub fn check_unchanged(catalog: &Catalog, table: TableId, last_write: Lsn, bulk: BulkLoad) -> Result<()> {
    let Some(table) = catalog.tables.get(&table) else {
        return Err(Error::retry("the table was dropped during the load; nothing was written"));
    };
    let is_split = catalog.tablets_of(table).any(|tablet| {
        tablet.born > bulk.empty_at || tablet.split.as_ref().is_some_and(|split| split.begun > bulk.empty_at)
    });
    let change = if last_write > bulk.empty_at {
        "written"
    } else if table.schema.version != bulk.schema {
        "altered"
    } else if is_split {
        "split"
    } else {
        return Ok(());
    };
    Err(Error::retry(format!("{} was {change} during the load; nothing was written", table.name)))
}

/// The load, unless it has been aborted.
pub fn open_load(catalog: &Catalog, id: JobId) -> Result<&Arc<Load>> {
    catalog.loads.get(&id).ok_or_else(|| Error::retry(format!("load {id} was aborted; nothing was written")))
}

impl StateMachine {
    /// `None` if things are already as the command wants them.
    pub(super) fn load_edit(&self, command: LoadCommand) -> Result<Option<Edit>> {
        let catalog = &*self.catalog;
        Ok(match command {
            LoadCommand::Begin { table, coordinator, bulk } => {
                if catalog.loads.len() >= MAX_LOADS {
                    return Err(Error::over_budget("too many loads are running; nothing was written"));
                }
                if let Some(bulk) = bulk {
                    let is_sound = (1..=MAX_TABLETS).contains(&bulk.tablets) && bulk.empty_at < self.lsn;
                    require(is_sound, "the terms of the load are malformed")?;
                    check_unchanged(catalog, table, self.recent.last_write(table), bulk)?;
                }
                Some(Edit::BeginLoad(Arc::new(Load {
                    id: catalog.next.job,
                    table,
                    begun_at: self.now,
                    coordinator,
                    bulk,
                    files: Default::default(),
                    replicas: Vec::new(),
                })))
            }
            LoadCommand::Announce { load, files } => {
                check_files(open_load(catalog, load)?, &files)?;
                Some(Edit::AnnounceLoad { load, files })
            }
            LoadCommand::Place { load } => {
                let bulk = bulk_terms(open_load(catalog, load)?)?;
                Some(Edit::PlaceLoad { load, replicas: place(catalog, bulk.tablets)? })
            }
            LoadCommand::Abort { load } => catalog.loads.contains_key(&load).then_some(Edit::AbortLoad { load }),
        })
    }

    /// The edits that commit a bulk load. `catalog` is as the transaction's earlier operations left it.
    pub(super) fn load_commit(&self, catalog: &Catalog, id: JobId, actor: RoleId) -> Result<Vec<Edit>> {
        if !catalog.access.is_superuser(actor) {
            return Err(denied("permission denied for COPY from object storage: this needs SUPERUSER"));
        }
        let load = open_load(catalog, id)?;
        check_unchanged(catalog, load.table, self.recent.last_write(load.table), bulk_terms(load)?)?;
        require(!load.replicas.is_empty(), "the load has not been placed")?;

        // A delta node may have left the cluster since the load was placed.
        let is_delta = |name: &NodeName| catalog.members.get(name).is_some_and(|member| member.role == Role::Delta);
        let mut replicas = load.replicas.clone();
        replicas.iter_mut().for_each(|replicas| replicas.retain(is_delta));
        if replicas.iter().any(Vec::is_empty) {
            return Err(Error::retry("the delta nodes that were to hold the load have left; nothing was written"));
        }
        let replacement = (replicas != load.replicas).then_some(Edit::PlaceLoad { load: id, replicas });
        Ok(replacement.into_iter().chain([Edit::CommitLoad { load: id, table: load.table }]).collect())
    }
}

fn bulk_terms(load: &Load) -> Result<BulkLoad> {
    load.bulk.ok_or_else(|| refusal("the load goes through the log"))
}

fn check_files(load: &Load, files: &[Arc<File>]) -> Result<()> {
    bulk_terms(load)?;
    require(load.replicas.is_empty(), "the load has already been placed")?;
    require(distinct(files.iter().map(|file| file.id)), "two files share an id")?;
    let hash_ranges = load.hash_ranges();
    for file in files {
        require(file.id.job == load.id, "a file has another job's id")?;
        require(load.files.get(&file.id).is_none_or(|known| known == file), "two files share an id")?;
        require(hash_ranges.binary_search(&file.hashes).is_ok(), "a file is not of one of the load's tablets")?;
        require(file.bitmap.is_none() && file.footer.is_some() && file.index.markers == 0, "a file is malformed")?;
    }
    Ok(())
}
