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
//!
//! The tests of `USING` in `joins.slt` show when this can go.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ExprSchema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical, JoinType, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, JoinConstraint, OrderBy, OrderByKind, Query, Select, SelectItem, SetExpr, TableAlias,
    TableAliasColumnDef, TableFactor, TableWithJoins, VisitorMut,
};
use itertools::Itertools;
use silt_core::{Error, Result};
use silt_sql::plan_walk::WalkPlan;
use silt_sql::walk::walk_mut;
use silt_syntax::tree::columns::{
    MergedType, NameLookup, StringType, Visible, VisibleColumns, columns_before, label, merging,
};
use silt_syntax::tree::names::repeated;
use silt_syntax::tree::scopes::Scopes;
use silt_syntax::tree::syntax::{flow, last_name, literal, name_of, number, outcome, quoted};

pub(crate) fn may_merge(query: &mut Query) -> bool {
    walk_mut(query, &mut FindsUsing).is_break()
}

/// A test of whether some join of the query may merge the columns of a name.
pub(crate) fn merged_names(query: &mut Query) -> impl Fn(&str) -> bool + use<> {
    #[derive(Default)]
    struct MergedNames {
        listed: HashSet<String>,
        has_natural: bool,
    }
    impl MergedNames {
        fn note(&mut self, from: &mut TableWithJoins) {
            for (constraint, _) in
                from.joins.iter_mut().filter_map(|it| merging(&mut it.join_operator, MergedType::OfOneSide))
            {
                match constraint {
                    JoinConstraint::Using(names) => self.listed.extend(names.iter().map(last_name)),
                    _ => self.has_natural = true,
                }
            }
        }
    }
    impl VisitorMut for MergedNames {
        type Break = ();

        fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
            select.from.iter_mut().for_each(|from| self.note(from));
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.note(table_with_joins);
            }
            ControlFlow::Continue(())
        }
    }
    let mut names = MergedNames::default();
    let _ = walk_mut(query, &mut names);
    move |name| names.has_natural || names.listed.contains(name)
}

/// Of two types that can be compared, the wider is their common type. Two decimals count as alike, since either gives the
/// same answers.
pub(crate) fn width(ty: &DataType) -> u8 {
    match ty {
        DataType::Int32 => 1,
        DataType::Int64 => 2,
        DataType::Decimal128(..) | &silt_sql::types::NUMERIC | DataType::Timestamp(_, None) => 3,
        DataType::Float32 | DataType::Timestamp(_, Some(_)) => 4,
        DataType::Float64 => 5,
        _ => 0,
    }
}

/// Whether some join equates columns of one name, of which the one that `USING` would keep lacks their common type.
pub(crate) fn joins_unlike_namesakes(plan: &LogicalPlan) -> bool {
    let found = plan.apply_throughout(|node| {
        let LogicalPlan::Join(join) = node else { return Ok(TreeNodeRecursion::Continue) };
        let (kept, other) =
            if join.join_type == JoinType::Right { (&join.right, &join.left) } else { (&join.left, &join.right) };
        let is_unlike = |condition: &logical::Expr| {
            let columns = condition.column_refs();
            let widest = |side: &LogicalPlan| {
                columns.iter().filter_map(|column| Some(width(side.schema().data_type(column).ok()?))).max()
            };
            columns.iter().map(|column| &column.name).all_equal()
                && widest(kept).is_some_and(|it| Some(it) < widest(other))
        };
        let is_found = join.filter.iter().flat_map(split_conjunction).any(is_unlike);
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop)
}

/// The ways to give each merged string the type of its left side, if any lacks it. The second is allowed under a `GROUP BY` of
/// the right side, but casts all such columns alike.
pub(crate) fn ways_to_retype(pairs: &[[Option<StringType>; 2]]) -> Vec<MergedType> {
    if pairs.iter().all(|[left, right]| left == right) {
        return Vec::new();
    }
    let left = pairs.iter().all_equal_value().ok().and_then(|[left, right]| right.and(*left));
    [MergedType::OfLeftString].into_iter().chain(left.map(MergedType::CastTo)).collect()
}

pub(crate) fn spell_out(query: &mut Query, merged_type: MergedType, relations: &dyn NameLookup) -> Result<()> {
    if !may_merge(query) {
        return Ok(());
    }
    let mut columns = VisibleColumns::new(relations);
    columns.merged_type = merged_type;
    columns.spells_conditions = true;
    let mut rewriter = UsingRewriter { columns, scopes: Scopes::default(), orders: Vec::new(), laterals: Vec::new() };
    outcome(walk_mut(query, &mut rewriter))
}

fn merges(from: &mut TableWithJoins) -> bool {
    let nested = |factor: &mut TableFactor| matches!(factor, TableFactor::NestedJoin { .. });
    nested(&mut from.relation)
        || from
            .joins
            .iter_mut()
            .any(|join| nested(&mut join.relation) || merging(&mut join.join_operator, MergedType::OfOneSide).is_some())
}

struct FindsUsing;

impl VisitorMut for FindsUsing {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.from.iter_mut().any(merges) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

struct UsingRewriter<'a> {
    columns: VisibleColumns<'a>,
    /// The columns of each enclosing `SELECT`, innermost last.
    scopes: Scopes<Vec<Visible>>,
    /// The `ORDER BY` of each enclosing query. It lies outside its `SELECT` in the tree, where its names would be taken for
    /// those of an outer query. So it is spelled out first, and kept here until its query has been visited.
    orders: Vec<Option<OrderBy>>,
    /// For each enclosing `SELECT`: the columns that each of its `LATERAL` subqueries sees, until the walk comes to that.
    laterals: Vec<VecDeque<Vec<Visible>>>,
}

impl VisitorMut for UsingRewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(self.columns.enter(query).and_then(|()| self.spell_order(query)))?;
        self.orders.push(query.order_by.take());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        query.order_by = self.orders.pop().flatten();
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let noted = self.laterals.last_mut().expect("an item is in a SELECT");
        self.scopes.enter_item(factor, |columns| noted.pop_front().unwrap_or_else(|| columns_before(factor, columns)));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.scopes.leave_item(factor);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let mut laterals = VecDeque::new();
        if select.from.iter_mut().any(merges) {
            flow(self.note_laterals(&select.from, &mut Vec::new(), &mut laterals))?;
        }
        self.laterals.push(laterals);
        flow(self.columns.of_from(&mut select.from).and_then(|mut columns| {
            if columns.iter().any(|column| column.is_merged)
                && select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)))
            {
                select.from.iter_mut().try_for_each(|from| self.rename_repeats(from, &mut columns))?;
                spell_wildcards(&mut select.projection, &columns);
            }
            self.scopes.push(columns);
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(Expr::Identifier(ident)) = item
                    && let Some(merged) = self.merged_in_scope(&name_of(ident))
                {
                    *item = named(merged, &name_of(ident));
                }
            }
            self.spell_aliases(select);
            Ok(())
        }))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.scopes.pop();
        self.laterals.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Some(merged) = bare_name(expr).and_then(|name| self.merged_in_scope(&name)) {
            *expr = merged;
        }
        ControlFlow::Continue(())
    }
}

impl UsingRewriter<'_> {
    fn merged_in_scope(&self, name: &str) -> Option<Expr> {
        merged(self.scopes.iter().rev().find(|scope| scope.iter().any(|column| column.name == name))?, name)
    }

    /// A `LATERAL` subquery sees the columns as the joins `before` it have left them, and none that a later join merges.
    fn note_laterals(
        &mut self,
        from: &[TableWithJoins],
        before: &mut Vec<TableWithJoins>,
        seen: &mut VecDeque<Vec<Visible>>,
    ) -> Result<()> {
        let outside = before.len();
        for item in from {
            self.note_lateral(&item.relation, before, seen)?;
            before.push(TableWithJoins { relation: item.relation.clone(), joins: Vec::new() });
            for join in &item.joins {
                self.note_lateral(&join.relation, before, seen)?;
                before.last_mut().expect("it has been pushed").joins.push(join.clone());
            }
        }
        before.truncate(outside);
        Ok(())
    }

    fn note_lateral(
        &mut self,
        factor: &TableFactor,
        before: &mut Vec<TableWithJoins>,
        seen: &mut VecDeque<Vec<Visible>>,
    ) -> Result<()> {
        match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                self.note_laterals(std::slice::from_ref(table_with_joins), before, seen)?;
            }
            TableFactor::Derived { lateral: true, .. } => seen.push_back(self.columns.of_from(&mut before.clone())?),
            _ => {}
        }
        Ok(())
    }

    /// Of two columns of a subquery that have one name, `*` could spell only the first. So the alias gives the other a suffix.
    fn rename_repeats(&mut self, from: &mut TableWithJoins, columns: &mut [Visible]) -> Result<()> {
        for factor in [&mut from.relation].into_iter().chain(from.joins.iter_mut().map(|join| &mut join.relation)) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
                self.rename_repeats(table_with_joins, columns)?;
            }
            let Some(table) = label(factor) else { continue };
            let is_own = |column: &Visible| column.table.as_ref() == Some(&table);
            if columns.iter().filter(|column| is_own(column)).map(|column| &column.name).all_unique() {
                continue;
            }
            let (mut counts, mut names) = (HashMap::new(), Vec::new());
            for Visible { mut name, .. } in self.columns.of_factor(factor)? {
                let earlier = *counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(0);
                if earlier > 0
                    && let Some(column) = columns.iter_mut().filter(|it| is_own(it) && it.name == name).nth(earlier)
                {
                    name = format!("{}:", repeated(&name, earlier));
                    column.expr = Expr::CompoundIdentifier(vec![quoted(&table), quoted(&name)]);
                }
                names.push(TableAliasColumnDef { name: quoted(name), data_type: None });
            }
            if let TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } = factor {
                *alias = Some(TableAlias { explicit: true, name: quoted(table), columns: names, at: None });
            }
        }
        Ok(())
    }

    /// A key of `ORDER BY` that is only a name means a result column first. After a set operation, it can mean no other.
    fn spell_order(&mut self, query: &mut Query) -> Result<()> {
        let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else { return Ok(()) };
        let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
        let results = self.columns.of_select(select)?;
        let columns = self.columns.of_from(&mut select.from.clone())?;
        self.scopes.push(columns);
        for key in keys.iter_mut().filter(|key| bare_name(&key.expr).is_none_or(|name| !results.contains(&name))) {
            outcome(walk_mut(&mut key.expr, self))?;
        }
        self.scopes.pop();
        Ok(())
    }

    /// The alias of a result column hides a merged column from `DISTINCT ON`, and that of an outer query from `GROUP BY`.
    /// Such a key is replaced by the expression that it names.
    fn spell_aliases(&self, select: &mut Select) {
        let own_columns = self.scopes.last().expect("the scope of the SELECT is open");
        let mut keys = Vec::new();
        if let Some(Distinct::On(on)) = &mut select.distinct {
            keys.extend(on);
        }
        if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
            let is_own = |name: String| own_columns.iter().any(|column| column.name == name);
            keys.extend(groups.iter_mut().filter(|key| !bare_name(key).is_some_and(is_own)));
        }
        for key in keys {
            let Some(name) = bare_name(key).filter(|name| self.merged_in_scope(name).is_some()) else { continue };
            let named = select.projection.iter().enumerate().find_map(|(index, item)| match item {
                SelectItem::ExprWithAlias { expr, alias } if name_of(alias) == name => Some((index, expr)),
                _ => None,
            });
            // A number would be read as a position, so its own position is given instead.
            match named {
                Some((index, expr)) if literal(expr).is_some() => *key = number(index + 1),
                Some((_, expr)) => *key = expr.clone(),
                None => {}
            }
        }
    }
}

fn bare_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(ident) => Some(name_of(ident)),
        Expr::Nested(inner) => bare_name(inner),
        _ => None,
    }
}

/// What a name means, if it means a merged column and nothing else.
fn merged(columns: &[Visible], name: &str) -> Option<Expr> {
    let mut named = columns.iter().filter(|column| column.name == name);
    named.next().filter(|column| column.is_merged && named.next().is_none()).map(|column| column.expr.clone())
}

fn named(column: Expr, name: &str) -> SelectItem {
    match column {
        Expr::Nested(_) => SelectItem::ExprWithAlias { expr: column, alias: quoted(name) },
        _ => SelectItem::UnnamedExpr(column),
    }
}

/// DataFusion refuses an alias beside a column of the same name. So all of those get suffixes, and the name stays of no use.
fn spell_wildcards(items: &mut Vec<SelectItem>, columns: &[Visible]) {
    let counts = columns.iter().map(|column| &column.name).counts();
    let computed = columns.iter().filter(|column| matches!(column.expr, Expr::Nested(_)));
    let contested: HashSet<_> = computed.map(|column| &column.name).filter(|name| counts[name] > 1).collect();
    for old in std::mem::take(items) {
        if !matches!(old, SelectItem::Wildcard(_)) {
            items.push(old);
            continue;
        }
        for Visible { name, expr, .. } in columns {
            items.push(if contested.contains(name) {
                // The other items have suffixes for the positions that they had before.
                let alias = quoted(format!("{}=", repeated(name, items.len())));
                SelectItem::ExprWithAlias { expr: expr.clone(), alias }
            } else {
                named(expr.clone(), name)
            });
        }
    }
}
