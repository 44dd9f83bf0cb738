//! The nodes that one attempt at a query runs on.
//!
//! Each costs the query a millisecond or two of CPU, so their number follows the rows scanned. A small table is read
//! wherever it is needed. A little of a big one is read where it is cached, unless it is very little.

use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::Member;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::routing::Fleet;
use crate::scan::{Forecast, ScanSpec, Slice};

const WORKER_ROWS: u64 = 1 << 19;
/// Caching this many rows twice costs less than a trip to the node that has them.
const LOCAL_ROWS: u64 = 1 << 16;

/// The setting `silt.distribute`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribute {
    #[default]
    Auto,
    /// Cuts every part among all the nodes, and shuffles among all of them. It is for testing with tiny tables.
    Always,
    Never,
}

impl FromStr for Distribute {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.to_ascii_lowercase().as_str() {
            "auto" => Ok(Self::Auto),
            "always" => Ok(Self::Always),
            "never" => Ok(Self::Never),
            _ => Err(Error::invalid(SqlState::INVALID_PARAMETER, "silt.distribute must be auto, always or never")),
        }
    }
}

pub struct Crew {
    /// Two or more.
    pub fleet: Fleet,
    /// How many of them, from the first, are given rows to scan.
    scanners: usize,
    pub coordinator: Arc<Member>,
    pub groups: u64,
    pub is_forced: bool,
}

impl Crew {
    /// `None` if the coordinator had better run the query alone.
    pub fn choose(available: Fleet, coordinator: Arc<Member>, forecast: &Forecast, mode: Distribute) -> Option<Self> {
        let big = || forecast.scans.iter().filter(|scan| scan.is_of_big_table());
        let scanners = match mode {
            _ if available.members().is_empty() || forecast.scans.is_empty() => return None,
            Distribute::Always => available,
            Distribute::Auto if big().map(|scan| scan.rows_visited()).sum::<u64>() > LOCAL_ROWS => {
                available.narrowed_to(big().flat_map(|scan| &scan.slices), WORKER_ROWS)
            }
            Distribute::Auto | Distribute::Never => return None,
        };
        // A stage of one task always runs on the coordinator. To forward it, add a second that has nothing to read.
        let idle = (scanners.members().len() == 1).then(|| coordinator.clone());
        let fleet = Fleet::new(scanners.members().iter().cloned().chain(idle));
        let (scanners, groups, is_forced) = (scanners.members().len(), forecast.groups, mode == Distribute::Always);
        (fleet.members().len() > 1).then_some(Self { fleet, scanners, coordinator, groups, is_forced })
    }

    pub fn size(&self) -> usize {
        self.fleet.members().len()
    }

    pub fn spreads(&self, scan: &ScanSpec) -> bool {
        self.is_forced || scan.is_of_big_table()
    }

    /// One for each of the first `tasks` members.
    pub fn shares(&self, slices: &[Slice], tasks: usize) -> Vec<Vec<Slice>> {
        let scanners = self.fleet.first(tasks.min(self.scanners));
        let mut shares = if self.is_forced { scanners.scatter(slices) } else { scanners.divide(slices) };
        shares.resize(tasks, Vec::new());
        shares
    }

    pub fn others(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.fleet.members().iter().filter(|member| member.name != self.coordinator.name)
    }
}
