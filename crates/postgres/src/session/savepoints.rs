//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.
//!
//! A block's writes are a list that only grows, so a savepoint is a place in it, and costs the same however long that is.

use std::sync::Arc;

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_txn::{Savepoint, Transaction};

use super::Session;
use super::block::{BlockSettings, BlockState};
use super::variables::SessionVariables;

const MAX_SAVEPOINTS: usize = 10_000;

pub(super) struct NamedSavepoint {
    name: String,
    point: Savepoint,
    values: Arc<SessionVariables>,
    settings: BlockSettings,
    cursors: Vec<String>,
}

impl Session {
    pub(super) fn savepoint(&mut self, name: &str) -> Result<()> {
        self.need_block("SAVEPOINT")?;
        if self.block.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction has too many savepoints"));
        }
        self.block.savepoints.push(NamedSavepoint {
            name: name.to_owned(),
            point: self.block.writes.as_mut().map(Transaction::savepoint).unwrap_or_default(),
            values: Arc::clone(&self.values),
            settings: self.block.settings(),
            cursors: self.portals.keys().cloned().collect(),
        });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.need_block("RELEASE SAVEPOINT")?;
        self.find_savepoint(name).map(|index| self.block.savepoints.truncate(index))
    }

    /// The savepoint itself stays.
    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.need_block("ROLLBACK TO SAVEPOINT")?;
        let index = self.find_savepoint(name)?;
        self.block.savepoints.truncate(index + 1);
        let NamedSavepoint { point, values, settings, cursors, .. } = &self.block.savepoints[index];
        self.block.writes.iter_mut().for_each(|writes| writes.roll_back_to(*point));
        self.portals.retain(|name, _| cursors.contains(name));
        self.values = Arc::clone(values);
        self.block.restore_settings(settings.clone());
        self.block.state = BlockState::Explicit;
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let missing = || Error::invalid(SqlState::UNDEFINED_SAVEPOINT, format!("savepoint \"{name}\" does not exist"));
        self.block.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }

    fn need_block(&self, what: &str) -> Result<()> {
        let outside =
            || Error::invalid(SqlState::NO_TRANSACTION, format!("{what} can only be used in transaction blocks"));
        (self.block.state != BlockState::Implicit).then_some(()).ok_or_else(outside)
    }
}
