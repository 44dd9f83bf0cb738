//! Queries that have too much side by side.
//!
//! DataFusion's planning is cubic in the windows of one `SELECT`, and quadratic in its aggregates, wildcards and sort keys. It cannot
//! be stopped meanwhile. A query at any limit here takes ten seconds or more to plan.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, OrderBy, OrderByKind, Query, Select, Visitor, WindowType};
use silt_core::{Error, Result};
use silt_sql::walk::walk;

use crate::tree::columns::NameLookup;
use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{last_name, outcome};

/// Windows that differ only in their frames count as one.
const MAX_WINDOWS: usize = 300;
/// For each item of the select list, the columns of all the windows are listed. This allows 100 windows beside the most items.
const MAX_ITEMS_BY_WINDOWS_SQUARED: usize = MAX_WILDCARDS_OR_KEYS * 100 * 100;
/// Equal calls count as one.
const MAX_AGGREGATES: usize = 5_000;
/// PostgreSQL has no more results and sort keys than this in a query.
const MAX_WILDCARDS_OR_KEYS: usize = 1_664;

pub fn check(query: &Query, functions: &dyn NameLookup) -> Result<()> {
    outcome(walk(query, &mut CallCounter { functions, open: Vec::new() }))
}

struct CallCounter<'a> {
    functions: &'a dyn NameLookup,
    /// Those of each enclosing query and `SELECT`, innermost last.
    open: Vec<DistinctCalls>,
}

/// Each is known by its hash.
#[derive(Default)]
struct DistinctCalls {
    windows: HashSet<u64>,
    aggregates: HashSet<u64>,
}

impl Visitor for CallCounter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.open.push(DistinctCalls::default());
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &query.order_by else {
            return ControlFlow::Continue(());
        };
        limit(keys.len(), MAX_WILDCARDS_OR_KEYS)
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.open.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        self.open.push(DistinctCalls::default());
        limit(select.projection.iter().filter(|item| names::of_item(item).is_none()).count(), MAX_WILDCARDS_OR_KEYS)
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        let windows = self.open.pop().map_or(0, |calls| calls.windows.len());
        limit(select.projection.len() * windows * windows, MAX_ITEMS_BY_WINDOWS_SQUARED)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        let (Expr::Function(call), Some(calls)) = (expr, self.open.last_mut()) else {
            return ControlFlow::Continue(());
        };
        match &call.over {
            Some(WindowType::WindowSpec(window)) => {
                calls.windows.insert(hash_of((&window.window_name, &window.partition_by, &window.order_by)));
            }
            Some(WindowType::NamedWindow(name)) => _ = calls.windows.insert(hash_of(name)),
            None if self.functions.is_aggregate(&last_name(&call.name)) => _ = calls.aggregates.insert(hash_of(call)),
            None => {}
        }
        limit(calls.windows.len(), MAX_WINDOWS)?;
        limit(calls.aggregates.len(), MAX_AGGREGATES)
    }
}

fn hash_of(tree: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    tree.hash(&mut hasher);
    hasher.finish()
}

fn limit(count: usize, most: usize) -> ControlFlow<Error> {
    if count > most { ControlFlow::Break(too_complex()) } else { ControlFlow::Continue(()) }
}
