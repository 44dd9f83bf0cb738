//! Adding and validating `CHECK` constraints. [`silt_txn::checks`] enforces them.
//!
//! A check is added once the statement's other changes are made, so that it sees the table's final columns. As for
//! [`NOT NULL`](super::not_null), the transaction looks for a row that breaks it, and puts the whole table in its read set.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, UnaryOperator};
use itertools::Itertools;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Check, ColumnId, ColumnType, Constraint, ConstraintKind, Error, RelationName, Result};
use silt_log::{Alteration, Ddl};
use silt_sql::stored_dates::check_stored_dates;
use silt_sql::types::PgType;
use silt_sql::walk::walk_expressions_mut;
use silt_txn::checks::condition;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::{stored, syntax};
use silt_txn::workspace::Workspace;

use super::constraints::{DeclaredCheck, free_name, no_such_constraint};
use super::instants::add_offsets;
use super::not_null::require_no_row;
use super::table::has_query;

/// What an `ALTER TABLE` asks for. A check is dropped like any other constraint.
#[derive(Default)]
pub(super) struct CheckChanges {
    pub added: Vec<DeclaredCheck>,
    pub validated: Vec<String>,
}

/// Call this when the rest of the statement has been done to the table that was `before`.
pub(super) async fn alter_checks(
    workspace: &mut Workspace,
    before: &Table,
    changes: CheckChanges,
    bindings: &Bindings,
) -> Result<()> {
    follow_types(workspace, before, bindings).await?;
    add_checks(workspace, &before.name, changes.added, false, bindings).await?;
    for name in changes.validated {
        validate(workspace, &before.name, name, bindings).await?;
    }
    Ok(())
}

/// Adds checks to a table. Its rows are searched unless it `is_new`.
pub(super) async fn add_checks(
    workspace: &mut Workspace,
    name: &RelationName,
    declared: Vec<DeclaredCheck>,
    is_new: bool,
    bindings: &Bindings,
) -> Result<()> {
    if declared.is_empty() {
        return Ok(());
    }
    let table = syntax::table(&*workspace.catalog().await?, name)?;
    let given = declared.iter().filter_map(|it| it.name.clone());
    let mut taken = table.schema.constraints.iter().map(|it| it.name.clone()).chain(given).collect_vec();
    let mut alterations = Vec::new();
    for DeclaredCheck { name, condition, is_validated } in declared {
        let check = Check { is_validated, ..define_check(workspace, &table, condition, bindings).await? };
        let name = name.unwrap_or_else(|| {
            let only = check.columns().unique().exactly_one().ok().and_then(|id| table.schema.column(id));
            let columns = Vec::from_iter(only.map(|column| column.name.clone()));
            free_name(&table.name, &columns, "check", |name| taken.iter().any(|it| it == name))
        });
        if is_validated && !is_new {
            search(workspace, &table, &name, &check, bindings).await?;
        }
        taken.push(name.clone());
        alterations.push(Alteration::AddConstraint(Constraint { name, kind: ConstraintKind::Check(check) }));
    }
    workspace.push_ddl(Ddl::AlterTable { name: name.clone(), if_exists: false, alterations }).await.map(drop)
}

/// `VALIDATE CONSTRAINT`.
async fn validate(workspace: &mut Workspace, table: &RelationName, name: String, bindings: &Bindings) -> Result<()> {
    let table = syntax::table(&*workspace.catalog().await?, table)?;
    let found = table.schema.constraints.iter().find(|it| it.name == name);
    let check = match &found.ok_or_else(|| no_such_constraint(&table.name, &name))?.kind {
        ConstraintKind::Check(check) if check.is_validated => return Ok(()),
        ConstraintKind::Check(check) => Check { is_validated: true, ..check.clone() },
        _ => return Err(syntax::unsupported("validating a constraint other than a CHECK that is enforced")),
    };
    search(workspace, &table, &name, &check, bindings).await?;
    let validated = Constraint { name: name.clone(), kind: ConstraintKind::Check(check) };
    let alterations = vec![Alteration::DropConstraint { name }, Alteration::AddConstraint(validated)];
    workspace.push_ddl(Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations }).await.map(drop)
}

/// A column that has another type than `before` may give a condition another value, as `n / 2 = 1` shows.
async fn follow_types(workspace: &mut Workspace, before: &Table, bindings: &Bindings) -> Result<()> {
    let Some(table) = workspace.catalog().await?.tables.get(&before.id).cloned() else { return Ok(()) };
    let is_retyped =
        |id| before.schema.column(id).zip(table.schema.column(id)).is_some_and(|(old, new)| old.ty != new.ty);
    for (name, check) in table.schema.checks().filter(|(_, check)| check.columns().any(is_retyped)) {
        if check.is_validated {
            search(workspace, &table, name, check, bindings).await?;
        } else {
            require_boolean(workspace, &query_of(&table, condition(check, &table.schema)?), bindings).await?;
        }
    }
    Ok(())
}

async fn search(
    workspace: &mut Workspace,
    table: &Table,
    name: &str,
    check: &Check,
    bindings: &Bindings,
) -> Result<()> {
    let condition = Box::new(Expr::Nested(Box::new(condition(check, &table.schema)?)));
    let message = format!("check constraint \"{name}\" of relation \"{}\" is violated by some row", table.name);
    let broken = Error::invalid(SqlState::CHECK_VIOLATION, message);
    require_no_row(workspace, table, Expr::UnaryOp { op: UnaryOperator::Not, expr: condition }, broken, bindings).await
}

async fn define_check(workspace: &mut Workspace, table: &Table, mut expr: Expr, bindings: &Bindings) -> Result<Check> {
    syntax::refuse(
        has_query(&expr) || !literal::parameters_in(&expr).is_empty(),
        "a subquery or parameter in a CHECK",
    )?;
    syntax::require_one_row(&expr, "check constraints")?;
    check_stored_dates(&expr, bindings.zone())?;
    // Each dump would add a pair.
    while let Expr::Nested(inner) = expr {
        expr = *inner;
    }
    respell_columns(&mut expr, table, |index| syntax::quoted(&table.schema.columns[index].name))?;
    let mut query = query_of(table, expr);
    require_boolean(workspace, &query, bindings).await?;
    add_offsets(workspace, &mut query, bindings).await?;
    let Some(SelectItem::ExprWithAlias { mut expr, .. }) = syntax::select_of(&mut query).projection.pop() else {
        unreachable!("it selects one expression")
    };
    // Each column is printed as its id between two marks, which are random so that no literal has one.
    let mark = format!("column{:016x}x", workspace.resources().host.random.next_u64());
    respell_columns(&mut expr, table, |index| {
        format!("{mark}{}{mark}", table.schema.columns[index].id.0).as_str().into()
    })?;
    let text = stored::text_of(expr)?;
    let mut pieces = text.split(&mark);
    let start = pieces.next().unwrap_or_default().to_owned();
    let piece = |(id, text): (&str, &str)| Ok((ColumnId(id.parse().map_err(Error::internal)?), text.to_owned()));
    Ok(Check { start, rest: pieces.tuples().map(piece).collect::<Result<_>>()?, is_validated: true })
}

fn query_of(table: &Table, condition: Expr) -> ast::Query {
    syntax::select(vec![condition], vec![syntax::from(&table.name, "checked")], None)
}

async fn require_boolean(workspace: &mut Workspace, query: &ast::Query, bindings: &Bindings) -> Result<()> {
    let scope = workspace.scope_to_describe(query, bindings).await?;
    let described = workspace.resources().engine.describe(bindings.query(query.clone(), &scope)).await?;
    if described.columns.iter().any(|column| column.ty != PgType::from(ColumnType::Boolean)) {
        return Err(Error::invalid(SqlState::DATATYPE_MISMATCH, "the argument of CHECK must be of type boolean"));
    }
    Ok(())
}

/// Replaces each name of a column with what `spell` gives for its index. Any other name is an error.
fn respell_columns(expr: &mut Expr, table: &Table, spell: impl Fn(usize) -> ast::Ident) -> Result<()> {
    let failure = walk_expressions_mut(expr, |part| {
        let name = match &*part {
            Expr::Identifier(name) => syntax::name(name),
            Expr::CompoundIdentifier(path) => match &path[..] {
                [.., own, name] if syntax::name(own) == table.name.name() => syntax::name(name),
                _ => path.iter().map(syntax::name).join("."),
            },
            _ => return ControlFlow::Continue(()),
        };
        match syntax::column(table, &name) {
            Ok(index) => *part = Expr::Identifier(spell(index)),
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    });
    failure.break_value().map_or(Ok(()), Err)
}
