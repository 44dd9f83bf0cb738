//! The rows of `silt.policies`, and a policy's condition with the names that its tables and columns have now.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Statement, TableFactor, Visitor};
use datafusion::sql::sqlparser::keywords::ALL_KEYWORDS;
use silt_core::access::RoleId;
use silt_core::catalog::{PolicyCondition, Table};
use silt_core::names::{WrittenName, quote_if_needed};
use silt_core::{Error, RelationName, Result};
use silt_sql::functions::KEYWORDS;
use silt_sql::print::print;
use silt_sql::walk::walk;
use silt_syntax::tree::policy_columns::{column_number, condition_of, for_each_part};
use silt_syntax::tree::syntax::{last_name, name_of, quoted};

use super::definitions::{StoredParser, give_present_names};
use super::names::{NameContext, policy_oid, table_oid};
use super::objects::array_text;
use super::source::{RowSource, SystemRow, row};

impl RowSource {
    pub(super) async fn policies(&self) -> Result<Vec<SystemRow>> {
        let (names, mut rows) = (self.names(), Vec::new());
        for table in self.scope.catalog.tables.values().filter(|table| self.lists(&table.name)) {
            for (index, (name, policy)) in table.row_security.policies.iter().enumerate() {
                let oids = policy.roles.iter().map(|&role| if role == RoleId::PUBLIC { 0 } else { role.0 });
                let roles = policy.roles.iter().map(|&role| self.access().name_of(role).unwrap_or("public").to_owned());
                let mut roles = Vec::from_iter(roles);
                roles.sort();
                let condition = policy.condition.as_ref().filter(|_| self.needs("condition"));
                let condition = condition.map(|it| shown(it, table, &names, self.node.stored_parser())).transpose()?;
                rows.push(row![
                    policy_oid(table, index),
                    table.name.schema(),
                    table.name.name(),
                    &**name,
                    !policy.is_restrictive,
                    array_text(roles),
                    condition,
                    table_oid(table.id),
                    array_text(oids.map(|oid| oid.to_string()))
                ]);
            }
        }
        Ok(rows)
    }
}

/// A condition in which every table and view has its full name. The columns of its own table are still numbers.
pub(crate) fn condition_with_full_names(condition: &PolicyCondition, parser: StoredParser) -> Result<Expr> {
    with_present_names(condition, condition.query.bindings(), parser)
}

fn with_present_names(
    condition: &PolicyCondition,
    replaced: BTreeMap<WrittenName, RelationName>,
    parser: StoredParser,
) -> Result<Expr> {
    let view = &condition.query;
    let Statement::Query(mut query) = (parser.parse)(&view.query, &view.bindings())? else {
        return Err(Error::corrupt("a policy's condition is not in a query"));
    };
    give_present_names(&mut query, view, replaced);
    condition_of(*query)
}

/// The condition as `CREATE POLICY` would take it in this session.
fn shown(condition: &PolicyCondition, table: &Table, names: &NameContext, parser: StoredParser) -> Result<String> {
    let mut misleading = condition.query.bindings();
    misleading.retain(|written, meant| names.find(written).as_ref() != Some(meant));
    let mut expr = with_present_names(condition, misleading, parser)?;
    let schema = has_namesake(&expr, table.name.name()).then(|| table.name.schema());
    for_each_part(&mut expr, |part, is_in_subquery| {
        // A lost column keeps its number, which no restore can take for another.
        if let Some(Some(column)) = column_number(part).and_then(|number| condition.columns.get(number)) {
            let path = schema.into_iter().chain([table.name.name(), column]).map(identifier).collect();
            *part = if is_in_subquery { Expr::CompoundIdentifier(path) } else { Expr::Identifier(identifier(column)) };
        }
        Ok(())
    })?;
    print(Expr::Nested(Box::new(expr)), |sql: &str| {
        let Statement::Query(query) = (parser.parse)(&format!("SELECT true WHERE {sql}"), &BTreeMap::new())? else {
            return Err(Error::internal("a condition is not in a query"));
        };
        condition_of(*query)
    })
}

fn identifier(name: &str) -> Ident {
    let is_keyword = KEYWORDS.split(' ').any(|word| word == name) || ALL_KEYWORDS.contains(&&*name.to_uppercase());
    if is_keyword || quote_if_needed(name) != name { quoted(name) } else { Ident::new(name) }
}

/// Whether an item of some `FROM` in the condition goes by this name.
fn has_namesake(condition: &Expr, name: &str) -> bool {
    struct NamesakeFinder<'a>(&'a str);
    impl Visitor for NamesakeFinder<'_> {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
            let is_alias = |alias: &Option<ast::TableAlias>| alias.as_ref().map(|it| name_of(&it.name) == self.0);
            let is_namesake = match factor {
                TableFactor::Table { name, alias, .. } => is_alias(alias).unwrap_or_else(|| last_name(name) == self.0),
                TableFactor::Derived { alias, .. } => is_alias(alias) == Some(true),
                _ => true,
            };
            if is_namesake { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    walk(condition, &mut NamesakeFinder(name)).is_break()
}
