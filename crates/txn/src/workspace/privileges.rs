//! The privileges that a transaction's writes need. Each is checked at its statement, and again by the log at the commit.

use silt_core::access::{Privileges, RoleId};
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::Op;

use super::Workspace;
use crate::written_names::NameUse;

impl Workspace {
    /// Checks that the role may write to a table in this way. Every write passes through here.
    pub async fn authorize(&mut self, table: &Table, needed: Privileges) -> Result<()> {
        self.writes.check_usable(table, if needed == Privileges::SELECT { NameUse::Read } else { NameUse::Write })?;
        self.check_repeatable(table, false)?;
        if let Some(view) = &self.view {
            if needed != Privileges::SELECT {
                view.catalog().check_not_fed(table.id, self.claim.map(|claim| claim.task))?;
                if self.claim.is_none() {
                    table.check_none_held()?;
                }
            }
            // Writes under an assumed catalog are never converted.
            if self.assumed.is_none() {
                self.writes.note_schema(table, view.snapshot());
            }
        }
        if self.role == RoleId::ADMIN {
            return Ok(());
        }
        let catalog = Box::pin(self.fresh_catalog()).await?;
        let dropped = || Error::retry(format!("{} was dropped meanwhile; nothing was written", table.name));
        let present = catalog.tables.get(&table.id).ok_or_else(dropped)?;
        catalog.access.check_named(self.role, &present.name, needed)?;
        catalog.check_unbound(self.role, present)?;
        let needs = self.needs.entry(table.id).or_default();
        *needs = *needs | needed;
        Ok(())
    }

    /// Whether the role's upserts may replace rows, which takes `UPDATE`. If so, the commit needs that privilege too.
    pub async fn may_replace(&mut self, table: &Table) -> Result<bool> {
        if self.role == RoleId::ADMIN || table.schema.has_hidden_key() {
            return Ok(true);
        }
        match self.authorize(table, Privileges::UPDATE).await {
            Err(error) if error.sql_state() == SqlState::NOT_ALLOWED => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// The operations that tell the log whose transaction this is. One of `silt` needs none.
    pub fn act_as(&self) -> Vec<Op> {
        let needs = || self.needs.iter().map(|(&table, &needed)| (table, needed)).collect();
        let role = (self.role != RoleId::ADMIN).then(|| Op::ActAs { role: self.role, needs: needs() });
        role.into_iter()
            .chain(self.login.map(|login| Op::CheckLogin { login, role: self.role }))
            .chain(self.claim.map(Op::CheckClaim))
            .chain(
                self.claim.filter(|_| !self.offsets.is_empty()).map(|it| Op::SetOffsets(it.task, self.offsets.clone())),
            )
            .collect()
    }
}
