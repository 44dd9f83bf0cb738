//! The columns that a `FROM` clause makes visible, worked out from the syntax tree.
//!
//! The passes that spell out `USING` and whole rows need these before DataFusion has made a plan. Listing the columns
//! of a join that has `USING` also rewrites its condition as `ON`, since both need the same pairs of columns.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins, Value, VisitorMut,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::walk_mut;

use super::names;
use super::syntax::{
    LEFT_TYPE_MARK, MERGED_MARK, WIDER_MARK, binary, call, last_name, mark, mark_as, name_of, quoted, string,
};

/// The most columns that are listed for one query. In nested subqueries, each `*` can double their number.
const MAX_COLUMNS_LISTED: usize = 200_000;

/// The alias of the one item of a subquery that stands for a function of one column.
pub(crate) const SCALAR_RESULT: &str = "result of a function";

/// A column of a `FROM` clause.
#[derive(Clone)]
pub struct Visible {
    /// The name or alias of its table. A merged column has none.
    pub table: Option<String>,
    pub name: String,
    pub expr: Expr,
    /// Whether `USING` made it of a column from each side.
    pub is_merged: bool,
    /// Whether it is the only column of a function, so that the name of its table means this column and not a row.
    pub is_scalar: bool,
}

/// The type of a column that `USING` merges. The common type is the right one, but a plain column is easier to group and sort by.
#[derive(Clone, Copy, PartialEq)]
pub enum MergedType {
    OfOneSide,
    /// The kept side's column, with a cast if it needs one.
    Common,
    /// The same, but an inner join takes the other side's column if that needs no cast, as PostgreSQL does.
    OfWiderSide,
    /// The same, but a right join gives a string the type of its left side.
    OfLeftString,
    /// The same, by a cast of the right side's string that does not mention the left side.
    CastTo(StringType),
}

#[derive(Clone, Copy, PartialEq)]
pub enum StringType {
    Text,
    Varchar,
    Char,
}

pub struct VisibleColumns<'a> {
    pub merged_type: MergedType,
    /// Whether to spell out each bare name in an `ON`, which sees only the columns of its own join.
    pub spells_conditions: bool,
    relations: &'a dyn NameLookup,
    /// The names and columns of each enclosing `WITH`, innermost last.
    common_tables: Vec<Vec<(String, Vec<String>)>>,
    columns_listed: usize,
}

impl<'a> VisibleColumns<'a> {
    pub fn new(relations: &'a dyn NameLookup) -> Self {
        Self {
            merged_type: MergedType::OfOneSide,
            spells_conditions: false,
            relations,
            common_tables: Vec::new(),
            columns_listed: 0,
        }
    }

    /// Brings the `WITH` queries of this query into scope, until [`Self::leave`].
    pub fn enter(&mut self, query: &Query) -> Result<()> {
        let level = self.common_tables.len();
        self.common_tables.push(Vec::new());
        for table in query.with.iter().flat_map(|with| &with.cte_tables) {
            let names = renamed(self.of_query(&table.query)?, table.alias.columns.iter().map(|column| &column.name));
            self.common_tables[level].push((name_of(&table.alias.name), names));
        }
        Ok(())
    }

    pub fn leave(&mut self) {
        self.common_tables.pop();
    }

    /// The columns of each `WITH` query that the last [`Self::enter`] brought into scope.
    pub fn of_innermost_with(&self) -> impl Iterator<Item = &[String]> {
        self.common_tables.last().into_iter().flatten().map(|(_, names)| &names[..])
    }

    pub fn of_query(&mut self, query: &Query) -> Result<Vec<String>> {
        let level = self.common_tables.len();
        let entered = self.enter(query);
        let mut body = &*query.body;
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        let names = entered.and_then(|()| match body {
            SetExpr::Select(select) => self.of_select(select),
            SetExpr::Query(query) => self.of_query(query),
            SetExpr::Values(values) => {
                Ok((1..=values.rows.first().map_or(0, |row| row.len())).map(|n| format!("column{n}")).collect())
            }
            _ => Ok(Vec::new()),
        });
        self.common_tables.truncate(level);
        names
    }

    pub fn of_select(&mut self, select: &Select) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for item in &select.projection {
            match item {
                SelectItem::Wildcard(_) => {
                    names.extend(self.of_from(&mut select.from.clone())?.into_iter().map(|column| column.name));
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                    let factors = select.from.iter().flat_map(factors_of);
                    for factor in factors.filter(|factor| label(factor) == Some(last_name(table))) {
                        names.extend(self.of_factor(&mut factor.clone())?.into_iter().map(|column| column.name));
                    }
                }
                _ => names.extend(names::of_item(item)),
            }
        }
        Ok(names)
    }

    pub fn of_from(&mut self, from: &mut [TableWithJoins]) -> Result<Vec<Visible>> {
        Ok(from.iter_mut().map(|joins| self.of_joins(joins)).collect::<Result<Vec<_>>>()?.concat())
    }

    /// Lists the columns of a `FROM` item, and rewrites any `USING` in its joins as `ON`.
    fn of_joins(&mut self, from: &mut TableWithJoins) -> Result<Vec<Visible>> {
        let mut left = self.of_factor(&mut from.relation)?;
        for join in &mut from.joins {
            let mut right = self.of_factor(&mut join.relation)?;
            let mut merged = Vec::new();
            if self.spells_conditions {
                let mut speller = ConditionSpeller { sides: [&left, &right], depth: 0 };
                let _ = condition_of(&mut join.join_operator).map(|condition| walk_mut(condition, &mut speller));
            }
            if let Some((constraint, merge)) = merging(&mut join.join_operator, self.merged_type) {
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
                    merged.push(Visible {
                        table: None,
                        name,
                        expr: merge(ours, theirs),
                        is_merged: true,
                        is_scalar: false,
                    });
                }
                let all = conditions.into_iter().reduce(|all, next| binary(all, BinaryOperator::And, next));
                *constraint = JoinConstraint::On(all.unwrap_or(Expr::value(Value::Boolean(true))));
            }
            left = [merged, left, right].concat();
        }
        Ok(left)
    }

    pub fn of_factor(&mut self, factor: &mut TableFactor) -> Result<Vec<Visible>> {
        let label = label(factor);
        let is_scalar = match &*factor {
            TableFactor::Derived { subquery, .. } => subquery.body.as_select().is_some_and(|select| {
                matches!(&select.projection[..], [SelectItem::ExprWithAlias { alias, .. }] if alias.value == SCALAR_RESULT)
            }),
            other => matches!(other, TableFactor::Table { args: Some(_), .. }),
        };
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
            Visible { table: label.clone(), name, expr, is_merged: false, is_scalar }
        };
        Ok(names.into_iter().map(visible).collect())
    }
}

/// Writes the names of a join's own columns with their tables. In a subquery a name may mean another, so it is left.
struct ConditionSpeller<'a> {
    sides: [&'a [Visible]; 2],
    depth: usize,
}

impl VisitorMut for ConditionSpeller<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::Identifier(name), 0) = (&*expr, self.depth)
            && let name = name_of(name)
            && let Ok(column) =
                self.sides.into_iter().flatten().filter(|it| it.name == name).exactly_one().map_err(drop)
        {
            *expr = column.expr.clone();
        }
        ControlFlow::Continue(())
    }
}

/// The condition after a join's `ON`.
pub fn condition_of(operator: &mut JoinOperator) -> Option<&mut Expr> {
    use JoinOperator::*;
    match operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) | FullOuter(on) => {
            if let JoinConstraint::On(condition) = on {
                Some(condition)
            } else {
                None
            }
        }
        _ => None,
    }
}

type MergeKeys = fn(Expr, Expr) -> Expr;

/// The constraint of a join that merges columns, and how it merges a pair.
pub fn merging(operator: &mut JoinOperator, ty: MergedType) -> Option<(&mut JoinConstraint, MergeKeys)> {
    use JoinOperator::*;
    fn either(first: Expr, second: Expr) -> Expr {
        mark(&mut call("coalesce", [first, second]))
    }
    fn widened(kept: Expr, other: Expr) -> Expr {
        mark_as(&mut call("coalesce", [kept, other]), MERGED_MARK)
    }
    fn wider(left: Expr, right: Expr) -> Expr {
        mark_as(&mut call("coalesce", [left, right]), WIDER_MARK)
    }
    fn retyped(left: Expr, right: Expr, type_name: &str) -> Expr {
        mark_as(&mut call("coalesce", [right, left, string(type_name)]), LEFT_TYPE_MARK)
    }
    let is_inner = matches!(operator, Join(_) | Inner(_));
    let (constraint, merge): (_, MergeKeys) = match operator {
        FullOuter(constraint) => (constraint, either),
        Join(constraint) | Inner(constraint) | Left(constraint) | LeftOuter(constraint) => match ty {
            MergedType::OfOneSide => (constraint, |left, _| left),
            MergedType::OfWiderSide | MergedType::OfLeftString | MergedType::CastTo(_) if is_inner => {
                (constraint, wider)
            }
            _ => (constraint, widened),
        },
        Right(constraint) | RightOuter(constraint) => match ty {
            MergedType::OfOneSide => (constraint, |_, right| right),
            MergedType::Common | MergedType::OfWiderSide => (constraint, |left, right| widened(right, left)),
            MergedType::CastTo(StringType::Text) => (constraint, |left, right| retyped(left, right, "TEXT")),
            MergedType::CastTo(StringType::Varchar) => (constraint, |left, right| retyped(left, right, "VARCHAR")),
            MergedType::CastTo(StringType::Char) => (constraint, |left, right| retyped(left, right, "BPCHAR")),
            MergedType::OfLeftString => {
                (constraint, |left, right| mark_as(&mut call("coalesce", [right, left]), LEFT_TYPE_MARK))
            }
        },
        _ => return None,
    };
    matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural).then_some((constraint, merge))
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

/// The name by which a query qualifies this item's columns.
pub fn label(factor: &TableFactor) -> Option<String> {
    match factor {
        TableFactor::Table { name, alias: None, .. } => Some(last_name(name)),
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } | TableFactor::UNNEST { alias, .. } => {
            alias.as_ref().map(|alias| name_of(&alias.name))
        }
        _ => None,
    }
}

/// The items of a join, those in parentheses included. An alias for a join hides its items.
pub fn factors_of(from: &TableWithJoins) -> Vec<&TableFactor> {
    let factors = std::iter::once(&from.relation).chain(from.joins.iter().map(|join| &join.relation));
    let flattened = factors.flat_map(|factor| match factor {
        TableFactor::NestedJoin { table_with_joins, alias: None } => factors_of(table_with_joins),
        other => vec![other],
    });
    flattened.collect()
}

/// Those of a `FROM` clause's columns that come before this item of it.
pub fn columns_before(item: &TableFactor, columns: &[Visible]) -> Vec<Visible> {
    let own = label(item);
    columns.iter().take_while(|column| own.is_none() || column.table != own).cloned().collect()
}

/// An alias may rename the first few columns.
pub fn renamed<'a>(names: Vec<String>, aliases: impl Iterator<Item = &'a Ident>) -> Vec<String> {
    let mut renamed: Vec<_> = aliases.map(name_of).collect();
    renamed.extend(names.into_iter().skip(renamed.len()));
    renamed
}

/// What the passes over the syntax tree may ask about the names in a query.
pub trait NameLookup {
    /// The columns of the table or view of this name, if there is one.
    fn column_names(&self, name: &ObjectName) -> Option<Vec<String>>;

    /// The columns of the primary key, if this is the name of a table.
    fn key_names(&self, name: &ObjectName) -> Option<Vec<String>>;

    fn is_aggregate(&self, name: &str) -> bool;

    fn is_scalar_function(&self, name: &str) -> bool;
}
