//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.
//!
//! A block's writes are a list that only grows, so a savepoint is a place in it, and costs the same however long that is.

use std::sync::Arc;

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_txn::Transaction;

use super::Session;
use super::block::{BlockState, NamedSavepoint, VARIABLES_COPIES};

const MAX_SAVEPOINTS: usize = 10_000;

impl Session {
    pub(super) fn savepoint(&mut self, name: &str) -> Result<()> {
        self.refuse_outside_block("SAVEPOINT")?;
        if self.block.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the transaction has too many savepoints"));
        }
        let settings = self.block.settings();
        let shares_variables =
            self.block.savepoints.last().is_some_and(|last| Arc::ptr_eq(&last.variables, &self.variables));
        let variables_bytes = if shares_variables { 0 } else { VARIABLES_COPIES * self.variables.size_bytes() };
        let bytes = size_of::<NamedSavepoint>() + name.len() + settings.size_bytes() + variables_bytes;
        self.block.savepoints.push(NamedSavepoint {
            _memory: self.client.budgets.for_lasting(bytes)?,
            name: name.to_owned(),
            point: self.block.writes.as_mut().map(Transaction::savepoint).unwrap_or_default(),
            variables: Arc::clone(&self.variables),
            settings,
            portals_opened: self.portals_opened,
            recorded_ddl: self.activity.savepoint(),
        });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.refuse_outside_block("RELEASE SAVEPOINT")?;
        let index = self.find_savepoint(name)?;
        self.block.savepoints.truncate(index);
        Ok(())
    }

    /// Undoes everything since the savepoint, which itself stays and can be rolled back to again.
    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.refuse_outside_block("ROLLBACK TO SAVEPOINT")?;
        let index = self.find_savepoint(name)?;
        self.block.savepoints.truncate(index + 1);
        let NamedSavepoint { point, variables, settings, portals_opened, recorded_ddl, .. } =
            &self.block.savepoints[index];
        if let Some(writes) = &mut self.block.writes {
            writes.roll_back_to(*point);
        }
        self.activity.undo_ddl(*recorded_ddl);
        self.portals.retain(|_, portal| portal.number <= *portals_opened);
        self.variables = Arc::clone(variables);
        self.block.restore_settings(settings.clone());
        self.block.state = BlockState::Explicit;
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let missing = || Error::invalid(SqlState::UNDEFINED_SAVEPOINT, format!("savepoint \"{name}\" does not exist"));
        self.block.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}
