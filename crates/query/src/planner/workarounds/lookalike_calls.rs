//! Tells apart the aggregates, window functions and keys of a query that DataFusion would give one name.
//!
//! A name leaves out parentheses, casts and subqueries, and two columns of one name are an error. So the second of
//! `sum((a + b) * c)` and `sum(a + b * c)` is given a number, which is part of its name and nothing more. So is a second
//! `sum(random())`, which has draws of its own. The keys of `GROUP BY` and `DISTINCT ON` are told apart likewise.
//! `grammar.slt` and `lookalike_keys.slt` show when this can go.

use std::collections::{HashMap, HashSet};
use std::mem::discriminant;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, GroupByExpr, Query, Select, SelectItem, VisitorMut, WindowType,
};
use itertools::Itertools;
use silt_sql::walk::{Tree, walk_expressions_mut, walk_mut};
use silt_syntax::dialect::result_names::list_group_keys;
use silt_syntax::tree::columns::NameLookup;
use silt_syntax::tree::outlines::{outline, shape_of};
use silt_syntax::tree::syntax::{arguments, call, is_volatile, last_name, literal, name_of, number, take};

pub(crate) fn tell_apart(query: &mut Query, relations: &dyn NameLookup) {
    let _ = walk_mut(query, &mut Numberer { relations, queries: Vec::new() });
}

struct Numberer<'a> {
    relations: &'a dyn NameLookup,
    /// The calls of each enclosing query, innermost last.
    queries: Vec<CallsSoFar>,
}

#[derive(Default)]
struct CallsSoFar {
    /// The different calls so far, by what they would have in common with a namesake.
    by_outline: HashMap<String, Vec<Expr>>,
    /// Whether the walk is past the `SELECT`. A call in `ORDER BY` means the item that is written like it.
    is_in_order: bool,
}

impl VisitorMut for Numberer<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        number_keys(&query.body.as_select().map(lookalike_keys).unwrap_or_default(), query);
        self.queries.push(CallsSoFar::default());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.queries.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        number_keys(&lookalike_keys(select), select);
        *self.calls() = CallsSoFar::default();
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<()> {
        self.calls().is_in_order = true;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let Expr::Function(function) = expr else { return ControlFlow::Continue(()) };
        let name = last_name(&function.name);
        if function.over.is_none() && (name == "grouping" || !self.relations.is_aggregate(&name)) {
            return ControlFlow::Continue(());
        }
        let calls = self.calls();
        let draws_afresh = !calls.is_in_order && arguments(function).any(|argument| is_volatile(argument));
        let shape = shape_of(Expr::Function(function.clone()));
        let namesakes = calls.by_outline.entry(outline(shape.clone())).or_default();
        let position = namesakes.iter().position(|other| !draws_afresh && *other == shape).unwrap_or(namesakes.len());
        if position == namesakes.len() {
            namesakes.push(shape);
        }
        if position > 0
            && let Some(part) = first_part(function)
        {
            *part = call("named_cast", [take(part), number(position)]);
        }
        ControlFlow::Continue(())
    }
}

impl Numberer<'_> {
    fn calls(&mut self) -> &mut CallsSoFar {
        self.queries.last_mut().expect("the walk begins with a query")
    }
}

/// The shapes that need a number, among the keys and items of a query.
fn lookalike_keys(select: &Select) -> Vec<Expr> {
    let is_plain = |shape: &Expr| matches!(shape, Expr::Identifier(_) | Expr::Value(_));
    // A column or a literal keeps its name. With a number, a quoted literal would no longer take its type from its place.
    let (plain, computed): (Vec<_>, Vec<_>) = keys_of(select).into_iter().map(shape_of).unique().partition(is_plain);
    let mut outlines: HashSet<_> = plain.into_iter().map(outline).collect();
    let namesakes = computed.into_iter().filter(|shape| !outlines.insert(outline(shape.clone())));
    reordered_operations(select).into_iter().chain(namesakes).unique().collect()
}

/// The keys of `GROUP BY` and `DISTINCT ON`. One that may name an item is listed as that item too, once.
fn keys_of(select: &Select) -> Vec<Expr> {
    let mut elements = Vec::new();
    if let GroupByExpr::Expressions(keys, _) = &select.group_by {
        elements.extend_from_slice(keys);
    }
    if let Some(Distinct::On(keys)) = &select.distinct {
        elements.extend_from_slice(keys);
    }
    let mut written = Vec::new();
    elements.iter_mut().for_each(|element| list_group_keys(element, &mut written));
    let (mut keys, mut listed_items) = (Vec::new(), HashSet::new());
    for key in written {
        let position = literal(key).and_then(|value| value.to_string().parse::<usize>().ok());
        let name = if let Expr::Identifier(name) = key { Some(name_of(name)) } else { None };
        keys.extend((1..).zip(&select.projection).filter_map(|(at, item)| match item {
            SelectItem::ExprWithAlias { expr, alias } if position == Some(at) || name == Some(name_of(alias)) => {
                listed_items.insert(at).then(|| expr.clone())
            }
            _ => None,
        }));
        keys.extend(position.is_none().then(|| take(key)));
    }
    keys
}

/// The shapes of the keys and items of a grouped query that differ from an earlier one only in their order of operations.
fn reordered_operations(select: &Select) -> Vec<Expr> {
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return Vec::new() };
    let items = select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if !keys.is_empty() => Some(expr),
        _ => None,
    });
    let shapes = keys.iter().chain(items).map(|key| shape_of(key.clone()));
    let mut texts = HashSet::new();
    let operations = shapes.filter(|shape| matches!(shape, Expr::BinaryOp { .. }));
    operations.unique().filter(|shape| !texts.insert(shape.to_string())).collect()
}

/// Gives each of these its number wherever it is written, so that an item still finds its key.
fn number_keys(shapes: &[Expr], tree: &mut impl Tree) {
    if shapes.is_empty() {
        return;
    }
    let _ = walk_expressions_mut(tree, |expr| {
        let shape =
            shapes.iter().any(|shape| discriminant(shape) == discriminant(expr)).then(|| shape_of(expr.clone()));
        if let Some(position) = shapes.iter().position(|other| Some(other) == shape.as_ref()) {
            *expr = call("named_cast", [take(expr), number(position + 1)]);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// An expression that is part of the call's name.
fn first_part(function: &mut Function) -> Option<&mut Expr> {
    if arguments(function).next().is_some() {
        return arguments(function).next();
    }
    let keys = function.over.iter_mut().flat_map(|window| match window {
        WindowType::WindowSpec(spec) => {
            spec.partition_by.first_mut().or(spec.order_by.first_mut().map(|key| &mut key.expr))
        }
        WindowType::NamedWindow(_) => None,
    });
    function.filter.as_deref_mut().into_iter().chain(keys).next()
}
