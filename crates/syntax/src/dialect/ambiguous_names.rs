//! Refuses a name that means two columns, where DataFusion would choose one in silence.
//!
//! DataFusion takes the first of a subquery's two columns of one name, and may pass over a name that two tables have for a
//! result or an outer query's. So each name is looked up here as PostgreSQL does it, in the nearest `FROM` items that have it:
//!
//! | a name in | sees first |
//! |---|---|
//! | an `ON` | the items of its own join |
//! | a `LATERAL` subquery, or the arguments of a function | the items before it |
//! | any other subquery in `FROM`, or a `WITH` query | only the outer queries |
//! | a whole key of `ORDER BY` or `DISTINCT ON` | the results |
//! | a whole key of `GROUP BY` | all the items, and then the results |
//! | anything else | all the items |
//!
//! The walk takes apart a copy of the query, so that it meets each part once, and with the right items in sight.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Distinct, Expr, Function, FunctionArg, FunctionArguments, GroupByExpr, JoinConstraint,
    JoinOperator, OrderBy, OrderByKind, Query, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
    TableFactor, TableWithJoins, VisitorMut,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::{Tree, walk_mut};

use super::result_names::{bare_name, list_group_keys, selects_of};
use super::{join_aliases, set_returning, wildcards};
use crate::tree::columns::{MergedType, NameLookup, VisibleColumns, condition_of, label, merging};
use crate::tree::names;
use crate::tree::outlines::{outline, shape_of};
use crate::tree::syntax::{flow, last_name, name_of, null, outcome, quoted, take};

/// A query whose columns cannot be listed is not refused here.
pub fn refuse(query: &Query, relations: &dyn NameLookup) -> Result<()> {
    let mut query = query.clone();
    let mut resolver = NameResolver { columns: VisibleColumns::new(relations), scopes: Vec::new() };
    let respelled = outcome(walk_mut(&mut query, &mut ItemRespeller));
    if wildcards::has_outer(&query) {
        wildcards::spell_out(&mut query, false, relations);
    }
    match respelled.and_then(|()| resolver.check(&mut query)) {
        Err(error) if error.sql_state() == SqlState::AMBIGUOUS_COLUMN => Err(error),
        _ => Ok(()),
    }
}

/// The columns of a function, or of a join that has an alias, can be listed only once it has become a subquery.
struct ItemRespeller;

impl VisitorMut for ItemRespeller {
    type Break = Error;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        flow(join_aliases::respell(factor).and_then(|()| set_returning::respell_factor(factor)))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(set_returning::list_columns(select))
    }
}

struct FromItem {
    table: Option<String>,
    columns: Vec<String>,
    /// Those that `USING` has merged into a column of an earlier item. They are found only with their table's name.
    merged: Vec<String>,
    /// Those that an outer join has merged, and that may be null where the merged column is not.
    unlike_merged: Vec<String>,
}

impl FromItem {
    fn count(&self, name: &str) -> usize {
        self.columns.iter().filter(|column| *column == name).count()
    }

    fn shows(&self, name: &str) -> bool {
        self.count(name) > 0 && !self.merged.iter().any(|merged| merged == name)
    }

    /// An expression for each of its columns of this name. No two are alike.
    fn values(&self, name: &str, is_qualified: bool) -> Vec<Expr> {
        let value = |index| {
            let column = quoted(if index == 0 { name.to_owned() } else { names::repeated(name, index) });
            match &self.table {
                Some(table) if is_qualified => Expr::CompoundIdentifier(vec![quoted(table), column]),
                _ => Expr::Identifier(column),
            }
        };
        (0..self.count(name)).map(value).collect()
    }
}

struct NameResolver<'a> {
    columns: VisibleColumns<'a>,
    /// The items that each enclosing `SELECT` shows to the part that is being checked, innermost last.
    scopes: Vec<Vec<FromItem>>,
}

impl NameResolver<'_> {
    fn check(&mut self, tree: &mut impl Tree) -> Result<()> {
        outcome(walk_mut(tree, self))
    }

    fn items(&mut self) -> &mut Vec<FromItem> {
        self.scopes.last_mut().expect("the scope of a SELECT is open")
    }

    /// Leaves only what sees no items of this query, such as its `LIMIT` or a side in parentheses.
    fn take_apart(&mut self, query: &mut Query) -> Result<()> {
        self.columns.enter(query)?;
        for mut table in query.with.take().into_iter().flat_map(|with| with.cte_tables) {
            self.check(&mut table.query)?;
        }
        let mut order = match query.order_by.take() {
            Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys.into_iter().map(|it| it.expr).collect(),
            _ => Vec::new(),
        };
        if query.body.as_select().is_none() && !order.is_empty() {
            let results = self.columns.of_query(query)?;
            let is_repeated = |name: &String| results.iter().filter(|result| *result == name).count() > 1;
            let is_combined = matches!(*query.body, SetExpr::SetOperation { .. });
            if let Some(name) = order.drain(..).filter_map(|key| bare_name(&key)).find(is_repeated)
                && is_combined
            {
                return Err(ambiguous(&name));
            }
        }
        for body in selects_of(&mut query.body) {
            let SetExpr::Select(select) = body else { unreachable!("only those are listed") };
            self.scopes.push(Vec::new());
            self.check_select(select, std::mem::take(&mut order))?;
            self.scopes.pop();
        }
        Ok(())
    }

    fn check_select(&mut self, select: &mut Select, mut sort_keys: Vec<Expr>) -> Result<()> {
        if let Some(Distinct::On(keys)) = select.distinct.take() {
            sort_keys.extend(keys);
        }
        let mut group_keys = Vec::new();
        if let GroupByExpr::Expressions(elements, _) = &mut select.group_by {
            let mut keys = Vec::new();
            elements.iter_mut().for_each(|element| list_group_keys(element, &mut keys));
            group_keys.extend(keys.into_iter().map(take));
        }
        std::mem::take(&mut select.from).iter_mut().try_for_each(|from| self.add_joins(from))?;
        let items = self.items();
        let is_own = |name: &String| items.iter().any(|item| item.shows(name));
        let grouped = group_keys.iter().filter_map(bare_name).filter(|name| !is_own(name));
        let mut results = HashSet::new();
        for name in sort_keys.iter().filter_map(bare_name).chain(grouped).unique() {
            silt_host::memory::stop_point();
            let values = results_named(&name, select, items);
            if are_unlike(&values) || has_merged_and_side(&name, &values, items) {
                return Err(ambiguous(&name));
            }
            results.extend((!values.is_empty()).then_some(name));
        }
        let is_result = |name: &String| results.contains(name);
        sort_keys.retain(|key| !bare_name(key).is_some_and(|name| is_result(&name)));
        group_keys.retain(|key| !bare_name(key).is_some_and(|name| is_result(&name) && !is_own(&name)));
        self.check(&mut sort_keys)?;
        self.check(&mut group_keys)?;
        self.check(select)?;
        select.projection.clear();
        select.named_window.clear();
        (select.selection, select.having) = (None, None);
        Ok(())
    }

    fn add_joins(&mut self, from: &mut TableWithJoins) -> Result<()> {
        let first = self.items().len();
        self.add_item(&mut from.relation)?;
        for join in &mut from.joins {
            let middle = self.items().len();
            self.add_item(&mut join.relation)?;
            let is_full = matches!(join.join_operator, JoinOperator::FullOuter(_));
            let pads_left =
                is_full || matches!(join.join_operator, JoinOperator::Right(_) | JoinOperator::RightOuter(_));
            let pads_right =
                is_full || matches!(join.join_operator, JoinOperator::Left(_) | JoinOperator::LeftOuter(_));
            if let Some(condition) = condition_of(&mut join.join_operator) {
                let hidden = self.items().drain(..first).collect_vec();
                self.check(condition)?;
                self.items().splice(..0, hidden);
            } else if let Some((constraint, _)) = merging(&mut join.join_operator, MergedType::OfOneSide) {
                let (left, right) = self.items()[first..].split_at_mut(middle - first);
                let is_merged = |name: &&String| match &*constraint {
                    JoinConstraint::Using(names) => names.iter().any(|it| last_name(it) == **name),
                    _ => left.iter().any(|item| item.shows(name)),
                };
                let mut names = Vec::new();
                for item in &mut *right {
                    let own = item.columns.iter().filter(is_merged).cloned().collect_vec();
                    item.merged.extend_from_slice(&own);
                    names.extend(own);
                }
                for item in left.iter_mut().filter(|_| pads_left).chain(right.iter_mut().filter(|_| pads_right)) {
                    item.unlike_merged.extend_from_slice(&names);
                }
            }
        }
        Ok(())
    }

    fn add_item(&mut self, factor: &mut TableFactor) -> Result<()> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            return self.add_joins(table_with_joins);
        }
        let columns = self.columns.of_factor(factor)?.into_iter().map(|column| column.name).collect();
        let hides_items = matches!(factor, TableFactor::Derived { lateral: false, .. });
        let hidden = self.scopes.pop_if(|_| hides_items);
        self.check(factor)?;
        self.scopes.extend(hidden);
        self.items().push(FromItem { table: label(factor), columns, merged: Vec::new(), unlike_merged: Vec::new() });
        Ok(())
    }

    fn is_ambiguous(&self, table: Option<&str>, name: &str) -> bool {
        for items in self.scopes.iter().rev() {
            let is_meant =
                |item: &&FromItem| table.map_or_else(|| item.shows(name), |it| item.table.as_deref() == Some(it));
            let counts = items.iter().filter(is_meant).map(|item| item.count(name)).collect_vec();
            // A table that does not exist has no columns, and is reported when it is planned.
            if !counts.is_empty() || items.iter().any(|item| item.columns.is_empty()) {
                let is_shared = counts.len() > 1 && table.is_none();
                return is_shared || counts.iter().any(|&count| count > 1);
            }
        }
        false
    }
}

impl VisitorMut for NameResolver<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(self.take_apart(query))
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        // In `(s).k`, the name in parentheses means a table's row unless some column has it.
        if let Expr::CompoundFieldAccess { root, .. } = expr
            && let Some(row) = bare_name(root)
            && !self.scopes.iter().flatten().any(|item| item.shows(&row))
        {
            **root = Expr::Identifier(quoted(row));
        }
        keep_only_column_names(expr);
        let (table, name) = match &*expr {
            Expr::Identifier(name) => (None, name_of(name)),
            Expr::CompoundIdentifier(path) if let [table, name] = &path[..] => (Some(name_of(table)), name_of(name)),
            _ => return ControlFlow::Continue(()),
        };
        flow(if self.is_ambiguous(table.as_deref(), &name) { Err(ambiguous(&name)) } else { Ok(()) })
    }
}

/// The values of the results that have this name, those of wildcards included.
fn results_named(name: &str, select: &Select, items: &[FromItem]) -> Vec<Expr> {
    let mut values = Vec::new();
    for result in &select.projection {
        match result {
            SelectItem::Wildcard(_) => {
                // A merged column may be that of either side.
                let is_merged = items.iter().any(|item| item.count(name) > 0 && !item.shows(name));
                let shown = items.iter().filter(|item| item.shows(name));
                values.extend(shown.flat_map(|item| item.values(name, !is_merged)));
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                let named = items.iter().filter(|item| item.table == Some(last_name(table)));
                values.extend(named.flat_map(|item| item.values(name, true)));
            }
            SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }
                if names::of_item(result).as_deref() == Some(name) =>
            {
                values.push(value.clone());
            }
            _ => {}
        }
    }
    values
}

/// Whether these are a merged column, and the column of a side from which it surely differs.
fn has_merged_and_side(name: &str, values: &[Expr], items: &[FromItem]) -> bool {
    let is_side = |value: &Expr| {
        let Expr::CompoundIdentifier(path) = value else { return false };
        let [.., table, _] = &path[..] else { return false };
        items.iter().any(|item| item.table == Some(name_of(table)) && item.unlike_merged.iter().any(|it| it == name))
    };
    values.iter().any(is_side) && values.iter().any(|value| bare_name(value).is_some())
}

/// Whether these are surely not spellings of one value.
fn are_unlike(values: &[Expr]) -> bool {
    let table_of = |value: &Expr| match value {
        Expr::CompoundIdentifier(path) if let [.., table, _] = &path[..] => Some(name_of(table)),
        _ => None,
    };
    let text_of =
        |value: &Expr| outline(shape_of(value.clone())).to_lowercase().replace('"', "").replace("pg_catalog.", "");
    values.len() > 1 && !(values.iter().map(text_of).all_equal() && values.iter().filter_map(table_of).all_equal())
}

/// The parser makes expressions of the names of fields, of arguments and of two functions too, and reads `t.a[1]` as the field `a` of `t`.
fn keep_only_column_names(expr: &mut Expr) {
    match expr {
        Expr::CompoundFieldAccess { root, access_chain } => {
            if let (Expr::Identifier(table), Some(AccessExpr::Dot(Expr::Identifier(name)))) =
                (&**root, access_chain.first())
            {
                **root = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
            }
            access_chain.retain(|access| matches!(access, AccessExpr::Subscript(_)));
        }
        Expr::Function(Function { args: FunctionArguments::List(list), .. }) => {
            for argument in &mut list.args {
                if let FunctionArg::ExprNamed { name, .. } = argument {
                    *name = null();
                }
            }
        }
        Expr::BinaryOp { left: name, op: BinaryOperator::Assignment, .. } => **name = null(),
        Expr::Identifier(word)
            if word.quote_style.is_none() && ["current_role", "current_schema"].contains(&&*name_of(word)) =>
        {
            *expr = null()
        }
        _ => {}
    }
}

fn ambiguous(name: &str) -> Error {
    Error::invalid(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
}
