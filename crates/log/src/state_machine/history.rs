//! Deciding what is kept of the past.

use silt_core::Error;
use silt_core::catalog::{Checkpoint, HistoryEdit, LogTime, SnapshotName};
use silt_core::error::SqlState;
use silt_core::{Lsn, Result, UnixMillis};

use super::StateMachine;
use super::checks::require;
use crate::HistoryCommand;

/// Each has a statement's text of up to 4 KiB, and every node holds the catalog.
const MAX_PARKED_RECORDS: usize = 1024;
const MAX_NAMES: usize = 1024;
const MAX_NAME_BYTES: usize = 255;

impl StateMachine {
    pub(super) fn log_time(&self) -> LogTime {
        LogTime { wall: self.now, steady: self.steady.map_or(self.now, |clock| clock.now()) }
    }

    pub(super) fn history_edit(&self, command: HistoryCommand) -> Result<HistoryEdit> {
        let (names, now) = (&self.catalog.history.names, self.log_time());
        let expiry = |lifetime_ms: Option<u64>| lifetime_ms.map(|ms| UnixMillis(now.steady.0.saturating_add(ms)));
        let find = |name: &str| {
            let absent = || Error::invalid(SqlState::UNDEFINED_OBJECT, format!("snapshot \"{name}\" does not exist"));
            names.get(name).ok_or_else(absent)
        };
        Ok(match command {
            HistoryCommand::Review { retention_ms } => HistoryEdit::Review { now, retention_ms },
            HistoryCommand::Name { name, .. } if names.contains_key(&name) => {
                return Err(Error::invalid(SqlState::DUPLICATE_OBJECT, format!("snapshot \"{name}\" already exists")));
            }
            HistoryCommand::Name { name, .. } if names.len() >= MAX_NAMES || name.len() > MAX_NAME_BYTES => {
                let message = format!(
                    "a cluster has at most {MAX_NAMES} named snapshots, with names of at most {MAX_NAME_BYTES} bytes"
                );
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
            }
            HistoryCommand::Name { name, lifetime_ms } => {
                HistoryEdit::SetName { name, to: Some(SnapshotName { asked: self.lsn, expiry: expiry(lifetime_ms) }) }
            }
            HistoryCommand::Renew { name, lifetime_ms } => {
                HistoryEdit::SetName { to: Some(SnapshotName { expiry: expiry(lifetime_ms), ..*find(&name)? }), name }
            }
            HistoryCommand::Unname { name } => {
                find(&name)?;
                HistoryEdit::SetName { name, to: None }
            }
            HistoryCommand::Withdraw { name } => {
                require(self.catalog.history.kept_by(find(&name)?).is_none(), "that snapshot has been taken")?;
                HistoryEdit::SetName { name, to: None }
            }
            HistoryCommand::SaveDeparted { saved, tables, damaged } => {
                require(self.catalog.open_checkpoint == Some(saved.lsn), "that checkpoint is not the open one")?;
                HistoryEdit::SaveDeparted { saved, tables, damaged }
            }
            HistoryCommand::GiveUp { tables, why } => HistoryEdit::GiveUp { tables, why },
            HistoryCommand::NoteDamage { table, damage } => HistoryEdit::NoteDamage { table, damage },
            HistoryCommand::Park(records) => {
                if self.catalog.history.parked_records.len() + records.len() > MAX_PARKED_RECORDS {
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "too many records of DDL wait to be written"));
                }
                HistoryEdit::SetParked(records.into_iter().map(|(id, row)| (id, Some(row.into()))).collect())
            }
            HistoryCommand::Unpark(ids) => HistoryEdit::SetParked(ids.into_iter().map(|id| (id, None)).collect()),
            HistoryCommand::Thin => HistoryEdit::Thin,
            HistoryCommand::NoteUpgrade => {
                require(self.catalog.history.last_old_checkpoint.is_none(), "the upgrade has been noted")?;
                HistoryEdit::NoteUpgrade(self.catalog.checkpoint.clone())
            }
            HistoryCommand::NoteVacuum(table) => HistoryEdit::NoteVacuum(table),
            HistoryCommand::Offer { name } => {
                let kept = self.catalog.history.kept_by(find(&name)?);
                let kept = kept.ok_or_else(|| Error::retry(format!("snapshot \"{name}\" has not been taken yet")))?;
                // Backups to several places may share a checkpoint, which the more frequent one's later offers must not push out.
                let name = match self.catalog.history.offered.get(&kept.checkpoint.lsn) {
                    Some((others, _)) if others.contains(&name) => others.clone(),
                    Some((others, _)) => format!("{others}, {name}"),
                    None => name,
                };
                HistoryEdit::Offer { name, checkpoint: kept.checkpoint.clone() }
            }
            HistoryCommand::NoteBackup { name } => {
                let kept = self.catalog.history.kept_by(find(&name)?);
                HistoryEdit::NoteBackup(kept.map_or(UnixMillis::ZERO, |kept| kept.taken.wall))
            }
        })
    }

    /// Keeps the checkpoint that has just finished. A log from before there was history has no use for it, and so gets no edit.
    pub(super) fn keep_edit(&self, checkpoint: Checkpoint) -> Option<HistoryEdit> {
        let taken = self.checkpoint_began.unwrap_or(self.log_time());
        (!self.catalog.history.is_unused()).then_some(HistoryEdit::Keep { checkpoint, taken, next: self.catalog.next })
    }

    /// Tells those who wait for a snapshot that a mark has named the checkpoint at this LSN.
    pub(super) fn marked_edit(&self, checkpoint: Lsn) -> Option<HistoryEdit> {
        let history = &self.catalog.history;
        let is_awaited = history.names.values().any(|name| (history.marked..checkpoint).contains(&name.asked));
        is_awaited.then_some(HistoryEdit::NoteMarked(checkpoint))
    }
}
