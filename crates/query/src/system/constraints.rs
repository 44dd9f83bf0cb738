//! The rows of `silt.constraints`: each table's checks, and the constraints that are not enforced.

use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::{Check, Constraint, ConstraintKind, Result};

use super::names::{ListedRelation, NameContext, constraint_oid, namespace_oid, quoted, table_oid};
use super::objects::array_text;
use super::source::{RowSource, SystemRow, row};

impl RowSource {
    pub(super) async fn constraints(&self) -> Result<Vec<SystemRow>> {
        let names = self.names();
        let mut rows = Vec::new();
        for relation in names.relations() {
            let ListedRelation::Table(table) = &relation else { continue };
            for (index, constraint) in listed(table) {
                let check = check_of(constraint);
                let positions = |check: &Check| {
                    let indexes = check.columns().unique().filter_map(|id| table.schema.index_of(id));
                    array_text(indexes.map(|index| (index + 1).to_string()))
                };
                rows.push(row![
                    constraint_oid(table, index),
                    table.name.schema(),
                    &*constraint.name,
                    table.name.name(),
                    kind_of(constraint),
                    constraint.kind.is_enforced(),
                    check.is_some_and(|check| check.is_validated),
                    check.map(|check| condition_text(check, table)),
                    check.map(positions),
                    table_oid(table.id),
                    namespace_oid(&names.catalog, table.name.schema()),
                    self.may_use(&relation)
                ]);
            }
        }
        Ok(rows)
    }
}

/// The checks come first, so that each has an OID of its own however many others there are.
fn listed(table: &Table) -> impl Iterator<Item = (usize, &Constraint)> {
    let others = table.schema.constraints.iter().filter(|it| !it.kind.needs_key());
    others.sorted_by_key(|it| !it.kind.is_enforced()).enumerate()
}

fn check_of(constraint: &Constraint) -> Option<&Check> {
    if let ConstraintKind::Check(check) = &constraint.kind { Some(check) } else { None }
}

/// Of an older constraint only the name is known, which tells its kind if Silt chose it.
fn kind_of(constraint: &Constraint) -> Option<&'static str> {
    let stem = constraint.name.trim_end_matches(|it: char| it.is_ascii_digit());
    match constraint.kind {
        ConstraintKind::Unenforced if stem.ends_with("_fkey") => Some("FOREIGN KEY"),
        ConstraintKind::Unenforced => stem.ends_with("_check").then_some("CHECK"),
        ConstraintKind::ForeignKey => Some("FOREIGN KEY"),
        _ => Some("CHECK"),
    }
}

fn condition_text(check: &Check, table: &Table) -> String {
    format!("({})", check.sql(|id| table.schema.column(id).map(|column| quoted(&column.name)).unwrap_or_default()))
}

/// What `pg_get_constraintdef` gives for a check. The pretty form has one pair of parentheses fewer.
pub(super) fn check_definition(oid: i64, is_pretty: bool, context: &NameContext) -> Option<String> {
    let mut tables = context.catalog.tables.values().filter(|table| table.schema.has_checks());
    tables.find_map(|table| {
        let index = usize::try_from(oid.checked_sub(constraint_oid(table, 0))?).ok()?;
        let (_, check) = table.schema.checks().nth(index)?;
        let (condition, validity) = (condition_text(check, table), if check.is_validated { "" } else { " NOT VALID" });
        Some(if is_pretty { format!("CHECK {condition}{validity}") } else { format!("CHECK ({condition}){validity}") })
    })
}
