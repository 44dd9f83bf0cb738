//! The relations of `pg_catalog` and `information_schema`.
//!
//! Every one that PostgreSQL 15 has exists here with the same columns (`catalogs.txt`). Those that mean something in Silt have a
//! query over the `silt` tables (`views.sql`), and the rest are empty. A query gives only the columns that say something. The
//! others are null, or zero, false or empty if they cannot be null.

use std::collections::HashMap;
use std::sync::LazyLock;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use itertools::Itertools;

use super::types::{self, SystemType};

/// The column that says which catalog a row is from. It is there only for a query that names it, as `*` leaves it out.
pub(crate) const TABLE_OID_COLUMN: &str = "tableoid";

pub(crate) struct SystemRelation {
    pub schema: &'static str,
    pub name: &'static str,
    pub(super) oid: i64,
    pub(super) is_view: bool,
    pub(super) columns: Vec<SystemColumn>,
}

pub(super) struct SystemColumn {
    pub name: &'static str,
    pub type_oid: u32,
    pub nullable: bool,
}

pub(super) static CATALOGS: LazyLock<Vec<SystemRelation>> = LazyLock::new(|| {
    let paragraphs = include_str!("catalogs.txt").split("\n\n").skip(1);
    paragraphs.map(|text| SystemRelation::parse(text).expect("catalogs.txt is well formed")).collect()
});

/// The relation of this name in `pg_catalog`, `information_schema` or `silt`.
pub(crate) fn catalog(schema: &str, name: &str) -> Option<&'static SystemRelation> {
    static BY_NAME: LazyLock<HashMap<(&str, &str), &SystemRelation>> =
        LazyLock::new(|| CATALOGS.iter().map(|relation| ((relation.schema, relation.name), relation)).collect());
    let by_name: &HashMap<(&str, &str), &'static SystemRelation> = &BY_NAME;
    by_name.get(&(schema, name)).copied()
}

/// The OID of one of the tables of `pg_catalog`, by which other catalogs say what kind of object they mean.
pub(super) fn class_oid(name: &str) -> i64 {
    catalog("pg_catalog", name).expect("PostgreSQL has this catalog").oid
}

impl SystemRelation {
    fn parse(text: &'static str) -> Option<Self> {
        let mut words = text.split_whitespace();
        let (full_name, oid, kind) = words.next_tuple()?;
        let (schema, name) = full_name.split_once('.')?;
        let column = |word: &'static str| {
            let (name, ty) = word.split_once(':')?;
            let type_oid = types::oid_of_short_name(ty.trim_end_matches('!'))?;
            Some(SystemColumn { name, type_oid, nullable: !ty.ends_with('!') })
        };
        let columns = words.map(column).collect::<Option<_>>()?;
        Some(Self { schema, name, oid: oid.parse().ok()?, is_view: kind == "view", columns })
    }

    /// The query that gives its rows, unless it is always empty.
    pub fn query(&self) -> Option<&'static str> {
        let heading = format!("CREATE VIEW {}.{} AS\n", self.schema, self.name);
        Some(include_str!("views.sql").split_once(&heading)?.1.split_once(";\n")?.0)
    }

    /// Gives the plan of its [query](Self::query) all of its columns, in their order and with their types.
    pub fn complete(&self, rows: Option<LogicalPlan>, with_table_oid: bool) -> Result<LogicalPlan> {
        let rows = rows.map_or_else(|| LogicalPlanBuilder::empty(false), LogicalPlanBuilder::from);
        let mut items = Vec::new();
        for column in &self.columns {
            let (ty, system_type) = types::held_as(column.type_oid);
            let ty = ty.arrow();
            let value = match rows.schema().qualified_field_with_unqualified_name(column.name) {
                Ok(given) => Expr::Column(Column::from(given)).cast_to(&ty, rows.schema())?,
                Err(_) => lit(filler(&ty, column.nullable)?),
            };
            items.push(system_type.into_iter().fold(value, |value, ty| ty.mark(value)).alias(column.name));
        }
        if with_table_oid && !self.is_view {
            items.push(SystemType::Oid.mark(lit(self.oid)).alias(TABLE_OID_COLUMN));
        }
        rows.project(items)?.build()
    }
}

fn filler(ty: &DataType, nullable: bool) -> Result<ScalarValue> {
    if nullable || ty.is_nested() { ScalarValue::try_from(ty) } else { ScalarValue::new_default(ty) }
}
