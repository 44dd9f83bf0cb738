//! The order of a table's primary key, by which a copy can go on from the middle of a range.
//!
//! Silt never compares two keys here, since only the server knows its collations. It asks for the rows in the index's order, and spells
//! the last that it has committed as a condition which every later row meets:
//!
//! ```text
//! PRIMARY KEY (a, b DESC), after the row (7, 3)      (`a` > 7 OR `a` = 7 AND (`b` <= 3))
//! ```
//!
//! That row meets it too, so a key's first columns will do if the next has no sure order.

use bytes::Bytes;
use silt_core::catalog::{OriginColumn, OriginTable};
use silt_core::{ColumnType, Result};
use silt_sql::types::output;

use super::connection::{MysqlConnection, MysqlPacket};
use super::describe::{identifier, is_of};
use super::values::kind;

/// The key's first columns, as far as a comparison is sure to agree with the index.
#[derive(Default)]
pub(super) struct KeyOrder(Vec<OrderedColumn>);

struct OrderedColumn {
    /// Among its table's.
    place: usize,
    name: String,
    descends: bool,
    spelling: KeySpelling,
}

/// How a value that a copy has read is given back to the server.
enum KeySpelling {
    Number,
    /// The number of a label, or of bits.
    Code,
    Date,
    Bytes,
    /// With its collation named, a condition keeps its meaning whatever becomes of the column.
    Text {
        charset: String,
        collation: String,
    },
}

impl KeyOrder {
    pub async fn read(origin: &mut MysqlConnection, table: &OriginTable) -> Result<Self> {
        let is_of = is_of(table);
        let sql = format!(
            "SELECT partition_name FROM information_schema.partitions WHERE {is_of} AND partition_name IS NOT NULL LIMIT 1"
        );
        let partitions: Vec<[String; 1]> = origin.query(&sql).await?;
        // MySQL may sort their rows, merge them in another order than it compares them, or look in too few of them.
        if !partitions.is_empty() {
            return Ok(Self::default());
        }
        let sql = format!(
            "SELECT column_name, collation, sub_part FROM information_schema.statistics
            WHERE {is_of} AND index_name = 'PRIMARY' ORDER BY seq_in_index"
        );
        let key: Vec<[String; 3]> = origin.query(&sql).await?;
        let sql = format!(
            "SELECT column_name, data_type, character_set_name, collation_name FROM information_schema.columns WHERE {is_of}"
        );
        let types: Vec<[String; 4]> = origin.query(&sql).await?;
        // An index of a column's prefix gives no order.
        let whole = key.iter().take_while(|[_, _, prefix_length]| prefix_length.is_empty());
        let columns = whole.map_while(|[name, direction, _]| {
            let place = table.columns.iter().position(|column| column.name == *name)?;
            let [_, ty, charset, collation] = types.iter().find(|[it, ..]| it == name)?;
            let spelling = KeySpelling::of(&table.columns[place], ty, charset, collation)?;
            Some(OrderedColumn { place, name: identifier(name), descends: direction == "D", spelling })
        });
        Ok(Self(columns.collect()))
    }

    pub fn descends(&self) -> bool {
        self.0.first().is_some_and(|first| first.descends)
    }

    /// What follows a table's name in the query for these rows. The index gives them in this order, so the server need not sort.
    pub fn clauses(&self, condition: &str) -> String {
        if self.0.is_empty() {
            return format!("WHERE {condition}");
        }
        let terms = self.0.iter().map(|it| format!("{}{}", it.name, if it.descends { " DESC" } else { "" }));
        format!("FORCE INDEX (PRIMARY) WHERE {condition} ORDER BY {}", Vec::from_iter(terms).join(", "))
    }

    /// The condition that this row and all after it meet.
    pub fn condition_from(&self, mut row: MysqlPacket) -> Option<String> {
        let values = Vec::from_iter(std::iter::from_fn(|| row.value().ok()));
        let spell = |column: &OrderedColumn| {
            let literal = column.spelling.literal(values.get(column.place)?.as_ref()?, column.descends)?;
            let operand = match column.spelling {
                KeySpelling::Code => format!("CAST({} AS UNSIGNED)", column.name),
                _ => column.name.clone(),
            };
            Some((operand, if column.descends { '<' } else { '>' }, literal))
        };
        let comparisons = Vec::from_iter(self.0.iter().map_while(spell));
        comparisons.into_iter().rfold(None, |next, (operand, beyond, literal)| {
            Some(match next {
                None => format!("({operand} {beyond}= {literal})"),
                Some(next) => format!("({operand} {beyond} {literal} OR {operand} = {literal} AND {next})"),
            })
        })
    }
}

impl KeySpelling {
    fn of(column: &OriginColumn, ty: &str, charset: &str, collation: &str) -> Option<Self> {
        use ColumnType::*;
        Some(match (column.type_oid, column.held_as) {
            (kind::SHORT_YEAR, _) => return None,
            // MariaDB's index pads these, and its comparisons do not.
            _ if ty == "char" && collation.contains("nopad") => return None,
            (kind::BITS | kind::ENUM | kind::SET, _) => Self::Code,
            (kind::BYTES | kind::UUID | kind::INET, _) => Self::Bytes,
            (kind::DATE, _) => Self::Date,
            (_, Text) => Self::Text { charset: identifier(charset), collation: identifier(collation) },
            (_, SmallInt | Int | BigInt | Numeric { .. } | AnyNumeric) => Self::Number,
            _ => return None,
        })
    }

    /// There is none for a value that may come after the one which the server has.
    fn literal(&self, value: &Bytes, descends: bool) -> Option<String> {
        let plain = |signs: &[u8]| {
            str::from_utf8(value).ok().filter(|_| value.iter().all(|it| it.is_ascii_digit() || signs.contains(it)))
        };
        let mut digits = Vec::new();
        output::hex(value, &mut digits);
        let digits = String::from_utf8_lossy(&digits);
        Some(match self {
            Self::Number | Self::Code => plain(b"-.")?.to_owned(),
            Self::Date => format!("'{}'", plain(b"-.: ").filter(|date| !date.starts_with("0000"))?),
            Self::Bytes => format!("X'{digits}'"),
            // It stands for any byte that is not ASCII, and each of those is greater.
            Self::Text { charset, .. } if descends && charset == "`ascii`" && value.contains(&b'?') => return None,
            Self::Text { charset, collation } => {
                format!("CONVERT(_utf8mb4 X'{digits}' USING {charset}) COLLATE {collation}")
            }
        })
    }
}
