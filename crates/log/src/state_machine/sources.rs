//! Each source's last committed sequence, and each role's share of the memory that those take.
//!
//! A source lasts for as long as its role, because forgetting one would let a resend be written twice. So a role may have
//! only so many, and all roles but `silt` together leave half of the room to `silt`.

use imbl::OrdMap;
use silt_core::access::{RoleId, role_and_source_name};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::StateMachine;
use crate::SourcePosition;

/// What a source takes besides its name.
const SOURCE_BYTES: u64 = 64;
const MAX_ROLE_BYTES: u64 = 8 << 20;
const MAX_BYTES: u64 = 96 << 20;

/// The size of the sources, by role and in all. It follows from the sources, so a snapshot leaves it out.
#[derive(Clone, Default)]
pub(super) struct SourceShares {
    roles: OrdMap<RoleId, u64>,
    total_bytes: u64,
}

fn size_bytes(name: &str) -> u64 {
    SOURCE_BYTES + name.len() as u64
}

impl SourceShares {
    fn of(&self, role: RoleId) -> u64 {
        self.roles.get(&role).copied().unwrap_or(0)
    }

    fn add(&mut self, name: &str) {
        *self.roles.entry(role_and_source_name(name).0).or_default() += size_bytes(name);
        self.total_bytes += size_bytes(name);
    }

    /// Checks that there is room for a new source.
    pub fn check_room(&self, name: &str) -> Result<()> {
        let (role, _) = role_and_source_name(name);
        let fits = |used_bytes: u64, most_bytes| used_bytes + size_bytes(name) <= most_bytes;
        let others_bytes = self.total_bytes - self.of(RoleId::ADMIN);
        let has_share =
            role == RoleId::ADMIN || (fits(self.of(role), MAX_ROLE_BYTES) && fits(others_bytes, MAX_BYTES / 2));
        if has_share && fits(self.total_bytes, MAX_BYTES) {
            return Ok(());
        }
        Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "there are too many sources; dropping a role removes its own"))
    }
}

impl StateMachine {
    /// Counts the shares, if this state machine has come from a snapshot.
    pub(super) fn count_sources(&mut self) {
        if self.source_shares.total_bytes == 0 {
            self.sources.keys().for_each(|name| self.source_shares.add(name));
        }
    }

    pub(super) fn advance_source(&mut self, source: &SourcePosition) {
        if self.sources.insert(source.name.clone(), source.sequence).is_none() {
            self.source_shares.add(&source.name);
        }
    }

    pub(super) fn drop_sources_of(&mut self, role: RoleId) {
        let Some(size_bytes) = self.source_shares.roles.remove(&role) else { return };
        self.source_shares.total_bytes -= size_bytes;
        for name in Vec::from_iter(self.sources.keys().filter(|name| role_and_source_name(name).0 == role).cloned()) {
            self.sources.remove(&name);
        }
    }
}
