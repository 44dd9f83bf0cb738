//! The plan nodes that a query may have.
//!
//! DataFusion can create tables over files, copy to URLs and change its own settings. None of that should be
//! reachable, since only queries are planned and only our own relations are found. This is the second lock: it looks
//! at the finished plan, views and subqueries included, and names what is allowed, so that a kind of node that a later
//! DataFusion adds is refused until someone has looked at it.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast::{Query, TableFactor, Visitor};
use silt_core::{Error, Result};
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::plan_walk::WalkPlan;
use silt_sql::walk::walk;

use crate::tree::parse::too_complex;
use crate::tree::syntax::{last_name, name_of, outcome};

/// The most nodes that a plan may have. In a chain of views that each name the previous one twice, every view doubles the
/// plan, and the optimiser cannot be interrupted.
const MAX_NODES: usize = 10_000;

/// The most `FROM` items that a query may have, counting those of a `WITH` query each time that it is named.
const MAX_FROM_ITEMS: usize = 1_000;

/// Refuses a query with too many `FROM` items. It looks at the syntax tree, because merely building a huge plan takes too long.
pub fn check_size(query: &Query) -> Result<()> {
    #[derive(Default)]
    struct ClauseCounter {
        items: usize,
        /// The number of items in each `WITH` query that has been seen so far, whatever its scope.
        weights: HashMap<String, usize>,
        /// For each query being visited, the count when it began, and the names of its `WITH` queries yet to end.
        open: Vec<(usize, Vec<String>)>,
    }

    impl Visitor for ClauseCounter {
        type Break = Error;

        fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
            let names =
                query.with.iter().flat_map(|with| &with.cte_tables).rev().map(|table| name_of(&table.alias.name));
            self.open.push((self.items, names.collect()));
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
            // A query's first children are its `WITH` queries.
            if let Some((before, _)) = self.open.pop()
                && let Some(name) = self.open.last_mut().and_then(|(_, names)| names.pop())
            {
                self.weights.insert(name, self.items - before);
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Error> {
            let named =
                if let TableFactor::Table { name, .. } = factor { self.weights.get(&last_name(name)) } else { None };
            self.items += named.map_or(1, |&weight| weight.max(1));
            if self.items > MAX_FROM_ITEMS { ControlFlow::Break(too_complex()) } else { ControlFlow::Continue(()) }
        }
    }

    outcome(walk(query, &mut ClauseCounter::default()))
}

pub fn check(plan: &LogicalPlan) -> Result<()> {
    let mut nodes = 0;
    let checked = plan.apply_throughout(|node| {
        use LogicalPlan::*;
        nodes += 1;
        match node {
            _ if nodes > MAX_NODES => Err(to_datafusion(too_complex())),
            TableScan(_) | Values(_) | EmptyRelation(_) | Projection(_) | Filter(_) | Aggregate(_) | Window(_)
            | Sort(_) | Limit(_) | Distinct(_) | Join(_) | Union(_) | Unnest(_) | Subquery(_) | SubqueryAlias(_)
            | RecursiveQuery(_) => Ok(TreeNodeRecursion::Continue),
            _ => Err(to_datafusion(Error::unsupported(format!("a query cannot contain {}", node.display())))),
        }
    });
    checked.map(drop).map_err(from_datafusion)
}
