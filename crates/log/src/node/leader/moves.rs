//! A log whose voters have all moved forgets the addresses in its catalog.
//!
//! It may be a copy of a cluster that is still running. The delta nodes at those addresses have the same epoch, and would
//! answer for any LSN with the original's rows. So until they are forgotten, the leader gives out no snapshot and hears no
//! report. Each node that does belong here registers again with its next heartbeat.

use std::sync::atomic::Ordering;

use silt_core::catalog::{Member, Role};
use silt_core::{Error, Result};

use super::LeaderContext;
use crate::Maintenance;

impl LeaderContext {
    /// The commands that are needed next. The log nodes come last, because their old addresses are what shows the move.
    pub(super) fn addresses_to_forget(&self) -> Vec<Maintenance> {
        if self.leadership.has_own_addresses.load(Ordering::Relaxed) {
            return Vec::new();
        }
        let catalog = self.node.applier.applied().state().catalog().clone();
        let (log_nodes, others): (Vec<_>, Vec<_>) = catalog
            .members
            .values()
            .filter(|member| member.rpc != Member::NOWHERE)
            .partition(|it| it.role == Role::Log);
        let voters = self.node.identity_file.cluster().map_or(Vec::new(), |cluster| cluster.voters);
        let has_stayed =
            |member: &Member| voters.iter().any(|it| it.name == member.name && it.claim.address == member.rpc);
        if log_nodes.is_empty() || log_nodes.iter().any(|member| has_stayed(member)) {
            self.leadership.has_own_addresses.store(true, Ordering::Relaxed);
            return Vec::new();
        }
        let forget = |member: &Member| Maintenance::PutMember(member.without_address());
        Vec::from_iter(if others.is_empty() { log_nodes } else { others }.into_iter().map(|member| forget(member)))
    }

    pub(super) fn with_own_addresses(self) -> Result<Self> {
        if self.addresses_to_forget().is_empty() { Ok(self) } else { Err(Error::retry("the log has just moved")) }
    }
}
