//! What a source makes in PostgreSQL: one publication, and its slots.
//!
//! The log refuses the commits of a run that has been superseded, but PostgreSQL would still obey it. So a slot is named for the run
//! that made it, and a run never touches a later one's.

use std::time::Duration;

use silt_core::Result;
use silt_core::catalog::OriginTable;

use super::connection::{OriginConnection, parse_position, position_text};
use super::describe::quoted_name;
use crate::socket::{malformed, number};

pub(crate) struct RunSlots {
    pub publication: String,
    /// A restore takes the generations back, so this comes first in their order.
    pub restores: u32,
    pub generation: u64,
}

/// It lasts until the connection that made it does anything else.
pub(crate) struct ExportedSnapshot {
    pub name: String,
    /// It has the transactions whose commits begin before this.
    pub position: u64,
}

impl RunSlots {
    pub fn own(&self) -> String {
        format!("{}_{}_{}", self.publication, self.restores, self.generation)
    }

    /// Ends the connections of this run and of earlier ones, and drops their slots, except the one to `keep`.
    pub async fn clear(&self, origin: &mut OriginConnection, keep: &str) -> Result<()> {
        let Self { publication, restores, generation } = self;
        let ours = format!(
            "FROM pg_replication_slots
            WHERE regexp_match(slot_name, '^{publication}_([0-9]+)_([0-9]+)(?:_t)?$')::numeric[] <= '{{{restores},{generation}}}'"
        );
        origin.execute(&format!("SELECT pg_terminate_backend(active_pid, 5000) {ours} AND active")).await?;
        origin.execute(&format!("SELECT pg_drop_replication_slot(slot_name) {ours} AND slot_name <> '{keep}'")).await
    }

    /// Makes the run's own slot, or a temporary one that serves only for its snapshot. That waits for all open transactions.
    pub async fn create(&self, origin: &mut OriginConnection, is_temporary: bool) -> Result<ExportedSnapshot> {
        let ending = if is_temporary { "_t TEMPORARY" } else { "" };
        origin.execute("SET lock_timeout = 0").await?;
        origin.socket.patience = Duration::MAX;
        let sql = format!("CREATE_REPLICATION_SLOT {}{ending} LOGICAL pgoutput EXPORT_SNAPSHOT", self.own());
        let [_, position, name] = origin.query_one(&sql).await?;
        Ok(ExportedSnapshot { name, position: parse_position(&position)? })
    }

    pub async fn stream(&self, origin: &mut OriginConnection, slot: &str, position: u64) -> Result<()> {
        let options = format!("proto_version '1', publication_names '{}'", self.publication);
        origin.start(&format!("START_REPLICATION SLOT {slot} LOGICAL {} ({options})", position_text(position))).await?;
        if origin.receive().await?.0 == b'W' { Ok(()) } else { Err(malformed()) }
    }

    /// Makes the publication send every change of the `added` tables. Of the others that it has, only the `kept` stay.
    pub async fn publish(&self, origin: &mut OriginConnection, added: &[&OriginTable], kept: &[u32]) -> Result<()> {
        let name = &self.publication;
        let options = "(publish = 'insert, update, delete, truncate', publish_via_partition_root = true)";
        let sql = format!(
            "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot FROM pg_publication WHERE pubname = '{name}'"
        );
        let mut steps = match origin.query(&sql).await?.pop() {
            None => vec![format!("CREATE PUBLICATION {name} WITH {options}")],
            Some([is_whole]) if is_whole != "t" => vec![format!("ALTER PUBLICATION {name} SET {options}")],
            Some(_) => Vec::new(),
        };
        // One that is to be added goes too, since someone may have given it a filter.
        let sql = format!(
            "SELECT prrelid, prrelid::regclass FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '{name}'"
        );
        for [oid, table] in origin.query(&sql).await? {
            if !kept.contains(&number(&oid)?) {
                steps.push(format!("ALTER PUBLICATION {name} DROP TABLE ONLY {table}"));
            }
        }
        steps.extend(
            added.iter().map(|table| format!("ALTER PUBLICATION {name} ADD TABLE ONLY {}", quoted_name(table))),
        );
        if steps.is_empty() { Ok(()) } else { origin.execute(&steps.join(";")).await }
    }
}

/// Why the slot cannot give all that follows `position`, if it cannot. PostgreSQL would skip a gap without a word.
pub(crate) async fn flaw_of(origin: &mut OriginConnection, slot: &str, position: u64) -> Result<Option<String>> {
    let sql = format!(
        "SELECT wal_status, confirmed_flush_lsn, pg_current_wal_lsn() FROM pg_replication_slots WHERE slot_name = '{slot}'"
    );
    Ok(Some(match origin.query(&sql).await?.pop() {
        None => format!("its slot {slot} is gone"),
        Some([status, _, _]) if status == "lost" => {
            format!("its slot {slot} is lost, having fallen behind by max_slot_wal_keep_size")
        }
        Some([_, confirmed, _]) if parse_position(&confirmed)? > position => {
            format!("there is a gap, since its slot {slot} has moved on to {confirmed}")
        }
        Some([_, _, end]) if parse_position(&end)? < position => {
            format!("the server has gone back, and its log ends at {end}")
        }
        Some(_) => return Ok(None),
    }))
}
