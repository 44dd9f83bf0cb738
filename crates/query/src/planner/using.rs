//! `JOIN … USING` and `NATURAL JOIN`, rewritten as `ON`.
//!
//! `a JOIN b USING (k)` has one merged column `k`: that of the side whose rows are all kept, or the first that is not
//! null in a full join. DataFusion has no such column. It calls `k` ambiguous in `WHERE`, and elsewhere picks a side
//! with no regard to the kind of join, which shows nulls for keys. So here every bare `k`, and every `*`, is spelled
//! out:
//!
//! ```text
//! SELECT *                     FROM a FULL JOIN b USING (k)        WHERE k > 3
//! SELECT coalesce(a.k, b.k), … FROM a FULL JOIN b ON a.k = b.k     WHERE coalesce(a.k, b.k) > 3
//! ```

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, OrderByKind, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins, Value, VisitMut, VisitorMut,
    visit_expressions_mut,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::syntax::{binary, call, flow, last_name, name_of, outcome, quoted};
use super::{Relations, names};

/// Each `*` in a nest of subqueries may double the work.
const MAX_COLUMNS_LISTED: usize = 200_000;

pub(super) fn spell_out(query: &mut Query, relations: &Relations<'_>) -> Result<()> {
    if query.visit(&mut FindsUsing).is_continue() {
        return Ok(());
    }
    outcome(query.visit(&mut Speller { relations, common_tables: Vec::new(), scopes: Vec::new(), columns_listed: 0 }))
}

struct FindsUsing;

impl VisitorMut for FindsUsing {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        fn merges(from: &mut TableWithJoins) -> bool {
            let nested = |factor: &mut TableFactor| matches!(factor, TableFactor::NestedJoin { .. });
            nested(&mut from.relation)
                || from
                    .joins
                    .iter_mut()
                    .any(|join| nested(&mut join.relation) || merging(&mut join.join_operator).is_some())
        }
        if select.from.iter_mut().any(merges) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

/// A column of a `FROM` clause.
#[derive(Clone)]
struct Visible {
    name: String,
    expr: Expr,
    is_merged: bool,
}

struct Speller<'a> {
    relations: &'a Relations<'a>,
    /// The names and columns of each enclosing `WITH`, innermost last.
    common_tables: Vec<Vec<(String, Vec<String>)>>,
    /// The columns of each enclosing `SELECT`, innermost last.
    scopes: Vec<Vec<Visible>>,
    columns_listed: usize,
}

impl VisitorMut for Speller<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(self.enter(query).and_then(|()| self.spell_order(query)))
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.common_tables.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(self.of_from(&mut select.from).map(|columns| {
            if columns.iter().any(|column| column.is_merged) {
                spell_items(&mut select.projection, &columns);
            }
            self.scopes.push(columns);
        }))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let Expr::Identifier(ident) = expr else { return ControlFlow::Continue(()) };
        let name = name_of(ident);
        let scope = self.scopes.iter().rev().find(|scope| scope.iter().any(|column| column.name == name));
        if let Some(merged) = scope.and_then(|scope| merged(scope, &name)) {
            *expr = merged;
        }
        ControlFlow::Continue(())
    }
}

impl Speller<'_> {
    fn enter(&mut self, query: &Query) -> Result<()> {
        let level = self.common_tables.len();
        self.common_tables.push(Vec::new());
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            let names = renamed(self.of_query(&table.query)?, table.alias.columns.iter().map(|column| &column.name));
            self.common_tables[level].push((name_of(&table.alias.name), names));
        }
        Ok(())
    }

    /// `ORDER BY` lies outside its `SELECT` in the tree, and a bare name in it means a result column first.
    fn spell_order(&mut self, query: &mut Query) -> Result<()> {
        let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else { return Ok(()) };
        let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
        let (results, columns) = (self.of_select(select)?, self.of_from(&mut select.from.clone())?);
        outcome(visit_expressions_mut(keys, |expr| {
            if let Expr::Identifier(ident) = expr
                && !results.contains(&name_of(ident))
                && let Some(merged) = merged(&columns, &name_of(ident))
            {
                *expr = merged;
            }
            ControlFlow::Continue(())
        }))
    }

    fn of_query(&mut self, query: &Query) -> Result<Vec<String>> {
        self.enter(query)?;
        let mut body = &*query.body;
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        let names = match body {
            SetExpr::Select(select) => self.of_select(select),
            SetExpr::Query(query) => self.of_query(query),
            SetExpr::Values(values) => {
                Ok((1..=values.rows.first().map_or(0, |row| row.len())).map(|n| format!("column{n}")).collect())
            }
            _ => Ok(Vec::new()),
        };
        self.common_tables.pop();
        names
    }

    fn of_select(&mut self, select: &Select) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => {
                    names.extend(self.of_from(&mut select.from.clone())?.into_iter().map(|column| column.name));
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    let mut from = select.from.clone();
                    let joined = from.iter_mut().flat_map(|from| {
                        std::iter::once(&mut from.relation).chain(from.joins.iter_mut().map(|join| &mut join.relation))
                    });
                    for factor in joined.filter(|factor| label(factor) == Some(last_name(table))) {
                        names.extend(self.of_factor(factor)?.into_iter().map(|column| column.name));
                    }
                }
                _ => names.extend(names::of_item(item)),
            }
        }
        Ok(names)
    }

    fn of_from(&mut self, from: &mut [TableWithJoins]) -> Result<Vec<Visible>> {
        Ok(from.iter_mut().map(|joins| self.of_joins(joins)).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Rewrites the joins on the way.
    fn of_joins(&mut self, from: &mut TableWithJoins) -> Result<Vec<Visible>> {
        let mut left = self.of_factor(&mut from.relation)?;
        for join in &mut from.joins {
            let mut right = self.of_factor(&mut join.relation)?;
            let mut merged = Vec::new();
            if let Some((constraint, merge)) = merging(&mut join.join_operator) {
                let shared =
                    left.iter().map(|column| &column.name).filter(|&name| right.iter().any(|c| c.name == *name));
                let names: Vec<_> = match constraint {
                    JoinConstraint::Using(names) => names.iter().map(last_name).collect(),
                    _ => shared.cloned().collect(),
                };
                let mut conditions = Vec::new();
                for name in names {
                    let (ours, theirs) = (take_named(&mut left, &name)?, take_named(&mut right, &name)?);
                    conditions.push(binary(ours.clone(), BinaryOperator::Eq, theirs.clone()));
                    merged.push(Visible { name, expr: merge(ours, theirs), is_merged: true });
                }
                let all = conditions.into_iter().reduce(|all, next| binary(all, BinaryOperator::And, next));
                *constraint = JoinConstraint::On(all.unwrap_or(Expr::value(Value::Boolean(true))));
            }
            left = [merged, left, right].concat();
        }
        Ok(left)
    }

    fn of_factor(&mut self, factor: &mut TableFactor) -> Result<Vec<Visible>> {
        let label = label(factor);
        let (names, alias) = match factor {
            TableFactor::NestedJoin { table_with_joins, alias: None } => return self.of_joins(table_with_joins),
            TableFactor::Table { name, args: None, alias, .. } => {
                let mut common = self.common_tables.iter().flatten().rev().filter(|_| name.0.len() == 1);
                let common = common.find(|(table, _)| *table == last_name(name)).map(|(_, names)| names.clone());
                // A table that does not exist is reported when it is planned.
                (common.or_else(|| self.relations.column_names(name)).unwrap_or_default(), alias)
            }
            TableFactor::Derived { subquery, alias, .. } => (self.of_query(subquery)?, alias),
            TableFactor::Table { alias, .. } | TableFactor::UNNEST { alias, .. } => (Vec::new(), alias),
            _ => return Err(Error::unsupported("this kind of FROM item cannot be in a query that has USING")),
        };
        let names = renamed(names, alias.iter().flat_map(|alias| &alias.columns).map(|column| &column.name));
        self.columns_listed += names.len() + 1;
        if self.columns_listed > MAX_COLUMNS_LISTED {
            return Err(super::parse::too_complex());
        }
        let visible = |name: String| {
            let expr = match &label {
                Some(label) => Expr::CompoundIdentifier(vec![quoted(label), quoted(&name)]),
                None => Expr::Identifier(quoted(&name)),
            };
            Visible { name, expr, is_merged: false }
        };
        Ok(names.into_iter().map(visible).collect())
    }
}

type Merge = fn(Expr, Expr) -> Expr;

/// The constraint of a join that merges columns, and how it merges a pair.
fn merging(operator: &mut JoinOperator) -> Option<(&mut JoinConstraint, Merge)> {
    use JoinOperator::*;
    let (constraint, merge): (_, Merge) = match operator {
        Join(constraint) | Inner(constraint) | Left(constraint) | LeftOuter(constraint) => (constraint, |left, _| left),
        Right(constraint) | RightOuter(constraint) => (constraint, |_, right| right),
        FullOuter(constraint) => (constraint, |left, right| call("coalesce", [left, right])),
        _ => return None,
    };
    matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural).then_some((constraint, merge))
}

/// What a name means, if it means a merged column and nothing else.
fn merged(columns: &[Visible], name: &str) -> Option<Expr> {
    let mut named = columns.iter().filter(|column| column.name == name);
    named.next().filter(|column| column.is_merged && named.next().is_none()).map(|column| column.expr.clone())
}

fn spell_items(items: &mut Vec<SelectItem>, columns: &[Visible]) {
    let item = |expr: Expr, name: &str| match expr {
        Expr::Function(_) => SelectItem::ExprWithAlias { expr, alias: quoted(name) },
        _ => SelectItem::UnnamedExpr(expr),
    };
    for old in std::mem::take(items) {
        match &old {
            SelectItem::Wildcard(_) => {
                items.extend(columns.iter().map(|column| item(column.expr.clone(), &column.name)))
            }
            SelectItem::UnnamedExpr(Expr::Identifier(ident)) if let Some(expr) = merged(columns, &name_of(ident)) => {
                items.push(item(expr, &name_of(ident)));
            }
            _ => items.push(old),
        }
    }
}

fn take_named(columns: &mut Vec<Visible>, name: &str) -> Result<Expr> {
    let mut named = columns.extract_if(.., |column| column.name == name);
    match (named.next(), named.next()) {
        (Some(column), None) => Ok(column.expr),
        (None, _) => {
            Err(Error::invalid(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" of USING does not exist")))
        }
        _ => Err(Error::invalid(SqlState::AMBIGUOUS_COLUMN, format!("column \"{name}\" of USING is ambiguous"))),
    }
}

/// What qualifies its columns.
fn label(factor: &TableFactor) -> Option<String> {
    match factor {
        TableFactor::Table { name, alias: None, .. } => Some(last_name(name)),
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } | TableFactor::UNNEST { alias, .. } => {
            alias.as_ref().map(|alias| name_of(&alias.name))
        }
        _ => None,
    }
}

/// An alias may rename the first few columns.
fn renamed<'a>(names: Vec<String>, aliases: impl Iterator<Item = &'a Ident>) -> Vec<String> {
    let mut renamed: Vec<_> = aliases.map(name_of).collect();
    renamed.extend(names.into_iter().skip(renamed.len()));
    renamed
}
