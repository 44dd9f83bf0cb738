//! `GROUP BY`, reduced to the two forms that DataFusion gets right: a list of keys, or one `GROUPING SETS` of lists.
//!
//! ```text
//! GROUP BY a, ROLLUP ((b, c), 2)      GROUP BY GROUPING SETS ((a, b, c, x), (a, b, c), (a))     if x is the second item
//! GROUP BY (a, b), ()                 GROUP BY a, b
//! ```
//!
//! DataFusion takes a number inside a set for a constant, and has no nested sets or parenthesised lists of keys. The
//! tests in `grouping.slt` show when this can go.

use std::ops::ControlFlow;

use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, GroupByExpr, OrderBy, OrderByKind, Query, Select, SelectItem, Value, VisitorMut,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::declared::column_type;
use silt_sql::walk::{Tree, walk_expressions, walk_expressions_mut, walk_mut};
use silt_syntax::dialect::collectors;
use silt_syntax::dialect::result_names::is_column_named;
use silt_syntax::tree::names;
use silt_syntax::tree::parse::too_complex;
use silt_syntax::tree::syntax::{
    LEFT_TYPE_MARK, MERGED_MARK, WIDER_MARK, arguments, binary, call, flow, is_volatile, last_name, literal, name_of,
    number, outcome, quoted, take,
};

use super::lookalike_keys;
use crate::planner::rewrite::each_expr;

/// PostgreSQL's limit.
const MAX_SETS: usize = 4096;
/// Each set has its own copy of its keys.
const MAX_COPIED_BYTES: usize = 1 << 20;

/// A grouping set, as positions in the list of all keys.
type Set = Vec<usize>;

pub(crate) fn spell_out(query: &mut Query, is_view: bool) -> Result<()> {
    struct GroupingRewriter {
        is_view: bool,
    }
    impl VisitorMut for GroupingRewriter {
        type Break = Error;

        fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
            flow(respell(select, self.is_view).and_then(|()| resolve_distinct_on(select)))?;
            flow(lookalike_keys::refuse_near_copies(select, &select.projection))?;
            flow(select.having.iter().try_for_each(|having| lookalike_keys::refuse_near_copies(select, having)))?;
            if let Some(Distinct::On(keys)) = &select.distinct {
                flow(lookalike_keys::refuse_near_copies(select, keys))?;
            }
            flow(refuse_windows(select, &select.projection))
        }

        /// `ORDER BY (1)` is a position too.
        fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
            if let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by {
                for key in keys {
                    if let Some(Value::Number(digits, _)) = literal(&key.expr) {
                        key.expr = number(digits);
                    }
                }
            }
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
            if let (Some(select), Some(order)) = (query.body.as_select(), &mut query.order_by)
                && let OrderByKind::Expressions(keys) = &mut order.kind
            {
                flow(refuse_windows(select, keys).and_then(|()| lookalike_keys::refuse_near_copies(select, keys)))?;
                for constant in ConstantKey::all_of(select) {
                    // A bare number is a position.
                    for key in keys.iter_mut().filter(|key| literal(&key.expr).is_none()) {
                        constant.mark_if_same(&mut key.expr);
                        constant.mark_in_grouping(&mut key.expr);
                    }
                }
            }
            ControlFlow::Continue(())
        }
    }
    outcome(walk_mut(query, &mut GroupingRewriter { is_view }))
}

fn respell(select: &mut Select, is_view: bool) -> Result<()> {
    let GroupByExpr::Expressions(elements, _) = &mut select.group_by else { return Ok(()) };
    let is_grouped = !elements.is_empty() || select.having.is_some();
    if elements
        .iter()
        .any(|key| matches!(key, Expr::Tuple(_) | Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)))
    {
        let mut keys = GroupingKeys { items: &select.projection, keys: Vec::new() };
        let sets = keys.product(std::mem::take(elements))?;
        let is_checked = select.distinct == Some(Distinct::Distinct) && !is_view;
        let refuses_constant = |key| is_checked && !sets.iter().all(|set| set.contains(&key));
        let keys = resolve(keys.keys, &mut select.projection, refuses_constant)?;
        if sets.len() > 1 {
            lookalike_keys::refuse_signs(&keys)?;
        }
        let sizes = keys.iter().map(|key| key.to_string().len()).collect_vec();
        if sets.iter().flatten().map(|&key| sizes[key]).sum::<usize>() > MAX_COPIED_BYTES {
            return Err(too_complex());
        }
        let listed = |set: Set| set.into_iter().map(|key| keys[key].clone()).unique().collect_vec();
        *elements = match <[_; 1]>::try_from(sets.into_iter().map(listed).collect_vec()) {
            Ok([only]) => only,
            Err(mut sets) => {
                // Sets without any key are lost on the way to a worker. So one with a key is added, and filtered out.
                if keys.is_empty() {
                    let key = stand_in_key();
                    sets.push(vec![key.clone()]);
                    add_condition(&mut select.having, binary(call("grouping", [key]), BinaryOperator::Eq, number(1)));
                }
                vec![Expr::GroupingSets(sets)]
            }
        };
    }
    // `GROUP BY ()` and a lone `HAVING` make one group of all rows, which DataFusion does only for an aggregate.
    if is_grouped && elements.is_empty() {
        add_condition(&mut select.having, binary(call("count", [number(1)]), BinaryOperator::GtEq, number(0)));
    }
    ConstantKey::mark_all(select);
    Ok(())
}

/// A window would compute a key that has no column again, and so miss its nulls or draw another value.
fn refuse_windows(select: &Select, values: &impl Tree) -> Result<()> {
    let GroupByExpr::Expressions(elements, _) = &select.group_by else { return Ok(()) };
    let [Expr::GroupingSets(sets)] = &elements[..] else { return Ok(()) };
    let varies = |key: &Expr| is_volatile(key) || !sets.iter().all(|set| set.contains(key));
    if !sets.iter().flatten().unique().any(|key| is_constant(key) && *key != stand_in_key() && varies(key)) {
        return Ok(());
    }
    let find_window = |expr: &Expr| match expr {
        Expr::Function(function) if function.over.is_some() => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let is_distinct_on_window =
        matches!(&select.distinct, Some(Distinct::On(keys)) if walk_expressions(keys, find_window).is_break());
    if is_distinct_on_window || walk_expressions(values, find_window).is_break() {
        let refusal = Error::unsupported("a window function is not supported if a key of grouping sets has no column");
        return Err(refusal.with_hint("Group in a subquery."));
    }
    Ok(())
}

fn stand_in_key() -> Expr {
    call("named_cast", [number(0)])
}

/// A key of grouping sets that is written as a constant, such as `1::integer`. It stands for the first item that is that constant,
/// but DataFusion would also put it in the place of the `1` in `x + 1`, where some sets make it null. So it is marked.
struct ConstantKey {
    written: Expr,
    marked: Expr,
}

impl ConstantKey {
    /// Other marks have the position of an item in this place.
    const MARK: u32 = 1 << 30;

    fn of(key: &Expr) -> Option<Self> {
        let marked = || call("named_cast", [key.clone(), number(Self::MARK)]);
        (literal(key).is_none() && is_cast_literal(key)).then(|| Self { written: key.clone(), marked: marked() })
    }

    /// The keys that have been marked.
    fn all_of(select: &Select) -> Vec<Self> {
        let GroupByExpr::Expressions(elements, _) = &select.group_by else { return Vec::new() };
        let [Expr::GroupingSets(sets)] = &elements[..] else { return Vec::new() };
        let unmarked = |key: &Expr| {
            let Expr::Function(function) = key else { return None };
            Self::of(arguments(&mut function.clone()).next()?).filter(|it| it.marked == *key)
        };
        sets.iter().flatten().unique().filter_map(unmarked).collect()
    }

    fn mark_all(select: &mut Select) {
        let GroupByExpr::Expressions(elements, _) = &mut select.group_by else { return };
        let [Expr::GroupingSets(sets)] = &mut elements[..] else { return };
        for key in sets.iter_mut().flatten() {
            if let Some(constant) = Self::of(key) {
                *key = constant.marked;
            }
        }
        for constant in Self::all_of(select) {
            let mut is_found = false;
            for item in &mut select.projection {
                let SelectItem::ExprWithAlias { expr, .. } = item else { continue };
                is_found = is_found || constant.mark_if_same(expr);
                constant.mark_in_grouping(expr);
            }
            select.having.iter_mut().for_each(|having| constant.mark_in_grouping(having));
            if let Some(Distinct::On(keys)) = &mut select.distinct {
                keys.iter_mut().for_each(|key| constant.mark_in_grouping(key));
            }
        }
    }

    fn mark_if_same(&self, expr: &mut Expr) -> bool {
        let is_decimal = matches!(literal(expr), Some(Value::Number(digits, _)) if digits.contains('.'));
        let is_same = *expr == self.written
            || typed_constant(expr).is_some_and(|constant| Some(constant) == typed_constant(&self.written))
            || (is_decimal && call("numeric", [expr.clone()]) == self.written);
        if is_same {
            *expr = self.marked.clone();
        }
        is_same
    }

    fn mark_in_grouping(&self, expr: &mut Expr) {
        let _ = walk_expressions_mut(expr, |part| {
            if let Expr::Function(function) = part
                && last_name(&function.name) == "grouping"
            {
                arguments(function).for_each(|argument| _ = self.mark_if_same(argument));
            }
            ControlFlow::<()>::Continue(())
        });
    }
}

/// Whether this is a literal inside any casts, or inside the calls that those have been respelled as.
fn is_cast_literal(expr: &Expr) -> bool {
    match expr {
        Expr::Value(_) => literal(expr).is_some_and(|value| !matches!(value, Value::Placeholder(_))),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => is_cast_literal(inner),
        Expr::Function(function)
            if ["named_cast", "numeric", "left", "rtrim"].contains(&&*last_name(&function.name)) =>
        {
            let given = arguments(&mut function.clone()).map(take).collect_vec();
            let is_marked = last_name(&function.name) == "named_cast"
                && matches!(given.get(1).and_then(literal), Some(Value::Number(..)));
            !is_marked && given.iter().all(is_cast_literal)
        }
        _ => false,
    }
}

fn typed_constant(expr: &Expr) -> Option<(Value, ColumnType)> {
    let (value, ty) = match expr {
        Expr::Nested(inner) => return typed_constant(inner),
        Expr::Cast { expr, data_type, .. } => (literal(expr)?, column_type(data_type).ok()?),
        _ => match literal(expr)? {
            value @ Value::Boolean(_) => (value, ColumnType::Boolean),
            value @ Value::Number(..) => (value, ColumnType::Int),
            // A quoted literal has no type yet, so PostgreSQL does not take it for the key.
            _ => return None,
        },
    };
    Some((value.clone(), ty))
}

fn add_condition(having: &mut Option<Expr>, condition: Expr) {
    *having = Some(having.take().into_iter().fold(condition, |a, b| binary(a, BinaryOperator::And, b)));
}

#[derive(PartialEq)]
enum GroupingKey {
    /// An item of the select list, by its position.
    Item(usize),
    Written(Box<Expr>),
}

struct GroupingKeys<'a> {
    items: &'a [SelectItem],
    keys: Vec<GroupingKey>,
}

impl GroupingKeys<'_> {
    /// Elements side by side: every way to take one set from each.
    fn product(&mut self, elements: Vec<Expr>) -> Result<Vec<Set>> {
        elements.into_iter().try_fold(vec![Set::new()], |sets, element| {
            let others = self.sets_of(element)?;
            check_count(sets.len() * others.len())?;
            Ok(sets.iter().cartesian_product(&others).map(|(a, b)| [&a[..], b].concat()).collect())
        })
    }

    fn sets_of(&mut self, element: Expr) -> Result<Vec<Set>> {
        match element {
            Expr::Nested(inner) => self.sets_of(*inner),
            Expr::Tuple(keys) => self.product(keys),
            Expr::GroupingSets(lists) => lists.into_iter().try_fold(Vec::new(), |mut sets, list| {
                sets.extend(self.product(list)?);
                check_count(sets.len()).map(|()| sets)
            }),
            Expr::Rollup(units) => {
                check_count(units.len())?;
                let units = self.units(units)?;
                Ok((0..=units.len()).rev().map(|length| units[..length].concat()).collect())
            }
            Expr::Cube(units) => {
                check_count(2_usize.saturating_pow(units.len() as u32))?;
                Ok(self.units(units)?.into_iter().powerset().map(|chosen| chosen.concat()).collect())
            }
            // Inside `GROUPING SETS` the parser takes these for calls.
            Expr::Function(mut function) if ["rollup", "cube"].contains(&&*last_name(&function.name)) => {
                let units = arguments(&mut function).map(|unit| vec![take(unit)]).collect();
                self.sets_of(if last_name(&function.name) == "cube" { Expr::Cube(units) } else { Expr::Rollup(units) })
            }
            key => Ok(vec![vec![self.position_of(key)?]]),
        }
    }

    /// The members of a `ROLLUP` or a `CUBE`, each of which is one key or a list of them.
    fn units(&mut self, units: Vec<Vec<Expr>>) -> Result<Vec<Set>> {
        let one_set = |unit| {
            let only = self.product(unit)?.into_iter().exactly_one();
            only.map_err(|_| Error::invalid(SqlState::SYNTAX_ERROR, "ROLLUP and CUBE cannot hold other grouping sets"))
        };
        units.into_iter().map(one_set).collect()
    }

    fn position_of(&mut self, key: Expr) -> Result<usize> {
        let key = item_at(&key, self.items)?.map_or_else(|| GroupingKey::Written(key.into()), GroupingKey::Item);
        Ok(self.keys.iter().position(|known| *known == key).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        }))
    }
}

/// The index of an item of the select list, if `key` is a number.
fn item_at(key: &Expr, items: &[SelectItem]) -> Result<Option<usize>> {
    let Some(Value::Number(digits, _)) = literal(key) else { return Ok(None) };
    let position = digits.parse().unwrap_or(0);
    if items.iter().take(position).any(|item| names::of_item(item).is_none()) {
        return Err(Error::unsupported("a position cannot count the columns of * here: name the column"));
    }
    if !(1..=items.len()).contains(&position) {
        let message = format!("position {digits} is not in select list");
        return Err(Error::invalid(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(Some(position - 1))
}

/// DataFusion takes a position in `DISTINCT ON` for a constant too.
fn resolve_distinct_on(select: &mut Select) -> Result<()> {
    let Some(Distinct::On(keys)) = &mut select.distinct else { return Ok(()) };
    for key in keys {
        match item_at(key, &select.projection)?.map(|index| &select.projection[index]) {
            // DataFusion drops the alias of `t.k AS k`, and a bare `k` might then mean an outer query's column.
            Some(SelectItem::ExprWithAlias { expr, alias }) if is_column_named(expr, &name_of(alias)) => {
                *key = expr.clone();
            }
            Some(SelectItem::ExprWithAlias { alias, .. }) => *key = Expr::Identifier(alias.clone()),
            Some(SelectItem::UnnamedExpr(column)) => *key = column.clone(),
            _ => {}
        }
    }
    Ok(())
}

fn check_count(sets: usize) -> Result<()> {
    if sets > MAX_SETS {
        return Err(Error::invalid(
            SqlState::TOO_COMPLEX,
            format!("too many grouping sets present (maximum {MAX_SETS})"),
        ));
    }
    Ok(())
}

/// The expression of each key.
///
/// A key that names an item of the select list is a key of its own, even if another has the same expression: in
/// `SELECT x AS p, x AS q … GROUP BY p, ROLLUP (q)`, only `q` is ever null. DataFusion knows keys by their expressions,
/// so such an item is marked to make it differ. So is a constant, which other items may happen to contain.
///
/// Under `DISTINCT`, PostgreSQL 15 overlooks that some sets make such a constant null, and the standard does not. So
/// `refuses_constant` holds for the position of such a key. A view that is already stored keeps the standard's answer.
fn resolve(
    keys: Vec<GroupingKey>,
    items: &mut [SelectItem],
    refuses_constant: impl Fn(usize) -> bool,
) -> Result<Vec<Expr>> {
    let mut grouped: Vec<Expr> = Vec::new();
    for (index, item) in items.iter_mut().enumerate() {
        let Some(name) = names::of_item(item) else { continue };
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { continue };
        let names_it = |key: &GroupingKey| match key {
            GroupingKey::Item(position) => *position == index,
            GroupingKey::Written(key) => {
                **key != *expr && matches!(&**key, Expr::Identifier(ident) if name_of(ident) == name)
            }
        };
        if !keys.iter().any(names_it) {
            if keys.iter().any(|key| matches!(key, GroupingKey::Written(key) if **key == *expr)) {
                grouped.push(expr.clone());
            }
        } else if is_constant(expr) && keys.iter().positions(names_it).any(&refuses_constant) {
            return Err(Error::unsupported("DISTINCT is not supported if a key of grouping sets is a constant"));
        } else if grouped.iter().any(|earlier| are_alike(earlier, expr)) || is_constant(expr) {
            let marked = call("named_cast", [take(expr), number(index)]);
            *item = SelectItem::ExprWithAlias { expr: marked, alias: quoted(name) };
        } else {
            grouped.push(expr.clone());
        }
    }
    let expr_of = |key| match key {
        GroupingKey::Written(expr) => *expr,
        GroupingKey::Item(position) => match &items[position] {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => expr.clone(),
            _ => unreachable!("the position of a wildcard has been refused"),
        },
    };
    Ok(keys.into_iter().map(expr_of).collect())
}

/// Whether two items are written in one way, but for parentheses and the tables of columns, which either may leave out.
/// A merged column may yet turn out to be that of one of its sides.
fn are_alike(a: &Expr, b: &Expr) -> bool {
    let is_side_of = |merged, other| possible_sides(merged).iter().any(|side| are_alike(side, other));
    collectors::are_alike(a, b) || is_side_of(a, b) || is_side_of(b, a)
}

/// The columns that a merged column may stand for once their types are known.
fn possible_sides(merged: &Expr) -> Vec<Expr> {
    let Expr::Nested(marked) = merged else { return Vec::new() };
    let Expr::BinaryOp { left, op: BinaryOperator::Custom(mark), .. } = &**marked else { return Vec::new() };
    let count = if mark == WIDER_MARK { 2 } else { usize::from(mark == MERGED_MARK || mark == LEFT_TYPE_MARK) };
    match &**left {
        Expr::Function(sides) if count > 0 => arguments(&mut sides.clone()).take(count).map(take).collect(),
        _ => Vec::new(),
    }
}

fn is_constant(expr: &Expr) -> bool {
    let stop_at_column = |expr: &Expr| match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    walk_expressions(expr, stop_at_column).is_continue()
}

/// DataFusion looks for the arguments of `grouping` among the keys as they are. A key that a pass has changed keeps its
/// old name in an alias, so the argument that stands for it needs the same alias.
pub(crate) fn match_arguments_to_keys(node: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
    let LogicalPlan::Aggregate(totals) = &node else { return Ok(node) };
    let keys = grouping_set_to_exprlist(&totals.group_expr)?.into_iter();
    let renamed = keys.filter(|key| matches!(key, logical::Expr::Alias(_))).cloned().collect_vec();
    if renamed.is_empty() {
        return Ok(node);
    }
    let matched = each_expr(node, |mut expr| {
        if let logical::Expr::AggregateFunction(call) = &mut expr
            && call.func.name() == "grouping"
        {
            for argument in &mut call.params.args {
                let key = renamed.iter().find(|&key| key.clone().unalias() == *argument);
                *argument = key.unwrap_or(argument).clone();
            }
        }
        Ok(expr)
    })?;
    Ok(matched.data)
}
