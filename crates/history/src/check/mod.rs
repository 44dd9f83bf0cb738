//! `silt check`, which never passes what it has not read.
//!
//! | module | what it reads |
//! |---|---|
//! | [`objects`] | The checksums of all that a manifest needs. |
//! | [`rows`] | Every row and key of one manifest. |
//! | [`cluster`] | A running cluster: its present, its snapshots, and its dropped and truncated tables. |

mod cluster;
mod objects;
mod rows;

use std::collections::BTreeSet;

use silt_core::{ErrorKind, Result};

pub use self::cluster::{check_cluster, check_unfinished};
pub(crate) use self::objects::ObjectCheck;

#[derive(Default)]
pub struct Findings {
    pub live_rows: u64,
    pub problems: BTreeSet<String>,
    /// The tables of which only the checksums could be verified, each with the reason.
    pub undecoded: BTreeSet<String>,
}

impl Findings {
    /// Damage is a finding. Any other error ends the check.
    pub(crate) fn note<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(damage) if damage.kind == ErrorKind::Corrupt => {
                self.problems.insert(damage.message);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
