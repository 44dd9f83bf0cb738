//! Reads PostgreSQL's settings and catalog, and says what stands in the way of mirroring it.

use std::collections::BTreeMap;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::Result;
use silt_core::catalog::{OriginColumn, OriginTable};

use crate::connection::{APPLICATION_NAME, OriginConnection, malformed};

/// The tables that `FOR ALL TABLES` means. Those of extensions are left out.
const USER_TABLES: &str = "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relkind IN ('r', 'p') AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

/// A table as it is now.
pub(crate) struct FoundTable {
    pub table: OriginTable,
    /// The type and modifier of each column, with a domain replaced by its base.
    pub base_types: Vec<(u32, i32)>,
    /// Why it cannot be mirrored, each with its remedy.
    pub obstacles: Vec<String>,
}

pub(crate) fn quoted_name(table: &OriginTable) -> String {
    format!("{}.{}", escape_identifier(&table.schema), escape_identifier(&table.name))
}

fn number<T: std::str::FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| malformed())
}

pub(crate) async fn history(origin: &mut OriginConnection) -> Result<String> {
    let [system, timeline] = origin.query_one("IDENTIFY_SYSTEM").await?;
    Ok(format!("system {system}, timeline {timeline}"))
}

/// The ways in which following this server could harm it.
pub(crate) async fn dangers(origin: &mut OriginConnection, allows_unlimited_wal: bool) -> Result<Vec<String>> {
    let sql = "SELECT current_setting('synchronous_standby_names'), current_setting('max_slot_wal_keep_size', true)";
    let [standbys, kept] = origin.query_one(sql).await?;
    let mut dangers = Vec::new();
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
        CASE WHEN pg_is_in_recovery() THEN 'the server is a standby: connect to its primary' END,
        CASE WHEN (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int
            THEN 'the server has no free slot: raise max_replication_slots' END,
        CASE WHEN NOT has_database_privilege(current_database(), 'CREATE')
            THEN format('the user cannot make a publication: GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user) END])";
    Ok(origin.query(sql).await?.into_iter().map(|[lack]| lack).filter(|lack| !lack.is_empty()).collect())
}

pub(crate) async fn user_tables(origin: &mut OriginConnection) -> Result<Vec<u32>> {
    origin.query(USER_TABLES).await?.iter().map(|[oid]| number(oid)).collect()
}

pub(crate) async fn find(origin: &mut OriginConnection, schema: &str, name: &str) -> Result<Option<u32>> {
    let (schema, name) = (escape_literal(schema), escape_literal(name));
    let sql = format!(
        "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = {schema} AND relname = {name}"
    );
    origin.query(&sql).await?.first().map(|[oid]| number(oid)).transpose()
}

/// Those of the tables that exist, by their oids.
pub(crate) async fn describe(origin: &mut OriginConnection, oids: &[u32]) -> Result<BTreeMap<u32, FoundTable>> {
    let oids = Vec::from_iter(oids.iter().map(u32::to_string)).join(",");
    // The key is the index by which the log names a row. With REPLICA IDENTITY FULL, the primary key will do.
    let tables = format!(
        "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND c.oid = ANY ('{{{oids}}}'::oid[])
        LEFT JOIN pg_index k ON k.indrelid = c.oid AND k.indimmediate AND k.indisvalid
            AND CASE c.relreplident WHEN 'i' THEN k.indisreplident WHEN 'n' THEN false ELSE k.indisprimary END"
    );
    let sql = format!(
        "SELECT c.oid, n.nspname, c.relname, c.relfilenode, CASE
            WHEN c.relkind = 'p' THEN 'is partitioned, which is not supported: list its partitions instead'
            WHEN c.relkind <> 'r' THEN 'is not an ordinary table: leave it out'
            WHEN c.relpersistence <> 'p' THEN 'is not logged: run ALTER TABLE with SET LOGGED, or leave it out'
            WHEN EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) THEN 'has tables that inherit from it: leave it out'
            WHEN k.indrelid IS NULL THEN 'has no usable key: give it a primary key that is not deferrable and REPLICA IDENTITY DEFAULT, or REPLICA IDENTITY USING INDEX'
            END,
            CASE WHEN NOT (pg_has_role(c.relowner, 'USAGE') AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
                THEN format('can be published only by its owner: GRANT %s TO %I, with USAGE on its schema', c.relowner::regrole, current_user)
            WHEN row_security_active(c.oid) THEN 'hides rows from this user: give the user BYPASSRLS' END
        FROM {tables}"
    );
    let mut found = BTreeMap::new();
    for [oid, schema, name, file, of_kind, of_rights] in origin.query(&sql).await? {
        let (oid, column_versions) = (number(&oid)?, String::new());
        let table = OriginTable { oid, schema, name, columns: Vec::new(), file, column_versions, labels: Vec::new() };
        let obstacles = [of_kind, of_rights].into_iter().filter(|obstacle| !obstacle.is_empty());
        let obstacles = obstacles.map(|obstacle| format!("table {} {obstacle}", quoted_name(&table))).collect();
        found.insert(oid, FoundTable { table, base_types: Vec::new(), obstacles });
    }
    let sql = format!(
        "SELECT c.oid, a.attnum, a.attname, a.atttypid, a.atttypmod, a.xmin,
            array_position((k.indkey::int2[])[0:k.indnkeyatts - 1], a.attnum), b.oid,
            CASE t.typtype WHEN 'd' THEN t.typtypmod ELSE a.atttypmod END,
            CASE WHEN a.attgenerated <> '' THEN 'is generated, so the log lacks its values'
                WHEN 'c' IN (b.typtype, e.typtype) THEN 'has a composite type, which can change unseen'
                WHEN 'd' IN (b.typtype, e.typtype) THEN 'has a domain inside a domain or an array, which is not supported' END,
            (SELECT string_agg(oid || '=' || md5(enumlabel), ' ' ORDER BY oid) FROM pg_enum WHERE enumtypid IN (b.oid, b.typelem))
        FROM {tables} JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
            JOIN pg_type t ON t.oid = a.atttypid
            JOIN pg_type b ON b.oid = CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.oid END
            LEFT JOIN pg_type e ON e.oid = b.typelem
        ORDER BY c.oid, a.attnum"
    );
    for [oid, at, name, ty, modifier, version, place, base, base_modifier, obstacle, labels] in
        origin.query(&sql).await?
    {
        let Some(FoundTable { table, base_types, obstacles }) = found.get_mut(&number(&oid)?) else { continue };
        if !obstacle.is_empty() {
            obstacles
                .push(format!("column \"{name}\" of table {} {obstacle}: leave the table out", quoted_name(table)));
        }
        let (type_oid, type_modifier, key_place) = (number(&ty)?, number(&modifier)?, place.parse().ok());
        table.columns.push(OriginColumn { number: number(&at)?, name, type_oid, type_modifier, key_place });
        table.column_versions += &format!("{version} ");
        table.labels.extend(labels.split_whitespace().map(str::to_owned));
        base_types.push((number(&base)?, number(&base_modifier)?));
    }
    Ok(found)
}

/// How a table has changed since `CREATE SOURCE`, if its log may no longer describe the mirror's rows. DDL sends no rows.
pub(crate) fn change_in(then: &OriginTable, now: Option<&FoundTable>) -> Option<String> {
    let how = match now {
        None => "has been dropped",
        Some(FoundTable { obstacles, .. }) if !obstacles.is_empty() => return Some(obstacles.join("; ")),
        Some(FoundTable { table, .. }) if quoted_name(table) != quoted_name(then) => "has been renamed",
        Some(FoundTable { table, .. }) if table.columns != then.columns => "has other columns or another key",
        // TRUNCATE changes only the file, and SET DEFAULT only a column. ALTER … TYPE … USING changes both.
        Some(FoundTable { table, .. }) if table.file != then.file && table.column_versions != then.column_versions => {
            "may have been rewritten by ALTER TABLE"
        }
        Some(FoundTable { table, .. }) if table.labels != then.labels => "has an enum whose labels have changed",
        Some(_) => return None,
    };
    Some(format!("table {} {how}", quoted_name(then)))
}

/// It changes when the publication is altered, and when a table leaves it, even to come back.
pub(crate) async fn publication_version(origin: &mut OriginConnection, name: &str) -> Result<Option<String>> {
    let sql = format!(
        "SELECT md5(concat(p.oid, ' ', p.xmin, (SELECT string_agg(' ' || oid, '' ORDER BY oid) FROM pg_publication_rel WHERE prpubid = p.oid)))
        FROM pg_publication p WHERE pubname = '{name}'"
    );
    Ok(origin.query(&sql).await?.pop().map(|[version]| version))
}
