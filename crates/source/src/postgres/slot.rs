//! What a source makes in PostgreSQL: one publication, and its slots.
//!
//! The log refuses the commits of a run that has been superseded, but PostgreSQL would still obey it. So a slot is named for the run
//! that made it, and a run never touches a later one's.
//!
//! A cluster that is restored in place goes on with the old one's slot, and the old one's log may not know of it. So the comment on the
//! publication says after how many restores its owner came, and an earlier cluster leaves both alone. It also has the last stamp.

use std::time::Duration;

use silt_core::catalog::OriginTable;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::connection::{OriginConnection, parse_position, position_text};
use super::describe::quoted_name;
use crate::socket::{LONGEST_SILENCE, malformed, number};

pub(super) const SENDS_EVERYTHING: &str = "pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot";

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

/// A write to the server's own catalog. A server that has it has all that was committed before it.
pub(crate) struct Stamp {
    /// Each is greater than all before it, even those that a restore has undone, since it follows the server's clock.
    pub number: u64,
    /// It is after every commit that was visible before, and has been flushed.
    pub position: u64,
}

/// What the comment on a publication says.
#[derive(Default)]
struct PublicationNote {
    restores: u32,
    stamp: u64,
}

pub(crate) enum SlotState {
    /// It can give all that follows this, which is not after the position that was asked for.
    Confirmed(u64),
    /// Why it cannot. PostgreSQL would skip a gap without a word.
    Flawed(String),
}

/// DDL runs the server's event triggers, which may rely on the search path that the user's other sessions have.
fn with_usual_path(ddl: &str) -> String {
    format!(
        r#"SELECT set_config('search_path', coalesce((
            SELECT substring(setting FROM '=(.*)') FROM pg_db_role_setting, unnest(setconfig) AS setting
            WHERE starts_with(setting, 'search_path=') AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
                AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'), true);
        {ddl}; SET LOCAL search_path = pg_catalog"#
    )
}

impl RunSlots {
    /// There is none if there is no publication.
    async fn note(&self, origin: &mut OriginConnection) -> Result<Option<PublicationNote>> {
        let sql = format!(
            "SELECT note[1], note[2] FROM pg_publication,
                regexp_match(coalesce(obj_description(oid, 'pg_publication'), ''), 'restores ([0-9]+), stamp ([0-9]+)') AS note
            WHERE pubname = '{}'",
            self.publication
        );
        Ok(origin.query(&sql).await?.pop().map(|[restores, stamp]| PublicationNote {
            restores: restores.parse().unwrap_or(0),
            stamp: stamp.parse().unwrap_or(0),
        }))
    }

    /// The same, but it fails if a later cluster has written it.
    async fn own_note(&self, origin: &mut OriginConnection) -> Result<Option<PublicationNote>> {
        match self.note(origin).await? {
            Some(note) if note.restores > self.restores => Err(Error::invalid(
                SqlState::DATA_EXCEPTION,
                "a cluster that was restored from this one has taken over its slot, so this one needs DROP SOURCE and a new source",
            )),
            note => Ok(note),
        }
    }

    fn comment(&self, stamp: u64) -> String {
        let Self { publication, restores, .. } = self;
        with_usual_path(&format!(
            "COMMENT ON PUBLICATION {publication} IS 'Silt relies on this comment: restores {restores}, stamp {stamp}'"
        ))
    }

    /// Shuts out the clusters that this one was restored from.
    pub async fn take_over(&self, origin: &mut OriginConnection) -> Result<()> {
        match self.own_note(origin).await? {
            Some(note) if note.restores < self.restores => origin.execute(&self.comment(note.stamp)).await,
            _ => Ok(()),
        }
    }

    pub async fn last_stamp(&self, origin: &mut OriginConnection) -> Result<u64> {
        Ok(self.own_note(origin).await?.unwrap_or_default().stamp)
    }

    /// A stamp vouches for all those before it, so the server must have shown the last one, unless every table is to be copied.
    pub async fn stamp(&self, origin: &mut OriginConnection) -> Result<Stamp> {
        let [now_micros] = origin.query_one("SELECT (extract(epoch FROM now()) * 1e6)::bigint").await?;
        let number = self.last_stamp(origin).await?.saturating_add(1).max(number(&now_micros)?);
        self.check_owner(origin).await?;
        let comment = self.comment(number);
        let sql = format!(
            "BEGIN; SET LOCAL synchronous_commit = local; {comment}; SELECT pg_current_wal_insert_lsn(); COMMIT"
        );
        let [position] =
            origin.query_one(&sql).await.map_err(|error| error.context("running COMMENT ON PUBLICATION"))?;
        Ok(Stamp { number, position: parse_position(&position)? })
    }

    /// PostgreSQL's own error would suggest `OWNER TO`, which costs a copy if the publication has been altered before.
    async fn check_owner(&self, origin: &mut OriginConnection) -> Result<()> {
        let sql = format!(
            "SELECT format('only its owner can comment on publication %s: GRANT %s TO %I', pubname, pubowner::regrole, current_user)
            FROM pg_publication WHERE pubname = '{}' AND NOT pg_has_role(pubowner, 'USAGE')",
            self.publication
        );
        origin.query(&sql).await?.pop().map_or(Ok(()), |[remedy]| Err(Error::invalid(SqlState::DATA_EXCEPTION, remedy)))
    }

    /// The key of the advisory lock that the source's connections share.
    fn lock_key(&self) -> String {
        format!("('x' || left(md5('{}'), 15))::bit(60)::bigint", self.publication)
    }

    /// Marks a connection as one that [`Self::remove`] must end.
    pub async fn enlist(&self, origin: &mut OriginConnection) -> Result<()> {
        origin.execute(&format!("SELECT pg_advisory_lock_shared({})", self.lock_key())).await
    }

    /// Removes the slots and the publication, unless a later cluster has taken them over.
    pub async fn remove(&self, origin: &mut OriginConnection) -> Result<()> {
        if self.note(origin).await?.is_some_and(|note| note.restores > self.restores) {
            return Ok(());
        }
        let sql = format!(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_locks
            WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::bigint << 32 | objid::bigint) = {}",
            self.lock_key()
        );
        if origin.query(&sql).await?.iter().any(|[has_ended]| has_ended != "t") {
            return Err(Error::retry("one of its connections is slow to end"));
        }
        self.clear(origin, "").await?;
        origin.execute(&with_usual_path(&format!("DROP PUBLICATION IF EXISTS {}", self.publication))).await
    }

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

    /// Frees the connection that made it for a stream.
    pub async fn drop_temporary(&self, origin: &mut OriginConnection) -> Result<()> {
        origin.socket.patience = LONGEST_SILENCE;
        origin.execute(&format!("DROP_REPLICATION_SLOT {}_t", self.own())).await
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
        let sql = format!("SELECT {SENDS_EVERYTHING} FROM pg_publication WHERE pubname = '{name}'");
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
        if steps.is_empty() { Ok(()) } else { origin.execute(&with_usual_path(&steps.join(";"))).await }
    }
}

pub(crate) async fn state_of(origin: &mut OriginConnection, slot: &str, position: u64) -> Result<SlotState> {
    let sql = format!(
        "SELECT wal_status, confirmed_flush_lsn, pg_current_wal_lsn() FROM pg_replication_slots WHERE slot_name = '{slot}'"
    );
    Ok(SlotState::Flawed(match origin.query(&sql).await?.pop() {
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
        Some([_, confirmed, _]) => return parse_position(&confirmed).map(SlotState::Confirmed),
    }))
}
