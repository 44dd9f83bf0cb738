//! What a node's queries and its [upkeep](super::upkeep) tell each other.
//!
//! Queries say what they want, and which files they have seen. Upkeep alone makes summaries. A summary never changes, so a
//! query works on the one that it was handed without a lock. All of it may be forgotten at any time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use silt_core::TableId;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::cost::{RowRate, SummaryLedger};
use super::recipe::{GroupMerger, Recipe};
use super::rows::{Coverage, FileAt, RowRanges};
use super::summary::Summary;
use super::window::ScanWindow;
use crate::leaf::{ScanExec, ScanSpec};
use crate::reader::TableReader;

/// A definition may be wanted for windows of several lengths, each of which has a summary of its own.
const DEMANDS_PER_DEFINITION: usize = 4;
const DEMANDS_PER_TABLE: usize = 256;
const SIGHTINGS_PER_TABLE: usize = 16;
/// What the cache spends on a definition, and on a demand, roughly.
const DEFINITION_BYTES: usize = 192;
const DEMAND_BYTES: usize = 4096;

pub struct SummaryDemands {
    definitions: Mutex<Cache<Vec<u8>, Arc<DefinitionStats>, NameWeighter>>,
    pub(super) tables: Mutex<BTreeMap<TableId, TableDemands>>,
    /// Says that there are new sightings.
    pub(super) sighted: Notify,
}

/// A definition that has been asked for.
#[derive(Default)]
pub struct DefinitionStats {
    pub scan_ns: Mutex<RowRate>,
    /// Hashes of the filters that all of its queries have had.
    pub common_filters: Mutex<Option<Vec<u64>>>,
}

pub(super) struct TableDemands {
    pub reader: TableReader,
    /// The last scan, without its slices.
    pub scan: Arc<ScanSpec>,
    pub demands: Vec<Arc<SummaryDemand>>,
    /// Those that upkeep has yet to hear of.
    pub sightings: VecDeque<Arc<FileSighting>>,
}

/// The files that one query was given on this node.
pub struct FileSighting {
    pub when: Instant,
    pub files: Vec<(FileAt, RowRanges)>,
}

/// Queries of one definition that keep wanting about the same rows.
pub struct SummaryDemand {
    pub definition: Arc<DefinitionStats>,
    pub recipe: Recipe,
    pub merger: GroupMerger,
    pub state: Mutex<DemandState>,
}

#[derive(Clone)]
pub struct DemandState {
    /// What the last query wanted, and the same of the files that have appeared since.
    pub wanted: Arc<Coverage>,
    pub window: Arc<ScanWindow>,
    /// The last query's, until upkeep has heard of it.
    pub sighting: Option<Arc<FileSighting>>,
    pub ledger: SummaryLedger,
    /// The last query wanted a summary whatever its cost.
    pub is_forced: bool,
    pub summary: Option<Arc<Summary>>,
    /// A query has found that the summary cannot answer it.
    pub is_spoiled: bool,
}

impl DemandState {
    pub fn size_bytes(&self) -> u64 {
        (DEMAND_BYTES + self.wanted.size_bytes() + self.summary.as_ref().map_or(0, |it| it.size_bytes())) as u64
    }

    pub fn spoil(&mut self) {
        self.is_spoiled = self.summary.is_some();
    }

    pub fn lose_summary(&mut self, now: Instant) {
        (self.summary, self.is_spoiled) = (None, false);
        self.ledger.note_loss(now);
    }
}

impl SummaryDemands {
    pub fn new(limit_bytes: u64) -> Self {
        Self {
            definitions: Mutex::new(Cache::with_weighter(1 << 12, limit_bytes / 16, NameWeighter)),
            tables: Mutex::default(),
            sighted: Notify::new(),
        }
    }

    /// Also says whether it is new.
    pub(super) fn stats(&self, name: &[u8]) -> (Arc<DefinitionStats>, bool) {
        let mut definitions = self.definitions.lock();
        if let Some(stats) = definitions.get(name) {
            return (stats.clone(), false);
        }
        let stats = Arc::<DefinitionStats>::default();
        definitions.insert(name.to_vec(), stats.clone());
        (stats, true)
    }

    pub(super) fn definitions_bytes(&self) -> u64 {
        self.definitions.lock().weight()
    }

    pub(super) fn of_definition(&self, table: TableId, definition: &Arc<DefinitionStats>) -> Vec<Arc<SummaryDemand>> {
        let tables = self.tables.lock();
        let all = tables.get(&table).into_iter().flat_map(|it| &it.demands);
        all.filter(|it| Arc::ptr_eq(&it.definition, definition)).cloned().collect()
    }

    /// Tells upkeep what a query has seen, and of the demands that begin with it.
    pub(super) fn report(&self, scan: &ScanExec, sighting: Arc<FileSighting>, new_demands: Vec<Arc<SummaryDemand>>) {
        let spec = Arc::new(scan.spec().of(Vec::new()));
        let mut tables = self.tables.lock();
        if new_demands.is_empty() && !tables.contains_key(&spec.table) {
            return;
        }
        let table = tables.entry(spec.table).or_insert_with(|| TableDemands {
            reader: scan.reader().clone(),
            scan: spec.clone(),
            demands: Vec::new(),
            sightings: VecDeque::new(),
        });
        table.scan = spec;
        table.sightings.truncate(SIGHTINGS_PER_TABLE - 1);
        table.sightings.push_front(sighting);
        for demand in new_demands {
            table.make_room(DEMANDS_PER_DEFINITION, |it| Arc::ptr_eq(&it.definition, &demand.definition));
            table.make_room(DEMANDS_PER_TABLE, |_| true);
            table.demands.push(demand);
        }
        self.sighted.notify_one();
    }
}

impl TableDemands {
    /// If `most` demands are rivals, it drops one: the longest unasked of those without a summary, or else of all.
    fn make_room(&mut self, most: usize, is_rival: impl Fn(&SummaryDemand) -> bool) {
        let rivals = || (0..self.demands.len()).filter(|&index| is_rival(&self.demands[index]));
        let standing = |&index: &usize| {
            let state = self.demands[index].state.lock();
            (state.summary.is_some(), state.ledger.asked_at)
        };
        if rivals().count() >= most
            && let Some(least) = rivals().min_by_key(standing)
        {
            self.demands.remove(least);
        }
    }
}

#[derive(Clone)]
struct NameWeighter;

impl Weighter<Vec<u8>, Arc<DefinitionStats>> for NameWeighter {
    fn weight(&self, name: &Vec<u8>, _: &Arc<DefinitionStats>) -> u64 {
        (DEFINITION_BYTES + name.len()) as u64
    }
}
