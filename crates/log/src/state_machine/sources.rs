//! Each source's last committed sequence, and each role's share of the memory that those take.
//!
//! A source lasts for as long as its role, because forgetting one would let a resend be written twice. So a role may have
//! only so many, and all roles but `silt` together leave half of the room to `silt`.
//!
//! The [offsets](crate::Op::SetOffsets) of a task are kept among the sequences, so checkpoints and backups have them too.

use imbl::OrdMap;
use silt_core::access::{RoleId, role_and_source_name};
use silt_core::error::SqlState;
use silt_core::{ClusterTaskId, Error, Result};

use super::StateMachine;
use crate::SourcePosition;

/// What a source takes besides its name.
const SOURCE_BYTES: u64 = 64;
const MAX_ROLE_BYTES: u64 = 8 << 20;
const MAX_BYTES: u64 = 96 << 20;
/// No client can give a name that begins so.
pub(crate) const OFFSET_PREFIX: &str = "\0offset ";

fn offset_name(task: ClusterTaskId, name: &str) -> String {
    format!("{OFFSET_PREFIX}{} {name}", task.0)
}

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

    fn remove(&mut self, name: &str) {
        self.roles[&role_and_source_name(name).0] -= size_bytes(name);
        self.total_bytes -= size_bytes(name);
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
        self.set_sequence(&source.name, source.sequence);
    }

    fn set_sequence(&mut self, name: &str, sequence: u64) {
        if self.sources.insert(name.to_owned(), sequence).is_none() {
            self.source_shares.add(name);
        }
    }

    pub(crate) fn offsets_of(&self, task: ClusterTaskId) -> Vec<(String, u64)> {
        let prefix = offset_name(task, "");
        let later = self.sources.range(prefix.clone()..);
        later.map_while(|(name, &offset)| Some((name.strip_prefix(&prefix)?.to_owned(), offset))).collect()
    }

    pub(super) fn check_room_for_offsets(&self, task: ClusterTaskId, offsets: &[(String, u64)]) -> Result<()> {
        let kept = offsets.iter().filter(|(_, offset)| *offset > 0).map(|(name, _)| offset_name(task, name));
        kept.filter(|name| !self.sources.contains_key(name)).try_for_each(|name| self.source_shares.check_room(&name))
    }

    pub(super) fn set_offsets(&mut self, task: ClusterTaskId, offsets: &[(String, u64)]) {
        for (name, offset) in offsets {
            let name = offset_name(task, name);
            if *offset > 0 {
                self.set_sequence(&name, *offset);
            } else if self.sources.remove(&name).is_some() {
                self.source_shares.remove(&name);
            }
        }
    }

    pub(super) fn drop_offsets_of(&mut self, task: ClusterTaskId) {
        self.set_offsets(task, &Vec::from_iter(self.offsets_of(task).into_iter().map(|(name, _)| (name, 0))));
    }

    pub(super) fn drop_sources_of(&mut self, role: RoleId) {
        let Some(size_bytes) = self.source_shares.roles.remove(&role) else { return };
        self.source_shares.total_bytes -= size_bytes;
        for name in Vec::from_iter(self.sources.keys().filter(|name| role_and_source_name(name).0 == role).cloned()) {
            self.sources.remove(&name);
        }
    }
}
