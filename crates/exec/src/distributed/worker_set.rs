//! Chooses the nodes that one attempt at a query runs on.
//!
//! Each further node costs the query about a millisecond of CPU, while a read from the store takes thirty or more. So the
//! rows of a big table's files are read by the nodes that have them cached, unless they are very few. Other nodes are
//! added only in proportion to the rows scanned. A small table is read whole by every node that needs it.
//!
//! The set is fixed for the whole attempt, so all of its scans and stages agree on which node is which.

use std::sync::Arc;

use silt_core::catalog::Member;
use silt_part::BLOCK_ROWS;
use silt_scan::leaf::{Estimate, PartSlice, ScanSpec, SliceRows};

use super::balancing::GroupLoad;
use super::routing::Router;
use crate::settings::Distribute;

/// A node that is not needed for its cache is added only for every this many rows scanned.
const WORKER_ROWS: u64 = 1 << 19;
/// The coordinator scans up to this many rows of chunks and small files itself. Caching them twice costs less than a call
/// to the node that has them.
const LOCAL_ROWS: u64 = 1 << 16;
/// A *merger* is a node that runs the final step of an aggregate. One of them merges this many partial groups sooner
/// than several could be set up.
const MERGER_ROWS: u64 = 1 << 22;
/// Every merger has a stream from every scanner, and a stream is worth opening only if it carries this many rows.
const STREAM_ROWS: u64 = 1 << 16;

/// Whether it scans a file of several blocks, which only its owners have cached.
fn is_of_large_file(slice: &PartSlice) -> bool {
    matches!(slice.rows, SliceRows::LiveIn(_)) && slice.part.rows > BLOCK_ROWS
}

pub struct WorkerSet {
    /// It has two or more members. The coordinator need not be one of them.
    pub router: Router,
    /// How many members, counting from the first, are given rows to scan.
    scanners: usize,
    pub coordinator: Arc<Member>,
    /// An estimate of how many groups the query's largest aggregate has.
    groups: u64,
    /// An estimate of how many partial groups the scanners make between them.
    partial_groups: u64,
    /// How many rows are worth one thread.
    partition_rows: u64,
    mode: Distribute,
    _load: Option<GroupLoad>,
}

impl WorkerSet {
    /// Returns `None` if the coordinator had better run the query alone. `available` gives the nodes that can scan so
    /// many rows, and is not called for a small query.
    pub fn choose(
        available: impl FnOnce(u64) -> (Router, Option<GroupLoad>),
        coordinator: &Arc<Member>,
        estimate: &Estimate,
        mode: Distribute,
    ) -> Option<Self> {
        let big_scans = || estimate.scans.iter().filter(|scan| scan.is_of_big_table());
        let rows = big_scans().map(|scan| scan.rows_visited()).sum::<u64>();
        let is_worth_spreading = match mode {
            Distribute::Always | Distribute::Shuffle => !estimate.scans.is_empty(),
            Distribute::Auto => rows > LOCAL_ROWS || big_scans().flat_map(|scan| &scan.slices).any(is_of_large_file),
            Distribute::Never => false,
        };
        if !is_worth_spreading {
            return None;
        }
        let (mut scanners, load) = available(rows);
        if scanners.members().is_empty() {
            return None;
        }
        if mode == Distribute::Auto {
            scanners = scanners.narrowed_to(big_scans().flat_map(|scan| &scan.slices), WORKER_ROWS);
        }
        // A stage with one task always runs on the coordinator. To run it on another node, add the coordinator as a
        // second member that has nothing to read. If the one scanner is the coordinator itself, this adds nothing.
        let idle = (scanners.members().len() == 1).then(|| coordinator.clone());
        let router = scanners.among(scanners.members().iter().cloned().chain(idle));
        if router.members().len() < 2 {
            return None;
        }
        let scanners = scanners.members().len();
        Some(Self {
            router,
            scanners,
            coordinator: coordinator.clone(),
            groups: estimate.groups,
            partial_groups: estimate.groups.saturating_mul(scanners as u64).min(rows),
            partition_rows: estimate.partition_rows(),
            mode,
            _load: load,
        })
    }

    pub fn size(&self) -> usize {
        self.router.members().len()
    }

    /// Whether `silt.distribute` says to spread the query whatever its size.
    pub fn is_forced(&self) -> bool {
        self.mode != Distribute::Auto
    }

    pub fn may_gather(&self) -> bool {
        self.mode != Distribute::Shuffle
    }

    /// How many nodes the final step of an aggregate is worth.
    pub fn mergers(&self) -> usize {
        let worth_their_streams = self.partial_groups / (self.scanners as u64 * STREAM_ROWS);
        self.partial_groups.div_ceil(MERGER_ROWS).min(worth_their_streams).max(1) as usize
    }

    /// Whether one node could hold all the groups of an aggregate, however many partial groups they are merged from.
    pub fn has_groups_for_one_node(&self) -> bool {
        self.groups <= MERGER_ROWS
    }

    /// How many partitions one node's assignment is worth.
    pub fn partitions_for(&self, assignment: &[PartSlice]) -> usize {
        let rows: u64 = assignment.iter().map(PartSlice::rows_visited).sum();
        rows.div_ceil(self.partition_rows).max(1) as usize
    }

    /// Whether this scan is divided among the workers. Otherwise it is read whole wherever it is needed.
    pub fn spreads(&self, scan: &ScanSpec) -> bool {
        self.is_forced() || scan.is_of_big_table()
    }

    /// Divides the slices among the first `tasks` members. Some may get none.
    pub fn assignments(&self, slices: &[PartSlice], tasks: usize) -> Vec<Vec<PartSlice>> {
        let scanners = self.router.first(tasks.min(self.scanners));
        let mut assignments = if self.is_forced() { scanners.scatter(slices) } else { scanners.divide(slices) };
        assert!(assignments.len() <= tasks, "dropping an assignment would lose its rows");
        assignments.resize(tasks, Vec::new());
        assignments
    }

    /// The members other than the coordinator.
    pub fn others(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.router.members().iter().filter(|member| member.name != self.coordinator.name)
    }
}
