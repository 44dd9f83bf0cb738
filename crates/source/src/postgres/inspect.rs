//! Reads PostgreSQL's settings, and says what stands in the way of mirroring it.

use silt_core::Result;

use super::connection::{APPLICATION_NAME, OriginConnection};

/// Which database a replication connection has reached.
pub(crate) struct ServerIdentity {
    pub identity: String,
    pub timeline: String,
}

pub(crate) async fn identify(origin: &mut OriginConnection) -> Result<ServerIdentity> {
    let [system, timeline] = origin.query_one("IDENTIFY_SYSTEM").await?;
    let [database] = origin.query_one("SELECT oid FROM pg_database WHERE datname = current_database()").await?;
    Ok(ServerIdentity { identity: format!("database {database} of system {system}"), timeline })
}

/// The ways in which following this server could harm it, or its primary.
pub(crate) async fn dangers(origin: &mut OriginConnection, allows_unlimited_wal: bool) -> Result<Vec<String>> {
    let sql = "SELECT current_setting('synchronous_standby_names'), current_setting('max_slot_wal_keep_size', true), pg_is_in_recovery()";
    let [standbys, kept, is_standby] = origin.query_one(sql).await?;
    let mut dangers =
        Vec::from_iter((is_standby == "t").then(|| "the server is a standby: connect to its primary".to_owned()));
    let mut names = standbys.split([' ', '\t', '\n', ',', '(', ')', '"']);
    if names.any(|name| name == "*" || name.eq_ignore_ascii_case(APPLICATION_NAME)) {
        dangers.push("the server could choose Silt as its synchronous standby, and its commits would wait: name the real standbys in synchronous_standby_names".into());
    }
    if kept == "-1" && !allows_unlimited_wal {
        dangers.push("a stalled source could fill the server's disk: set max_slot_wal_keep_size, or accept that by WITH (unlimited_wal = true)".into());
    }
    Ok(dangers)
}

/// What the server lacks for a new source.
pub(crate) async fn lacks(origin: &mut OriginConnection) -> Result<Vec<String>> {
    let sql = "SELECT unnest(ARRAY[
        CASE WHEN current_setting('server_version_num')::int < 140000 THEN 'the server is too old: upgrade it to PostgreSQL 14 or later' END,
        CASE WHEN current_setting('wal_level') <> 'logical' THEN 'the server''s log cannot be decoded: set wal_level = logical, and restart it' END,
        CASE WHEN (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int
            THEN 'the server has no free slot: raise max_replication_slots' END,
        CASE WHEN NOT has_database_privilege(current_database(), 'CREATE')
            THEN format('the user cannot make a publication: GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user) END])";
    Ok(origin.query(sql).await?.into_iter().map(|[lack]| lack).filter(|lack| !lack.is_empty()).collect())
}

/// The schemas and names of the tables that `FOR ALL TABLES` means. Partitions, and the tables of extensions, are left out.
pub(crate) async fn user_tables(origin: &mut OriginConnection) -> Result<Vec<[String; 2]>> {
    let sql = "SELECT n.nspname, c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e') ORDER BY c.oid";
    origin.query(sql).await
}
