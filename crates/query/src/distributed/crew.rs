//! The nodes that one attempt at a query runs on.
//!
//! Each costs the query about a millisecond of CPU, and a trip to the store takes thirty or more. So the rows
//! of a big table's files are read by the nodes that have them, unless they are very few. Other nodes are taken only as
//! the rows scanned call for them. A small table is read wherever it is needed.

use std::sync::Arc;

use silt_core::catalog::Member;
use silt_scan::leaf::{Estimate, PartSlice, ScanSpec};

use super::routing::Fleet;
use crate::settings::Distribute;

const WORKER_ROWS: u64 = 1 << 19;
/// Caching this many rows twice costs less than a trip to the node that has them.
const LOCAL_ROWS: u64 = 1 << 16;
/// One node merges this many partial groups sooner than several could be set up.
const MERGER_ROWS: u64 = 1 << 22;
/// Every merger has a stream from every scanner, which should carry this many to be worth opening.
const STREAM_ROWS: u64 = 1 << 16;

pub struct Crew {
    /// Two or more.
    pub fleet: Fleet,
    /// How many of them, from the first, are given rows to scan.
    scanners: usize,
    pub coordinator: Arc<Member>,
    /// How many partial groups its nodes may make between them.
    partial_groups: u64,
    partition_rows: u64,
    mode: Distribute,
}

impl Crew {
    /// `None` if the coordinator had better run the query alone. The fleet is looked at only if it may be of use.
    pub fn choose(
        available: impl FnOnce() -> Fleet,
        coordinator: &Arc<Member>,
        forecast: &Estimate,
        mode: Distribute,
    ) -> Option<Self> {
        let big = || forecast.scans.iter().filter(|scan| scan.is_of_big_table());
        let rows = big().map(|scan| scan.rows_visited()).sum::<u64>();
        let available = || Some(available()).filter(|fleet| !fleet.members().is_empty());
        let scanners = match mode {
            Distribute::Always | Distribute::Shuffle if !forecast.scans.is_empty() => available()?,
            Distribute::Auto if rows > LOCAL_ROWS => {
                available()?.narrowed_to(big().flat_map(|scan| &scan.slices), WORKER_ROWS)
            }
            _ => return None,
        };
        // A stage of one task always runs on the coordinator. To forward it, add a second that has nothing to read.
        let idle = (scanners.members().len() == 1).then(|| coordinator.clone());
        let (fleet, scanners) = (Fleet::new(scanners.members().iter().cloned().chain(idle)), scanners.members().len());
        (fleet.members().len() > 1).then(|| Self {
            fleet,
            scanners,
            coordinator: coordinator.clone(),
            partial_groups: forecast.groups.saturating_mul(scanners as u64).min(rows),
            partition_rows: forecast.partition_rows(),
            mode,
        })
    }

    pub fn size(&self) -> usize {
        self.fleet.members().len()
    }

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

    /// How many partitions one node's share is worth.
    pub fn partitions_for(&self, share: &[PartSlice]) -> usize {
        let rows: u64 = share.iter().map(PartSlice::rows_visited).sum();
        rows.div_ceil(self.partition_rows).max(1) as usize
    }

    pub fn spreads(&self, scan: &ScanSpec) -> bool {
        self.is_forced() || scan.is_of_big_table()
    }

    /// One for each of the first `tasks` members.
    pub fn shares(&self, slices: &[PartSlice], tasks: usize) -> Vec<Vec<PartSlice>> {
        let scanners = self.fleet.first(tasks.min(self.scanners));
        let mut shares = if self.is_forced() { scanners.scatter(slices) } else { scanners.divide(slices) };
        shares.resize(tasks, Vec::new());
        shares
    }

    pub fn others(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.fleet.members().iter().filter(|member| member.name != self.coordinator.name)
    }
}
