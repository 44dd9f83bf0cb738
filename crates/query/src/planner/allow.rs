//! The plan nodes that a query may have.
//!
//! DataFusion can create tables over files, copy to URLs and change its own settings. None of that should be
//! reachable, since only queries are planned and only our own relations are found. This is the second lock: it looks
//! at the finished plan, views and subqueries included, and names what is allowed, so that a kind of node that a later
//! DataFusion adds is refused until someone has looked at it.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;
use silt_core::{Error, Result};

use super::parse::too_complex;
use crate::error::{from_datafusion, to_datafusion};

/// Views that each name the last one twice double the plan, and the optimiser cannot be interrupted.
const MAX_NODES: usize = 10_000;

pub(super) fn check(plan: &LogicalPlan) -> Result<()> {
    let mut nodes = 0;
    let checked = plan.apply_with_subqueries(|node| {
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
