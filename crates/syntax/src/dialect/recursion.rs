//! What the names in a `WITH RECURSIVE` mean, and which of its columns may change their scales.
//!
//! Each of its queries may read any other, even a later one. DataFusion plans them in order, and would read a table of that
//! name instead. It also drops a `WITH` that stands before the union of one of them.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Cte, Expr, ObjectName, Query, SelectItem, SetExpr, Value, With};
use silt_core::{Error, Result};
use silt_sql::walk::walk_relations;

use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{MAX_COPIED_BYTES, ROUND_MARK, TERM_MARK, last_name, literal, mark_as, name_of, select_of};

pub(super) fn respell(with: &mut With) -> Result<()> {
    if !with.recursive {
        return Ok(());
    }
    with.cte_tables = in_order_of_use(std::mem::take(&mut with.cte_tables))?;
    with.cte_tables.iter_mut().try_for_each(|table| give_with_to_each_term(&mut table.query))
}

/// Puts each query after those that it reads.
fn in_order_of_use(tables: Vec<Cte>) -> Result<Vec<Cte>> {
    let places: HashMap<_, _> = tables.iter().enumerate().map(|(place, it)| (name_of(&it.alias.name), place)).collect();
    let others_read = |(own, table): (usize, &Cte)| {
        let mut read = BTreeSet::new();
        let _ = walk_relations(&table.query, |name| {
            read.extend(places.get(&last_name(name)).copied().filter(|&place| name.0.len() == 1 && place != own));
            ControlFlow::<()>::Continue(())
        });
        read
    };
    let reads = Vec::from_iter(tables.iter().enumerate().map(others_read));
    let mut waiting = Vec::from_iter(tables.into_iter().map(Some));
    let mut ordered = Vec::new();
    while ordered.len() < waiting.len() {
        let count = ordered.len();
        for (place, read) in reads.iter().enumerate() {
            if read.iter().all(|&other| waiting[other].is_none()) {
                ordered.extend(waiting[place].take());
            }
        }
        if ordered.len() == count {
            return Err(Error::unsupported("mutual recursion between WITH items is not implemented"));
        }
    }
    Ok(ordered)
}

/// The copies keep their names, so a query that both terms read is still computed once if that could show.
fn give_with_to_each_term(query: &mut Query) -> Result<()> {
    let SetExpr::SetOperation { left, right, .. } = &mut *query.body else { return Ok(()) };
    let Some(with) = query.with.take() else { return Ok(()) };
    // Nested copies would double at each level.
    let text = with.to_string();
    if text.len() > MAX_COPIED_BYTES || text.matches("WITH RECURSIVE").count() > 2 {
        return Err(too_complex());
    }
    for term in [left, right] {
        let mut alone = select_of(Vec::new())?;
        alone.with = Some(with.clone());
        std::mem::swap(&mut alone.body, term);
        **term = SetExpr::Query(alone);
    }
    Ok(())
}

/// Marks the columns of the terms, so that a decimal among them becomes a plain `NUMERIC`: `balance * 1.05` has more places in each
/// round. The terms must agree, so a column that a wildcard may stand for in one of them is marked in none.
pub(super) fn mark_columns(with: &mut With) {
    for table in with.cte_tables.iter_mut().filter(|_| with.recursive) {
        let name = name_of(&table.alias.name);
        let is_own = |read: &ObjectName| {
            if last_name(read) == name { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if walk_relations(&table.query, is_own).is_continue() {
            continue;
        }
        let SetExpr::SetOperation { left, right, .. } = &mut *table.query.body else { continue };
        let (mut lists, mut rows) = (Vec::new(), Vec::new());
        let mut bodies = vec![(&mut **left, TERM_MARK), (&mut **right, ROUND_MARK)];
        while let Some((body, mark)) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => {
                    bodies.extend([(&mut **left, TERM_MARK), (&mut **right, TERM_MARK)])
                }
                // Only a select list that ends its term has DataFusion's casts put into it.
                SetExpr::Query(query) => {
                    bodies.push((&mut query.body, if query.order_by.is_none() { mark } else { TERM_MARK }))
                }
                SetExpr::Select(select) => {
                    lists.push((&mut select.projection, if select.distinct.is_none() { mark } else { TERM_MARK }))
                }
                SetExpr::Values(values) => rows.extend(&mut values.rows),
                _ => {}
            }
        }
        let after_wildcards =
            |list: &[SelectItem]| list.iter().rev().take_while(|it| names::of_item(it).is_some()).count();
        let count = lists.iter().map(|(list, _)| after_wildcards(list)).min().unwrap_or(0);
        for (list, mark) in lists {
            for item in list.iter_mut().rev().take(count) {
                match (names::of_item(item), &mut *item) {
                    (_, SelectItem::ExprWithAlias { expr, .. }) => mark_column(expr, mark),
                    (Some(name), SelectItem::UnnamedExpr(expr)) => *item = names::item(mark_as(expr, mark), name),
                    _ => {}
                }
            }
        }
        rows.into_iter().flat_map(|row| row.iter_mut().rev().take(count)).for_each(|cell| mark_column(cell, TERM_MARK));
    }
}

fn mark_column(value: &mut Expr, mark: &str) {
    if matches!(literal(value), None | Some(Value::Number(..))) {
        *value = mark_as(value, mark);
    }
}
