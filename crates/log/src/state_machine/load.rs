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
//!
//! For an append, the coordinator vouches instead that the table's files have all its rows and tombstones, and none of the load's keys.
//! So no compaction of that table begins while the load is open, and the commit checks that no other job has given it a file.

use std::sync::Arc;

use silt_core::access::{RoleId, denied};
use silt_core::catalog::{BulkLoad, Catalog, Edit, File, Load, MemberState};
use silt_core::error::SqlState;
use silt_core::{Error, HashRange, JobId, Lsn, NodeName, Result, TableId};

use super::StateMachine;
use super::checks::{distinct, divides, refusal, require};
use crate::LoadCommand;
use crate::ddl::{MAX_TABLETS, REPLICAS, commit_load, open_load, place};

const MAX_LOADS: usize = 1024;
/// A copy stays open until its transaction commits, and one transaction may put back every table of a large database.
const MAX_COPIES: usize = 4096;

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

impl StateMachine {
    /// `None` if things are already as the command wants them.
    pub(super) fn load_edit(&self, command: LoadCommand) -> Result<Option<Edit>> {
        let catalog = &*self.catalog;
        Ok(match command {
            LoadCommand::Begin { table, coordinator, bulk } => {
                check_room_for_load(catalog)?;
                let load = self.new_load(table, coordinator);
                if let Some(bulk) = bulk {
                    let is_sound = (1..=MAX_TABLETS).contains(&bulk.tablets) && bulk.empty_at < self.lsn;
                    require(is_sound, "the terms of the load are malformed")?;
                    check_unchanged(catalog, table, self.recent.last_write(table), bulk)?;
                }
                Some(Edit::BeginLoad(Arc::new(Load { bulk, ..load })))
            }
            LoadCommand::BeginCopy { table, coordinator, copy } => {
                let is_sound = copy.hash_ranges == [HashRange::ALL] || divides(&copy.hash_ranges, HashRange::ALL);
                require(is_sound, "the terms of the copy are malformed")?;
                match copy.follows {
                    Some(held) => check_room_for_copy(catalog, held)?,
                    None => check_room_for_load(catalog)?,
                }
                Some(Edit::BeginLoad(Arc::new(Load { copy: Some(copy), ..self.new_load(table, coordinator) })))
            }
            LoadCommand::BeginAppend { table, coordinator, bulk } => {
                check_room_for_load(catalog)?;
                let load = self.new_load(table, coordinator);
                check_unchanged(catalog, table, self.recent.last_write(table), bulk)?;
                let hash_ranges = Vec::from_iter(catalog.tablets_of(&catalog.tables[&table]).map(|it| it.hashes));
                let is_sound = hash_ranges.len() == bulk.tablets as usize && bulk.empty_at < self.lsn;
                require(is_sound, "the terms of the load are malformed")?;
                Some(Edit::BeginLoad(Arc::new(Load { bulk: Some(bulk), appends_to: Some(hash_ranges), ..load })))
            }
            LoadCommand::Announce { load, files } => {
                check_files(open_load(catalog, load)?, &files)?;
                Some(Edit::AnnounceLoad { load, files })
            }
            LoadCommand::Place { load } if shares_files(open_load(catalog, load)?) => {
                Some(Edit::PlaceLoad { load, replicas: place_beside_table(catalog, &catalog.loads[&load])? })
            }
            LoadCommand::Place { load } => {
                let bulk = bulk_terms(open_load(catalog, load)?)?;
                Some(Edit::PlaceLoad { load, replicas: place(catalog, bulk.tablets)? })
            }
            LoadCommand::Abort { load } => catalog.loads.contains_key(&load).then_some(Edit::AbortLoad { load }),
        })
    }

    fn new_load(&self, table: TableId, coordinator: NodeName) -> Load {
        let (files, replicas) = Default::default();
        Load {
            id: self.catalog.next.job,
            table,
            begun_at: self.now,
            coordinator,
            bulk: None,
            files,
            replicas,
            copy: None,
            appends_to: None,
        }
    }

    /// The edits that commit a bulk load. `catalog` is as the transaction's earlier operations left it.
    pub(super) fn load_commit(&self, catalog: &Catalog, id: JobId, actor: RoleId) -> Result<Vec<Edit>> {
        if !catalog.access.is_superuser(actor) {
            return Err(denied("permission denied for COPY from object storage: this needs SUPERUSER"));
        }
        let load = open_load(catalog, id)?;
        check_unchanged(catalog, load.table, self.recent.last_write(load.table), bulk_terms(load)?)?;
        if load.appends_to.is_some() && catalog.files_of(load.table).any(|file| file.id.job > id) {
            let name = &catalog.tables[&load.table].name;
            return Err(Error::retry(format!("{name} was folded during the load; nothing was written")));
        }
        commit_load(catalog, load, load.table)
    }
}

fn count_copies(catalog: &Catalog) -> usize {
    catalog.loads.values().filter(|load| load.copy.as_ref().is_some_and(|copy| copy.follows.is_some())).count()
}

fn check_room_for_load(catalog: &Catalog) -> Result<()> {
    if catalog.loads.len() - count_copies(catalog) >= MAX_LOADS {
        return Err(Error::over_budget("too many loads are running; nothing was written"));
    }
    Ok(())
}

/// A retry can help only if the room is taken by other transactions than the one that `held` so many copies.
fn check_room_for_copy(catalog: &Catalog, held: u32) -> Result<()> {
    if held as usize >= MAX_COPIES {
        let message = format!("a transaction can clone, restore or undrop at most {MAX_COPIES} tables");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    } else if count_copies(catalog) >= MAX_COPIES {
        return Err(Error::over_budget("too many tables are being cloned or restored; nothing was written"));
    }
    Ok(())
}

fn shares_files(load: &Load) -> bool {
    load.copy.is_some() || load.appends_to.is_some()
}

/// Each tablet goes where the table's own is, if those nodes are up, because they have its key indexes.
fn place_beside_table(catalog: &Catalog, load: &Load) -> Result<Vec<Vec<NodeName>>> {
    let hash_ranges = load.hash_ranges();
    let is_up = |name: &NodeName| catalog.members.get(name).is_some_and(|member| member.state == MemberState::Up);
    let beside_original = |hashes: &HashRange| {
        let replicas = &catalog.tablets[&catalog.tables.get(&load.table)?.tablet_of(hashes.first)].replicas;
        (replicas.len() == REPLICAS && replicas.iter().all(is_up)).then(|| replicas.clone())
    };
    let elsewhere = place(catalog, hash_ranges.len() as u32)?;
    Ok(hash_ranges
        .iter()
        .zip(elsewhere)
        .map(|(hashes, elsewhere)| beside_original(hashes).unwrap_or(elsewhere))
        .collect())
}

fn bulk_terms(load: &Load) -> Result<BulkLoad> {
    load.bulk.ok_or_else(|| refusal("the load goes through the log"))
}

fn check_files(load: &Load, files: &[Arc<File>]) -> Result<()> {
    if load.copy.is_none() {
        bulk_terms(load)?;
    }
    require(load.replicas.is_empty(), "the load has already been placed")?;
    require(distinct(files.iter().map(|file| file.id)), "two files share an id")?;
    let hash_ranges = load.hash_ranges();
    for file in files {
        require(file.id.job == load.id, "a file has another job's id")?;
        require(load.files.get(&file.id).is_none_or(|known| known == file), "two files share an id")?;
        if load.copy.is_some() {
            require(hash_ranges.iter().any(|range| range.covers(file.hashes)), "a file straddles the copy's tablets")?;
            require(
                file.published_dead() <= file.rows && (file.rows == 0 || file.footer.is_some()),
                "a file is malformed",
            )?;
            continue;
        }
        require(hash_ranges.binary_search(&file.hashes).is_ok(), "a file is not of one of the load's tablets")?;
        require(file.bitmap.is_none() && file.footer.is_some() && file.index.markers == 0, "a file is malformed")?;
    }
    Ok(())
}
