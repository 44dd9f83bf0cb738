//! Reads what PostgreSQL's catalog says of some tables.
//!
//! It reads only the catalog's own rows, so inside a transaction it describes the tables as that transaction's snapshot has them.

use std::collections::{BTreeMap, BTreeSet};

use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::catalog::{OriginColumn, OriginKeyVersion, OriginPartition, OriginTable};
use silt_core::{ColumnType, Result};
use silt_sql::types::PgType;

use super::connection::OriginConnection;
use crate::socket::{malformed, number};

/// The locale that spells a column's `money` is kept among the labels, since a change of it is like a renaming.
pub(crate) const MONEY_LABEL: &str = "lc_monetary=";

#[derive(Clone, Default, PartialEq)]
pub(crate) struct FoundTable {
    /// Its oid is zero if there is none of that name.
    pub table: OriginTable,
    /// Why it cannot be mirrored, each with its remedy.
    pub obstacles: Vec<String>,
    /// Those of them that only a copy minds, since the stream needs no right to a partition.
    pub obstacles_to_copy: BTreeSet<String>,
    /// Those that hold its rows: itself, or its lowest partitions.
    pub leaves: Vec<FoundLeaf>,
    /// The partitions that cannot have brought rows with them, nor lost any unseen after the transaction that made them.
    pub blank_partitions: Vec<u32>,
    /// For each column, the text of its value in the rows that are older than it.
    pub backfills: Vec<Option<String>>,
    /// The numbers of the columns for which its partitions do not agree on that.
    pub unsure_backfills: Vec<i16>,
    /// A look finds these two, which are of the time since the mirror's description.
    pub has_renamed_new_label: bool,
    pub has_lapsed_publication: bool,
    /// A look sets this instead of an obstacle if a followed table has lost its name. The rest then describes what had that name.
    pub absence: Option<String>,
}

#[derive(Clone, PartialEq)]
pub(crate) struct FoundLeaf {
    pub quoted_name: String,
    pub oid: u32,
    pub file: u32,
    pub is_readable: bool,
}

pub(crate) fn quoted_name(table: &OriginTable) -> String {
    format!("{}.{}", escape_identifier(&table.schema), escape_identifier(&table.name))
}

/// The key is the index by which the log names a row. With `REPLICA IDENTITY FULL`, the primary key will do.
const KEY_OF_C: &str = "LEFT JOIN pg_index k ON k.indrelid = c.oid AND k.indimmediate AND k.indisvalid
    AND CASE c.relreplident WHEN 'i' THEN k.indisreplident WHEN 'n' THEN false ELSE k.indisprimary END";

/// The table with each schema and name, in their order. Call it in a transaction that has one snapshot.
pub(crate) async fn describe(
    origin: &mut OriginConnection,
    names: &[[String; 2]],
    publication: &str,
) -> Result<Vec<FoundTable>> {
    let unknown = |[schema, name]: [String; 2]| FoundTable {
        table: OriginTable { schema, name, ..OriginTable::default() },
        ..FoundTable::default()
    };
    let mut found = Vec::from_iter(names.iter().cloned().map(unknown));
    let [schemas, tables] =
        [0, 1].map(|part| Vec::from_iter(names.iter().map(|it| escape_literal(&it[part]))).join(","));
    let tree = format!(
        "WITH RECURSIVE tree AS (
            SELECT w.place - 1 AS place, c.oid, c.relkind, c.relfilenode, NULL::text AS attached_by
            FROM unnest(ARRAY[{schemas}]::name[], ARRAY[{tables}]::name[]) WITH ORDINALITY w (nspname, relname, place)
                JOIN pg_namespace n USING (nspname) JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = w.relname
            UNION ALL SELECT place, c.oid, c.relkind, c.relfilenode, i.xmin::text
            FROM tree JOIN pg_inherits i ON i.inhparent = tree.oid AND tree.relkind = 'p' AND NOT i.inhdetachpending
                JOIN pg_class c ON c.oid = i.inhrelid)"
    );
    add_relations(origin, &tree, publication, &mut found).await?;
    add_columns(origin, &tree, &mut found).await?;
    for absent in found.iter_mut().filter(|found| found.table.oid == 0) {
        absent
            .obstacles
            .push(format!("table {} does not exist: check its schema and name", quoted_name(&absent.table)));
    }
    Ok(found)
}

async fn add_relations(
    origin: &mut OriginConnection,
    tree: &str,
    publication: &str,
    found: &mut [FoundTable],
) -> Result<()> {
    // ATTACH PARTITION updates the rows of a table's own columns. In a table that was born a partition, they are as old as ctid's.
    // Recovery makes them seem so in any table, even one of a prepared transaction that commits later.
    let recovered_at = escape_literal(&origin.session.recovered_at);
    let sql = format!(
        "{tree} SELECT place, c.oid, n.nspname, c.relname, c.relfilenode, attached_by, CASE
            WHEN c.relkind NOT IN ('r', 'p') THEN 'is not an ordinary table: leave it out'
            WHEN c.relpersistence <> 'p' THEN 'is not logged: run ALTER TABLE with SET LOGGED, or leave it out'
            WHEN c.relispartition AND attached_by IS NULL AND c.oid IN (SELECT oid FROM tree WHERE attached_by IS NOT NULL)
                THEN 'is a partition of another of the tables: leave it out'
            WHEN c.relkind = 'r' AND c.relhassubclass AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid)
                THEN 'has tables that inherit from it: leave it out'
            WHEN k.indrelid IS NULL THEN 'has no usable key: give it a primary key that is not deferrable and REPLICA IDENTITY DEFAULT, or REPLICA IDENTITY USING INDEX'
            END,
            CASE WHEN attached_by IS NOT NULL AND NOT (has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
                THEN format('cannot be copied: GRANT SELECT on it TO %I, with USAGE on its schema', current_user)
            WHEN attached_by IS NULL AND NOT (pg_has_role(c.relowner, 'USAGE') AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
                THEN format('can be published only by its owner: GRANT %s TO %I, with USAGE on its schema', c.relowner::regrole, current_user)
            WHEN row_security_active(c.oid) THEN 'hides rows from this user: give the user BYPASSRLS' END,
            (SELECT array_agg(attname ORDER BY attname) FROM pg_attribute
                WHERE attrelid = c.oid AND attnum = ANY ((k.indkey::int2[])[0:k.indnkeyatts - 1])),
            attached_by IS NOT NULL AND c.relfilenode IN (0, c.oid) AND EXISTS (SELECT FROM pg_attribute a, pg_attribute s
                WHERE a.attrelid = c.oid AND s.attrelid = c.oid AND s.attnum = -1 AND a.attinhcount > 0 AND a.xmin = s.xmin AND a.cmin = s.cmin),
            (SELECT concat_ws(' ', p.oid, p.xmin, r.oid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
                WHERE p.pubname = '{publication}' AND r.prrelid = c.oid),
            coalesce((SELECT min(oid) FROM pg_constraint WHERE conrelid = c.oid AND conindid = k.indexrelid AND contype = 'p'), k.indexrelid, 0),
            coalesce((SELECT relfilenode FROM pg_class WHERE oid = k.indexrelid), 0),
            CASE WHEN c.relkind = 'p' THEN (SELECT {recovered_at} || ' ' || count(*) FROM pg_prepared_xact()
                WHERE prepared < nullif({recovered_at}, '')::timestamptz) END
        FROM tree JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = c.relnamespace {KEY_OF_C}
        ORDER BY place, attached_by IS NOT NULL, c.oid"
    );
    let mut keys = BTreeMap::new();
    for [
        place,
        oid,
        schema,
        name,
        file,
        attached_by,
        of_kind,
        of_rights,
        key,
        is_blank,
        version,
        constraint,
        index,
        recovery,
    ] in origin.query_prepared(sql).await?
    {
        let found = found.get_mut(number::<usize>(&place)?).ok_or_else(malformed)?;
        let (oid, file) = (number(&oid)?, number(&file)?);
        let quoted_name = quoted_name(&OriginTable { schema, name, ..OriginTable::default() });
        let has_other_key = *keys.entry(place).or_insert_with(|| key.clone()) != key && found.obstacles.is_empty();
        let of_key = if has_other_key {
            "has another key than the table that it is a partition of: give both one REPLICA IDENTITY"
        } else {
            ""
        };
        let obstacles = [&of_kind, &of_rights, of_key].into_iter().filter(|obstacle| !obstacle.is_empty());
        found.obstacles.extend(obstacles.map(|obstacle| format!("table {quoted_name} {obstacle}")));
        if !attached_by.is_empty() && !of_rights.is_empty() {
            found.obstacles_to_copy.insert(format!("table {quoted_name} {of_rights}"));
        }
        found.leaves.extend((file != 0).then_some(FoundLeaf {
            quoted_name,
            oid,
            file,
            is_readable: of_rights.is_empty(),
        }));
        found.blank_partitions.extend((is_blank == "t").then_some(oid));
        if attached_by.is_empty() {
            found.table.oid = oid;
            found.table.file = file;
            found.table.publication_version = version;
            found.table.key_version = Some(OriginKeyVersion { oid: number(&constraint)?, file: number(&index)? });
            found.table.recovery = recovery;
        } else {
            found.table.partitions.push(OriginPartition { oid, file, attached_by: number(&attached_by)? });
        }
    }
    Ok(())
}

async fn add_columns(origin: &mut OriginConnection, tree: &str, found: &mut [FoundTable]) -> Result<()> {
    // VACUUM FULL updates the row of a column that was added with a default. ALTER … TYPE makes the default anew as well.
    // Each label is listed with its text, and again with its writer, which shows that it was renamed and given its name back.
    // A partition that was made with a column has no rows that are older.
    // `v` is the type that is inside all of a column's domains, arrays and ranges.
    let sql = format!(
        "{tree}, backfills AS (
            SELECT place, attname, min(text) AS text, count(DISTINCT text) > 1 AS is_unsure
            FROM tree JOIN pg_attribute a ON attrelid = tree.oid AND attnum > 0 AND tree.relkind = 'r',
                coalesce('=' || array_to_string(attmissingval, ''), '') AS text
            WHERE atthasmissing OR attached_by IS DISTINCT FROM a.xmin::text OR tree.relfilenode <> tree.oid
            GROUP BY place, attname)
        SELECT tree.place, a.attnum, a.attname, a.atttypid, a.atttypmod,
            coalesce((SELECT 'd' || oid FROM pg_attrdef WHERE adrelid = c.oid AND adnum = a.attnum), a.xmin::text), c.relnatts,
            array_position((k.indkey::int2[])[0:k.indnkeyatts - 1], a.attnum), b.oid,
            CASE t.typtype WHEN 'd' THEN t.typtypmod ELSE a.atttypmod END,
            CASE WHEN a.attgenerated <> '' THEN 'is generated, so the log lacks its values'
                WHEN v.typtype = 'c' THEN 'has a composite type, which can change unseen'
                WHEN 'd' IN (b.typtype, e.typtype) THEN 'has a domain inside a domain or an array, which is not supported' END,
            (SELECT string_agg(format('%s=%s %1$s@%3$s', oid, md5(enumlabel), xmin), ' ' ORDER BY oid) FROM pg_enum WHERE enumtypid = v.oid),
            f.text, f.is_unsure,
            CASE WHEN v.oid = 'money'::regtype THEN (SELECT reset_val FROM pg_settings WHERE name = 'lc_monetary') END
        FROM tree JOIN pg_class c ON c.oid = tree.oid AND attached_by IS NULL {KEY_OF_C}
            JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
            JOIN pg_type t ON t.oid = a.atttypid
            JOIN pg_type b ON b.oid = CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.oid END
            LEFT JOIN pg_type e ON e.oid = b.typelem
            CROSS JOIN LATERAL (WITH RECURSIVE layers AS (
                    SELECT 0 AS depth, b.oid, b.typtype, b.typbasetype, b.typelem
                    UNION ALL SELECT depth + 1, i.* FROM layers l, LATERAL (SELECT oid, typtype, typbasetype, typelem FROM pg_type
                        WHERE oid = CASE WHEN l.typtype = 'd' THEN l.typbasetype
                            WHEN l.typtype IN ('r', 'm') THEN (SELECT rngsubtype FROM pg_range WHERE l.oid IN (rngtypid, rngmultitypid))
                            ELSE nullif(l.typelem, 0) END LIMIT 1) i)
                SELECT oid, typtype FROM layers ORDER BY depth DESC LIMIT 1) v
            LEFT JOIN backfills f ON f.place = tree.place AND f.attname = a.attname
        ORDER BY tree.place, a.attnum"
    );
    for [
        place,
        at,
        name,
        ty,
        modifier,
        version,
        last,
        key_place,
        base,
        base_modifier,
        obstacle,
        labels,
        backfill,
        is_unsure,
        money_locale,
    ] in origin.query_prepared(sql).await?
    {
        let found = found.get_mut(number::<usize>(&place)?).ok_or_else(malformed)?;
        let table = &mut found.table;
        if !obstacle.is_empty() {
            found
                .obstacles
                .push(format!("column \"{name}\" of table {} {obstacle}: leave the table out", quoted_name(table)));
        }
        let (at, key_place) = (number(&at)?, key_place.parse().ok());
        table.columns.push(OriginColumn {
            number: at,
            name,
            type_oid: number(&ty)?,
            type_modifier: number(&modifier)?,
            held_as: column_type(number(&base)?, number(&base_modifier)?, key_place.is_some()),
            key_place,
        });
        table.last_column = number(&last)?;
        table.column_versions += &format!("{version} ");
        table.labels.extend(labels.split_whitespace().map(|label| format!("{at} {label}")));
        if !money_locale.is_empty() {
            table.labels.push(format!("{at} {MONEY_LABEL}{money_locale}"));
        }
        found.backfills.push(backfill.strip_prefix('=').map(str::to_owned));
        found.unsure_backfills.extend((is_unsure == "t").then_some(at));
    }
    Ok(())
}

/// A type that Silt lacks, or cannot have in a key, is mirrored as text, in PostgreSQL's own spelling.
fn column_type(oid: u32, modifier: i32, is_in_key: bool) -> ColumnType {
    let Some(ty) = PgType::from_oid(oid) else { return ColumnType::Text };
    let declared = u32::try_from(modifier.saturating_sub(4)).ok();
    let item = match (ty.stored().item(), declared) {
        (ColumnType::AnyNumeric, Some(packed)) if packed >> 16 <= 38 && packed & 0xffff <= packed >> 16 => {
            ColumnType::Numeric { precision: (packed >> 16) as u8, scale: packed as u8 }
        }
        (ColumnType::Varchar { .. }, max_chars) => ColumnType::Varchar { max_chars },
        (ColumnType::BPCHAR, Some(max_chars)) => ColumnType::Char { max_chars },
        (item, _) => item,
    };
    let ty = if ty.is_array { item.array() } else { item };
    if is_in_key { in_key(ty) } else { ty }
}

pub(crate) fn in_key(ty: ColumnType) -> ColumnType {
    if ty == ColumnType::Jsonb || !ty.compares_as_stored() { ColumnType::Text } else { ty }
}
