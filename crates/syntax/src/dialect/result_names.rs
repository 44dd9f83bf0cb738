//! Which column a name means, when a result column and a column of a table both have it.
//!
//! | the name is | it means first |
//! |---|---|
//! | a whole key of `ORDER BY` or `DISTINCT ON` | a result column |
//! | a whole key of `GROUP BY` | a column of the query's own tables, and then a result column |
//! | anywhere else | a column of the query's own tables, and then one of an outer query's |
//!
//! DataFusion lets a result column hide the others, and takes a name that is ambiguous for an outer query's. So a result
//! column that is in the way gets a suffix, and a query around it restores its name:
//!
//! ```text
//! SELECT id AS z FROM t ORDER BY -z, z
//! SELECT * FROM (SELECT id AS "z 0" FROM t ORDER BY -z, "z 0") AS sorted (z)
//! ```
//!
//! Unlike PostgreSQL, Silt lets an expression use the name of a result column if no table has it.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, OrderByOptions, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, UnaryOperator, Value, Visitor, VisitorMut,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::{walk, walk_expressions, walk_expressions_mut, walk_mut};

use super::set_returning::returns_set;
use crate::tree::columns::{NameLookup, Visible, VisibleColumns};
use crate::tree::names;
use crate::tree::syntax::{
    derived, flow, is_volatile, last_name, literal, name_of, outcome, quoted, select_from, select_of, take,
    without_plus,
};

/// `is_view` says whether another query will look for the result's columns by name. A client is shown no suffix.
pub fn resolve(query: &mut Query, is_view: bool, relations: &dyn NameLookup) -> Result<()> {
    outcome(walk_mut(
        query,
        &mut ResultNameResolver { columns: VisibleColumns::new(relations), scopes: Vec::new(), is_view },
    ))
}

struct ResultNameResolver<'a> {
    columns: VisibleColumns<'a>,
    /// For each enclosing query, innermost last: the columns of each of its `SELECT`s, if they could be listed.
    scopes: Vec<Vec<Option<Vec<Visible>>>>,
    is_view: bool,
}

impl VisitorMut for ResultNameResolver<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        // What cannot be listed is taken to have every name.
        self.columns.enter(query).ok();
        let selects = selects_of(&mut query.body).into_iter().filter_map(|body| body.as_select());
        let scopes = selects.map(|select| self.columns.of_from(&mut select.from.clone()).ok()).collect();
        self.scopes.push(scopes);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let own = self.scopes.pop().expect("it was pushed on the way in");
        let resolved = self.resolve_query(query, own);
        self.columns.leave();
        flow(resolved)
    }
}

impl ResultNameResolver<'_> {
    fn resolve_query(&mut self, query: &mut Query, own: Vec<Option<Vec<Visible>>>) -> Result<()> {
        let needs_names = self.is_view || !self.scopes.is_empty();
        if let SetExpr::Select(select) = &mut *query.body {
            let order = match &mut query.order_by {
                Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
                _ => &mut Vec::new(),
            };
            let columns = own[0].as_deref().unwrap_or_default();
            align_distinct_on(select, order, columns);
            tell_from_wildcards(select, order, columns, needs_names);
            let added = self.list_keys_beside_sets(select, order, columns);
            let order = order.iter_mut().map(|key| &mut key.expr).collect();
            let hidden = self.resolve_select(select, order, own[0].as_deref())?;
            if added > 0 || needs_names && !hidden.is_empty() {
                let (names, with) = (self.restored_names(select, &hidden)?, query.with.take());
                *query = Query { with, ..renamed(query.clone(), names, added)? };
            }
            return Ok(());
        }
        for (body, own) in selects_of(&mut query.body).into_iter().zip(own) {
            let SetExpr::Select(select) = body else { unreachable!("only those are listed") };
            let hidden = self.resolve_select(select, Vec::new(), own.as_deref())?;
            if !hidden.is_empty() {
                let names = self.restored_names(select, &hidden)?;
                let mut alone = select_of(vec![star()])?;
                *alone.body = body.clone();
                *body = *renamed(*alone, names, 0)?.body;
            }
        }
        Ok(())
    }

    /// Beside a set, DataFusion can sort only by what is selected. So a key that reads another column becomes a last item.
    /// Returns how many have.
    fn list_keys_beside_sets(&mut self, select: &mut Select, order: &mut [OrderByExpr], own: &[Visible]) -> usize {
        if order.is_empty() || select.distinct.is_some() || !values_of(&select.projection).any(returns_set) {
            return 0;
        }
        let Ok(results) = self.columns.of_select(select) else { return 0 };
        let is_past_the_end = |key: &OrderByExpr| matches!(literal(&key.expr), Some(Value::Number(at, _)) if at.parse().is_ok_and(|at: usize| at > results.len()));
        if order.iter().any(is_past_the_end) {
            return 0;
        }
        let is_unselected = |name: &String| !results.contains(name) && own.iter().any(|column| column.name == *name);
        let selected = select.projection.len();
        for key in order.iter_mut().map(|key| &mut key.expr) {
            if !returns_set(key) && names_in([&*key].into_iter()).iter().any(is_unselected) {
                let alias = quoted(names::repeated("sort key", select.projection.len()));
                let expr = std::mem::replace(key, Expr::Identifier(alias.clone()));
                select.projection.push(SelectItem::ExprWithAlias { expr, alias });
            }
        }
        select.projection.len() - selected
    }

    /// Returns the new names of the result columns that it has hidden.
    fn resolve_select(
        &self,
        select: &mut Select,
        order: Vec<&mut Expr>,
        own: Option<&[Visible]>,
    ) -> Result<Vec<String>> {
        let is_own = |name: &str| own.is_none_or(|own| own.iter().any(|column| column.name == name));
        let is_outer = |name: &str| {
            let mut scopes = self.scopes.iter().flatten();
            scopes.any(|scope| scope.as_ref().is_none_or(|scope| scope.iter().any(|column| column.name == name)))
        };
        let mut sort_keys = order;
        let is_distinct = select.distinct == Some(Distinct::Distinct);
        for key in sort_keys.iter_mut().filter(|key| bare_name(key).is_none() && (is_distinct || is_volatile(key))) {
            if let Some(alias) = alias_of(key, &select.projection, own.unwrap_or_default()) {
                **key = Expr::Identifier(alias);
            }
        }
        if let Some(own) = own.filter(|_| !self.scopes.is_empty()) {
            select.projection.iter_mut().for_each(|item| name_outer_column(item, own, &is_outer));
        }
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            sort_keys.extend(keys);
        }
        let mut group_keys = Vec::new();
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(|key| list_group_keys(key, &mut group_keys));
        }
        let in_sort_keys = names_in(sort_keys.iter().map(|key| &**key).filter(|key| bare_name(key).is_none()));
        let computed_keys = group_keys.iter().map(|key| &**key).filter(|key| bare_name(key).is_none());
        let in_grouping = names_in(computed_keys.chain(&select.having));

        // Beside a set, DataFusion keeps the other items in one row with the columns that they are computed from.
        let has_set = values_of(&select.projection).any(returns_set);
        let beside_set = names_in(values_of(&select.projection).filter(|_| has_set));

        let results = Vec::from_iter(select.projection.iter().filter_map(names::of_item));
        let is_result = |key: &Expr| literal(key).is_some() || bare_name(key).is_some_and(|it| results.contains(&it));
        let sorts_by_tables = !sort_keys.iter().all(|key| is_result(key));

        let mut hidden = Vec::new();
        for (index, item) in select.projection.iter_mut().enumerate() {
            let SelectItem::ExprWithAlias { alias, expr } = item else { continue };
            let name = name_of(alias);
            if (beside_set.contains(&name) && is_own(&name) && !returns_set(expr))
                || (in_sort_keys.contains(&name) && (is_own(&name) || is_outer(&name)))
                || (in_grouping.contains(&name) && !is_own(&name) && is_outer(&name))
                || (sorts_by_tables && poses_as_key(&name, expr, own.unwrap_or_default()))
            {
                *alias = quoted(names::repeated(&name, index));
                let keys = sort_keys.iter_mut().chain(group_keys.iter_mut().filter(|_| !is_own(&name)));
                for key in keys.filter(|key| bare_name(key).as_ref() == Some(&name)) {
                    **key = Expr::Identifier(alias.clone());
                }
                hidden.push(alias.value.clone());
            }
        }

        // In a stored view, a name that one subquery has twice means the first of those columns.
        let mut seen = HashSet::new();
        let counted = own.into_iter().flatten().filter(|column| !self.is_view || seen.insert(&column.expr));
        let ambiguous: HashSet<_> = counted.map(|column| &column.name).duplicates().collect();
        if ambiguous.is_empty() || self.scopes.is_empty() {
            return Ok(hidden);
        }
        let mut others = Vec::from_iter(group_keys.into_iter().map(|key| &*key));
        for key in sort_keys {
            let name = bare_name(key).filter(|name| ambiguous.contains(name));
            match name.and_then(|name| result_named(&name, &select.projection, own.unwrap_or_default())) {
                Some(result) => *key = result,
                None => others.push(key),
            }
        }
        let items = values_of(&select.projection);
        let mut others = others.into_iter().chain(items).chain(&select.selection).chain(&select.having);
        others.try_for_each(|expr| outcome(walk(expr, &mut RefusesAmbiguous { names: &ambiguous, depth: 0 })))?;
        Ok(hidden)
    }

    /// The names that the result's columns had before some were hidden.
    fn restored_names(&mut self, select: &Select, hidden: &[String]) -> Result<Vec<String>> {
        let mut taken = HashSet::new();
        let restore = |(index, name): (usize, String)| {
            let name = if hidden.contains(&name) { names::shown(&name).to_owned() } else { name };
            if taken.insert(name.clone()) { name } else { names::repeated(&name, index) }
        };
        Ok(self.columns.of_select(select)?.into_iter().enumerate().map(restore).collect())
    }
}

/// Whether an alias, such as `"t.x"` or `"sum(t.x)"`, may be the name that DataFusion gives to another value.
fn poses_as_key(alias: &str, item: &Expr, own: &[Visible]) -> bool {
    let is_posed_as = |column: &Visible| {
        let name = column.table.as_ref().map(|table| format!("{table}.{}", column.name));
        name.is_some_and(|name| alias.contains(&name) && (alias != name || with_tables(item, own) != column.expr))
    };
    alias.contains('.') && names::shown(alias) == alias && own.iter().any(is_posed_as)
}

/// The keys of `DISTINCT ON` may be in any order, and `ORDER BY` may stop short of them. DataFusion wants it to begin with them all.
fn align_distinct_on(select: &mut Select, order: &mut Vec<OrderByExpr>, own: &[Visible]) {
    let Some(Distinct::On(keys)) = &mut select.distinct else { return };
    // A key that comes again changes nothing.
    *keys = keys.drain(..).unique_by(|key| without_plus(value_of_key(key, &select.projection, own))).collect();
    *order = order.drain(..).unique_by(|key| without_plus(value_of_key(&key.expr, &select.projection, own))).collect();
    let sorted = Vec::from_iter(order.iter().map(|key| value_of_key(&key.expr, &select.projection, own)));
    let place = |key: &Expr| {
        let key = value_of_key(key, &select.projection, own);
        sorted.iter().position(|other| *other == key)
    };
    let places = Vec::from_iter(keys.iter().map(place));
    // A key whose two spellings are not seen to be one has no place here, and is left to DataFusion to match.
    let leading = keys.len().min(order.len());
    if leading > 0 && (0..leading).all(|wanted| places.contains(&Some(wanted))) && !keys.iter().any(is_volatile) {
        keys.sort_by_cached_key(|key| place(key).unwrap_or(usize::MAX));
        order.extend(keys[leading..].iter().map(|key| OrderByExpr {
            expr: key.clone(),
            options: OrderByOptions::default(),
            with_fill: None,
        }));
    }
}

/// What a key of `ORDER BY` or `DISTINCT ON` computes, in a form that is the same for most of its spellings.
fn value_of_key(key: &Expr, items: &[SelectItem], own: &[Visible]) -> Expr {
    let (name, position) = (bare_name(key), literal(key).map(Value::to_string));
    let is_named = |item: &&SelectItem| name.is_some() && names::of_item(item) == name;
    // The positions after a wildcard are not known.
    let mut numbered = (1_usize..).zip(items).take_while(|(_, item)| names::of_item(item).is_some());
    let by_position = numbered.find(|(at, _)| Some(at.to_string()) == position).map(|(_, item)| item);
    match by_position.or_else(|| items.iter().find(is_named)) {
        // A number would be taken for a position.
        Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) if literal(expr).is_none() => {
            with_tables(expr, own)
        }
        Some(_) => key.clone(),
        None => with_tables(key, own),
    }
}

/// Gives a suffix to each item that has the name of a column of a `*`. If a key or another query may use that name,
/// it stays ambiguous, unless the item is that same column.
fn tell_from_wildcards(select: &mut Select, order: &[OrderByExpr], own: &[Visible], needs_names: bool) {
    let mut listed = HashMap::<_, Vec<_>>::new();
    for item in &select.projection {
        let table = match item {
            SelectItem::Wildcard(_) => None,
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                Some(last_name(table))
            }
            _ => continue,
        };
        for column in own.iter().filter(|column| table.is_none() || column.table == table) {
            listed.entry(&column.name).or_default().push(&column.expr);
        }
    }
    let distinct_keys = if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
    let keys: HashSet<_> = order.iter().map(|key| &key.expr).chain(distinct_keys).filter_map(bare_name).collect();
    for (index, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::ExprWithAlias { alias, expr } = item
            && let Some(namesakes) = listed.get(&name_of(alias))
            && (!(needs_names || keys.contains(&name_of(alias)))
                || with_tables(expr, own) == with_tables(&Expr::Identifier(alias.clone()), own)
                || namesakes.iter().all(|&column| *column == with_tables(expr, own)))
        {
            *alias = quoted(names::repeated(&name_of(alias), index));
        }
    }
}

/// The alias of the item that computes this key. A number is a position, and no such key.
fn alias_of(key: &Expr, items: &[SelectItem], own: &[Visible]) -> Option<Ident> {
    let key = literal(key).is_none().then(|| with_tables(key, own))?;
    items.iter().find_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if with_tables(expr, own) == key => Some(alias.clone()),
        _ => None,
    })
}

/// Writes each of a query's own columns in one way, and drops parentheses. In a subquery a name may mean another, so then nothing is changed.
fn with_tables(written: &Expr, own: &[Visible]) -> Expr {
    let mut spelled = written.clone();
    let walked = walk_expressions_mut(&mut spelled, |expr| {
        if let Expr::Nested(inner) = expr {
            *expr = take(inner);
            return ControlFlow::Continue(());
        }
        let (table, name) = match &*expr {
            Expr::Identifier(name) => (None, name_of(name)),
            Expr::CompoundIdentifier(path) if let [table, name] = &path[..] => (Some(name_of(table)), name_of(name)),
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => return ControlFlow::Break(()),
            _ => return ControlFlow::Continue(()),
        };
        let named = own.iter().filter(|column| column.name == name && (table.is_none() || column.table == table));
        if let Ok(column) = named.exactly_one() {
            *expr = column.expr.clone();
        }
        ControlFlow::Continue(())
    });
    if walked.is_break() { written.clone() } else { spelled }
}

/// DataFusion would call an outer query's column `outer_ref(t.x)`, and a query around this one would look for `x` elsewhere.
fn name_outer_column(item: &mut SelectItem, own: &[Visible], is_outer: &dyn Fn(&str) -> bool) {
    let SelectItem::UnnamedExpr(expr) = item else { return };
    let (table, name) = match &*expr {
        Expr::Identifier(name) => (None, name_of(name)),
        Expr::CompoundIdentifier(path) if let [.., table, name] = &path[..] => (Some(name_of(table)), name_of(name)),
        _ => return,
    };
    // A column that `USING` has merged is no longer listed under its table.
    let is_it =
        |column: &Visible| column.name == name && (table.is_none() || column.is_merged || column.table == table);
    if is_outer(&name) && !own.iter().any(is_it) {
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias: quoted(name) };
    }
}

/// The `SELECT`s that a query's set operations combine, but for those in parentheses, which are queries themselves.
pub(super) fn selects_of(body: &mut SetExpr) -> Vec<&mut SetExpr> {
    let (mut pending, mut selects) = (vec![body], Vec::new());
    while let Some(body) = pending.pop() {
        match body {
            SetExpr::SetOperation { left, right, .. } => pending.extend([&mut **right, &mut **left]),
            SetExpr::Select(_) => selects.push(body),
            _ => {}
        }
    }
    selects
}

pub fn list_group_keys<'a>(element: &'a mut Expr, keys: &mut Vec<&'a mut Expr>) {
    match element {
        Expr::Rollup(units) | Expr::Cube(units) | Expr::GroupingSets(units) => {
            units.iter_mut().flatten().for_each(|key| list_group_keys(key, keys));
        }
        Expr::Tuple(members) => members.iter_mut().for_each(|key| list_group_keys(key, keys)),
        key => keys.push(key),
    }
}

fn values_of(items: &[SelectItem]) -> impl Iterator<Item = &Expr> {
    items.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    })
}

pub(super) fn bare_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(name_of(ident)),
        Expr::Nested(inner) => bare_name(inner),
        _ => None,
    }
}

/// The names of the columns that these mention, with or without their tables.
fn names_in<'a>(expressions: impl Iterator<Item = &'a Expr>) -> HashSet<String> {
    let mut names = HashSet::new();
    for root in expressions {
        let _ = walk_expressions(root, |expr| {
            match expr {
                Expr::Identifier(ident) => names.extend([name_of(ident)]),
                Expr::CompoundIdentifier(idents) => names.extend(idents.last().map(name_of)),
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
    }
    names
}

/// A key that means the result column of this name, and that is not ambiguous.
fn result_named(name: &str, items: &[SelectItem], own: &[Visible]) -> Option<Expr> {
    items.iter().find_map(|item| match item {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            let is_it = |column: &&Visible| column.name == name && column.table == Some(last_name(table));
            own.iter().find(is_it).map(|column| column.expr.clone())
        }
        _ if names::of_item(item).as_deref() != Some(name) => None,
        SelectItem::UnnamedExpr(column) => Some(column.clone()),
        // DataFusion drops the alias of `t.x AS x`.
        SelectItem::ExprWithAlias { expr, .. } if is_column_named(expr, name) => Some(expr.clone()),
        _ => Some(Expr::Identifier(quoted(name))),
    })
}

pub fn is_column_named(expr: &Expr, name: &str) -> bool {
    match expr {
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => is_column_named(inner, name),
        Expr::CompoundIdentifier(path) => path.last().is_some_and(|last| name_of(last) == name),
        _ => false,
    }
}

/// Looks at the names of one query's own expressions, and not at those of their subqueries.
struct RefusesAmbiguous<'a> {
    names: &'a HashSet<&'a String>,
    depth: usize,
}

impl Visitor for RefusesAmbiguous<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        match expr {
            Expr::Identifier(ident) if self.depth == 0 && self.names.contains(&name_of(ident)) => {
                let message = format!("column reference \"{}\" is ambiguous", name_of(ident));
                ControlFlow::Break(Error::invalid(SqlState::AMBIGUOUS_COLUMN, message))
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

fn star() -> SelectItem {
    SelectItem::Wildcard(Default::default())
}

/// The same rows in the same order, under these names, and without the last `dropped` columns.
fn renamed(query: Query, names: Vec<String>, dropped: usize) -> Result<Query> {
    let kept =
        names[..names.len() - dropped].iter().map(|name| SelectItem::UnnamedExpr(Expr::Identifier(quoted(name))));
    let items = if dropped == 0 { vec![star()] } else { kept.collect() };
    select_from(items, derived(query.into(), "renamed results", names.into_iter().map(quoted))).map(|query| *query)
}
