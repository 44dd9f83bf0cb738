//! Reads MySQL's settings and catalog, and says what stands in the way of mirroring it.

use silt_core::catalog::{OriginColumn, OriginTable};
use silt_core::{ColumnType, Result};

use super::connection::{MysqlConnection, UNTRUSTED};
use super::server::{identity, lacks};
use super::values::kind;
use crate::address::OriginAddress;
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::socket::number;

pub(super) fn identifier(name: &str) -> String {
    format!("`{}`", name.replace('`', "``"))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// The condition that picks a table's rows in `information_schema`.
pub(super) fn is_of(table: &OriginTable) -> String {
    format!("table_schema = {} AND table_name = {}", literal(&table.schema), literal(&table.name))
}

/// The server's identity, what is wrong with it, and these tables or else all of its database's.
pub(crate) async fn inspect(
    address: &OriginAddress,
    names: Option<Vec<[String; 2]>>,
) -> Result<(String, Vec<String>, Vec<FoundTable>)> {
    let origin = &mut MysqlConnection::open(address).await?;
    let all = format!(
        "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema = {} AND table_type NOT IN ('VIEW', 'SEQUENCE')",
        literal(&address.database)
    );
    let mut found = Vec::new();
    for name in if let Some(names) = names { names } else { origin.query(&all).await? } {
        found.push(describe(origin, name).await?);
    }
    let schemas = Vec::from_iter(found.iter().map(|found| found.table.schema.clone()));
    let mut lacks = Vec::from_iter(lacks(origin, &schemas).await?.into_iter().map(|lack| lack.text));
    if origin.relies_on_cached_password {
        lacks.push(format!("the server will ask for the password once it restarts, and {UNTRUSTED}"));
    }
    Ok((identity(origin).await?, lacks, found))
}

pub(super) async fn describe(origin: &mut MysqlConnection, [schema, name]: [String; 2]) -> Result<FoundTable> {
    let mut table = OriginTable { schema, name, ..OriginTable::default() };
    let (is_of, mut obstacles) = (is_of(&table), Vec::new());
    let sql = format!(
        "SELECT column_name FROM information_schema.statistics WHERE {is_of} AND index_name = 'PRIMARY' ORDER BY seq_in_index"
    );
    let key: Vec<[String; 1]> = origin.query(&sql).await?;
    match origin
        .query(&format!(
            "SELECT table_schema, table_name, engine, table_type FROM information_schema.tables WHERE {is_of}"
        ))
        .await?
        .pop()
    {
        None => obstacles.push("does not exist, or the user lacks SELECT on it".to_owned()),
        // The log would have that spelling, and its rows be passed over.
        Some([schema, name, _, _]) if schema != table.schema || name != table.name => {
            obstacles.push(format!("must be spelled \"{schema}\".\"{name}\""));
        }
        Some([_, _, engine, kind]) if [&engine, &kind] != ["InnoDB", "BASE TABLE"] => {
            obstacles.push("is not a plain table of InnoDB: leave it out".into())
        }
        Some(_) if key.is_empty() => obstacles.push("has no usable key: give it a primary key".into()),
        Some(_) => {
            // A user who may only read is not shown the table's constraints in `information_schema`.
            let [_, definition] = origin
                .query_one(&format!("SHOW CREATE TABLE {}.{}", identifier(&table.schema), identifier(&table.name)))
                .await?;
            let cascades = |line: &str| {
                line.contains(" FOREIGN KEY ") && (line.contains(" CASCADE") || line.contains(" SET NULL"))
            };
            if definition.lines().any(cascades) {
                obstacles.push(
                    "has a foreign key with CASCADE or SET NULL, whose changes the log lacks: leave it out".into(),
                );
            }
        }
    }
    let sql = format!(
        "SELECT column_name, data_type, column_type, character_set_name, numeric_precision, numeric_scale, character_octet_length, extra
        FROM information_schema.columns WHERE {is_of} ORDER BY ordinal_position"
    );
    for ([name, ty, declared, charset, precision, scale, length, extra], at) in
        origin.query(&sql).await?.into_iter().zip(1..)
    {
        let found = column_type(&ty, &declared, &charset, [&precision, &scale].map(|it| it.parse().unwrap_or(0)));
        let Some((type_oid, held_as)) = found.filter(|_| !extra.contains("VIRTUAL")) else {
            obstacles.push(format!(
                "has the column \"{name}\" ({}), which is not supported: leave the table out",
                [declared, charset, extra].join(" ").trim_end()
            ));
            continue;
        };
        let labels = declared.split_once("('").map_or("", |(_, list)| list.strip_suffix("')").unwrap_or(list));
        table.labels.push(labels_in(labels));
        let key_place = key.iter().position(|[it]| *it == name).map(|place| place as u16);
        let type_modifier = match &*ty {
            "binary" => number(&length)?,
            "uuid" | "inet6" => 16,
            "inet4" => 4,
            _ => 0,
        };
        table.columns.push(OriginColumn { number: at, name, type_oid, type_modifier, held_as, key_place });
    }
    let obstacles = obstacles.iter().map(|obstacle| format!("table {} {obstacle}", quoted_name(&table))).collect();
    Ok(FoundTable { backfills: vec![None; table.columns.len()], table, obstacles, ..FoundTable::default() })
}

/// Data version 16 did not tell ASCII from UTF-8.
pub(super) fn has_same_columns(known: &OriginTable, found: &OriginTable) -> bool {
    let is_same = |(old, new): (&OriginColumn, &OriginColumn)| {
        old == new || (new.type_oid == kind::ASCII && *old == OriginColumn { type_oid: kind::PLAIN, ..new.clone() })
    };
    known.labels == found.labels
        && known.columns.len() == found.columns.len()
        && known.columns.iter().zip(&found.columns).all(is_same)
}

/// Turns `a','b''c` into the labels with a zero between them.
fn labels_in(list: &str) -> String {
    let (mut letters, mut labels) = (list.chars(), String::new());
    while let Some(letter) = letters.next() {
        if letter == '\'' && letters.next() == Some(',') {
            letters.next();
            labels.push('\0');
        } else {
            labels.push(letter);
        }
    }
    labels
}

fn column_type(ty: &str, declared: &str, charset: &str, [precision, scale]: [u8; 2]) -> Option<(u32, ColumnType)> {
    use ColumnType::*;
    const UNSIGNED_BIGINT: ColumnType = Numeric { precision: 20, scale: 0 };
    let integer = |signed, unsigned| {
        if declared.contains("unsigned") { (kind::UNSIGNED, unsigned) } else { (kind::PLAIN, signed) }
    };
    Some(match ty {
        _ if declared.contains("COMPRESSED*/") || declared.ends_with("mariadb-5.3 */") => return None,
        "year" if declared == "year(2)" => (kind::SHORT_YEAR, SmallInt),
        "tinyint" | "year" => integer(SmallInt, SmallInt),
        "smallint" => integer(SmallInt, Int),
        "mediumint" => integer(Int, Int),
        "int" => integer(Int, BigInt),
        "bigint" => integer(BigInt, UNSIGNED_BIGINT),
        "bit" => (kind::BITS, if precision < 64 { BigInt } else { UNSIGNED_BIGINT }),
        "decimal" => (kind::PLAIN, if precision <= 38 { Numeric { precision, scale } } else { AnyNumeric }),
        "float" => (kind::FLOAT, Real),
        "double" => (kind::FLOAT, Double),
        "date" => (kind::DATE, Date),
        "datetime" => (kind::DATE, Timestamp),
        "timestamp" => (kind::DATE, TimestampTz),
        "time" => (kind::PLAIN, Interval),
        "json" => (kind::PLAIN, Jsonb),
        // The catalog shows a question mark for a letter beyond the basic plane, and escapes some others.
        "enum" | "set" if declared.contains(['?', '\\']) => return None,
        "enum" => (kind::ENUM, Text),
        "set" => (kind::SET, Text),
        "binary" | "varbinary" | "tinyblob" | "blob" | "mediumblob" | "longblob" => (kind::BYTES, Bytea),
        "geometry" | "point" | "linestring" | "polygon" | "multipoint" | "multilinestring" | "multipolygon"
        | "geometrycollection" | "geomcollection" => (kind::BYTES, Bytea),
        "uuid" => (kind::UUID, Uuid),
        "inet4" | "inet6" => (kind::INET, Text),
        "char" | "varchar" | "tinytext" | "text" | "mediumtext" | "longtext" => match charset {
            "utf8mb4" | "utf8mb3" | "utf8" => (kind::PLAIN, Text),
            "ascii" => (kind::ASCII, Text),
            "latin1" => (kind::LATIN1, Text),
            _ => return None,
        },
        _ => return None,
    })
}
