//! A policy's condition, from its text to [what the catalog keeps](PolicyCondition).
//!
//! The names that mean columns of its own table must be found. Inside a subquery only the planner knows, so it is asked: with a column's
//! name taken from the table, the condition can be planned only if every place that meant it has been given its number instead.
//!
//! ```text
//! EXISTS (SELECT FROM members m WHERE who = current_user AND m.team = team)
//!                                     ^ plans without the table's      ^ so does this: the subquery's own comes first
//! ```

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Statement, TableFactor};
use itertools::Itertools;
use silt_core::access::Privileges;
use silt_core::catalog::{POLICY_ROW, PolicyCondition, Table};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, ErrorKind, RelationName, Result};
use silt_query::policy_columns::{column_number, condition_of, for_each_part, numbered_column};
use silt_query::{Naming, narrow_aggregated, pin_names, visit_regclass_names};
use silt_sql::stored_dates::check_stored_dates;
use silt_sql::walk::walk_relations;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::{stored, syntax};
use silt_txn::workspace::Workspace;

use super::instants::add_offsets;
use super::view::describe_view;

/// Every choice among the doubtful places of one name may be planned.
const MAX_DOUBTFUL_PLACES: usize = 8;

pub(super) async fn define_condition(
    workspace: &mut Workspace,
    table: &Table,
    text: &str,
    bindings: &Bindings,
) -> Result<PolicyCondition> {
    let mut query = filter(parsed(text)?, vec![whole(table)]);
    check_stored_dates(&query, bindings.zone())?;
    pin_names(&mut query, Naming::Postgres);
    narrow_aggregated(&mut query);
    let mut has_regclass = false;
    visit_regclass_names(&mut query, |_| {
        has_regclass = true;
        None
    });
    syntax::refuse(has_regclass, "a regclass in a policy")?;
    let described = describe_view(workspace, query.clone(), bindings).await?;
    add_offsets(workspace, &mut query, bindings).await?;
    pin_names(&mut query, Naming::Stored);
    let mut condition = condition_of(query)?;
    let bound_names = relations_in(&condition, described.relations);
    let catalog = workspace.catalog().await?;
    for used in bound_names.values() {
        catalog.access.check_schema(workspace.role(), used.schema(), Privileges::USAGE)?;
        if *used == table.name {
            let message = format!("infinite recursion detected in policy for relation \"{used}\"");
            return Err(Error::invalid(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
    }
    number_own_columns(workspace, &mut condition, table, bindings).await?;
    let mut used = Vec::new();
    for_each_part(&mut condition, |part, _| {
        if let Some(index) = column_number(part) {
            used.extend((!used.contains(&index)).then_some(index));
            *part = Expr::Identifier(numbered_column(used.iter().take_while(|&&other| other != index).count()));
        }
        Ok(())
    })?;
    let columns = used.into_iter().map(|index| Some(table.schema.visible_columns()[index].name.clone())).collect();
    Ok(PolicyCondition {
        query: stored::view(filter(condition, Vec::new()), bound_names)?,
        columns,
        meant: BTreeMap::new(),
    })
}

fn parsed(text: &str) -> Result<Expr> {
    syntax::refuse(text.contains(POLICY_ROW), format_args!("a policy with the words \"{POLICY_ROW}\""))?;
    #[expect(clippy::disallowed_methods, reason = "the text is the client's own, and its parentheses are balanced")]
    let Statement::Query(query) = silt_query::parse(&format!("SELECT true WHERE ({text})"))? else {
        return Err(syntax::syntax_error("USING needs a condition"));
    };
    let mut condition = condition_of(*query)?;
    // Each dump would add a pair.
    while let Expr::Nested(inner) = condition {
        condition = *inner;
    }
    syntax::refuse(!literal::parameters_in(&condition).is_empty(), "a parameter in a policy")?;
    syntax::require_one_row(&condition, "policy expressions")?;
    for_each_part(&mut condition, |part, _| syntax::refuse(column_number(part).is_some(), "such a name in a policy"))?;
    Ok(condition)
}

fn filter(condition: Expr, from: Vec<ast::TableWithJoins>) -> ast::Query {
    let mut query = syntax::query("SELECT true AS passes");
    let select = syntax::select_of(&mut query);
    select.from = from;
    select.selection = Some(condition);
    query
}

/// The table with no alias, so that a column may be written with its schema.
fn whole(table: &Table) -> ast::TableWithJoins {
    silt_query::table_named(Vec::from([table.name.schema(), table.name.name()].map(syntax::quoted)).into(), None)
}

/// The table under an alias, with these names for its columns.
fn renamed(table: &Table, alias: &str, columns: impl Iterator<Item = Ident>) -> ast::TableWithJoins {
    let mut from = syntax::from(&table.name, alias);
    if let TableFactor::Table { alias: Some(alias), .. } = &mut from.relation {
        alias.columns = columns.map(|name| ast::TableAliasColumnDef { name, data_type: None }).collect();
    }
    from
}

fn relations_in(condition: &Expr, meant: BTreeMap<WrittenName, RelationName>) -> BTreeMap<WrittenName, RelationName> {
    let mut written = Vec::new();
    let _ = walk_relations(condition, |name| {
        written.extend(syntax::written(name).ok());
        ControlFlow::<()>::Continue(())
    });
    meant.into_iter().filter(|(name, _)| written.contains(name)).collect()
}

/// The index of the column that a name may mean, and whether it says the table's schema too.
fn own_column(expr: &Expr, table: &Table) -> Option<(usize, bool)> {
    let (name, has_schema) = match expr {
        Expr::Identifier(name) => (name, false),
        Expr::CompoundIdentifier(path) => match &path[..] {
            [own, name] if syntax::name(own) == table.name.name() => (name, false),
            [.., schema, own, name] if table.name == RelationName::new(syntax::name(schema), syntax::name(own)) => {
                (name, true)
            }
            _ => return None,
        },
        _ => return None,
    };
    Some((table.schema.visible_columns().iter().position(|column| column.name == syntax::name(name))?, has_schema))
}

/// Gives each column of the table its index for a name.
async fn number_own_columns(
    workspace: &mut Workspace,
    condition: &mut Expr,
    table: &Table,
    bindings: &Bindings,
) -> Result<()> {
    let mut doubtful = BTreeMap::<usize, usize>::new();
    for_each_part(condition, |part, is_in_subquery| {
        match own_column(part, table) {
            Some((index, false)) if is_in_subquery => *doubtful.entry(index).or_default() += 1,
            Some((index, _)) => *part = Expr::Identifier(numbered_column(index)),
            None => {}
        }
        Ok(())
    })?;
    let columns = table.schema.visible_columns();
    let numbered = renamed(table, POLICY_ROW, (0..columns.len()).map(numbered_column));
    'columns: for (index, places) in doubtful {
        let name = &columns[index].name;
        let advice =
            || format!("Write {}.{name} where that is meant, and the subquery's own table elsewhere.", table.name);
        if places <= MAX_DOUBTFUL_PLACES {
            let still_named = columns.iter().enumerate().map(|(at, column)| {
                if at > index { syntax::quoted(&column.name) } else { numbered_column(columns.len() + at) }
            });
            let from = vec![numbered.clone(), renamed(table, table.name.name(), still_named)];
            // The fewest places come first.
            for chosen in (0..places).powerset() {
                let (mut tried, mut seen) = (condition.clone(), 0);
                for_each_part(&mut tried, |part, _| {
                    if own_column(part, table).is_some_and(|(found, _)| found == index) {
                        if chosen.contains(&seen) {
                            *part = Expr::Identifier(numbered_column(index));
                        }
                        seen += 1;
                    }
                    Ok(())
                })?;
                if can_plan(workspace, filter(tried.clone(), from.clone()), bindings).await? {
                    *condition = tried;
                    continue 'columns;
                }
            }
        }
        return Err(
            Error::unsupported(format!("what \"{name}\" means in this policy cannot be told")).with_hint(advice())
        );
    }
    let is_whole = can_plan(workspace, filter(condition.clone(), vec![numbered]), bindings).await?;
    syntax::refuse(!is_whole, "a policy that uses its table other than by plain columns")
}

async fn can_plan(workspace: &mut Workspace, query: ast::Query, bindings: &Bindings) -> Result<bool> {
    match describe_view(workspace, query, bindings).await {
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => Ok(false),
        outcome => outcome.map(|_| true),
    }
}
