//! What the names in a `WITH RECURSIVE` mean.
//!
//! Each of its queries may read any other, even a later one. DataFusion plans them in order, and would read a table of that
//! name instead. It also drops a `WITH` that stands before the union of one of them.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Cte, Query, SetExpr, With};
use silt_core::{Error, Result};
use silt_sql::walk::walk_relations;

use crate::planner::tree::parse::too_complex;
use crate::planner::tree::syntax::{MAX_COPIED_BYTES, last_name, name_of, select_of};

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
