//! Walking plans and expressions, through one compiled copy of each walk.
//!
//! DataFusion's walks are generic in their closure, so the compiler copies a whole walk for each call. Those copies were
//! over half of the planner's code. The methods here pass the closure on as a trait object, as [`crate::walk`] does for
//! syntax trees. See journal/build-time.md.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::ExecutionPlan;

type Looked = Result<TreeNodeRecursion>;
type Changed<T> = Result<Transformed<T>>;

/// Import this in place of DataFusion's [`TreeNode`]. Its methods have the same names and meanings.
pub trait Walk: compiled::Walks {
    fn apply<'n>(&'n self, mut look: impl FnMut(&'n Self) -> Looked) -> Looked {
        self.all(&mut look)
    }

    fn apply_children<'n>(&'n self, mut look: impl FnMut(&'n Self) -> Looked) -> Looked {
        self.children_only(&mut look)
    }

    fn exists(&self, mut is_wanted: impl FnMut(&Self) -> Result<bool>) -> Result<bool> {
        self.any_node(&mut is_wanted)
    }

    fn map_children(self, mut change: impl FnMut(Self) -> Changed<Self>) -> Changed<Self> {
        self.change_children(&mut change)
    }

    fn transform_up(self, mut change: impl FnMut(Self) -> Changed<Self>) -> Changed<Self> {
        self.change_upwards(&mut change)
    }

    fn transform_down(self, mut change: impl FnMut(Self) -> Changed<Self>) -> Changed<Self> {
        self.change_downwards(&mut change)
    }
}

impl<T: compiled::Walks> Walk for T {}

/// The walks that only a logical plan has. DataFusion's are the type's own methods, so these need other names.
pub trait WalkPlan: Sized {
    /// [`LogicalPlan::apply_with_subqueries`].
    fn apply_throughout(&self, look: impl FnMut(&LogicalPlan) -> Looked) -> Looked;
    /// [`LogicalPlan::transform_up_with_subqueries`].
    fn transform_up_throughout(self, change: impl FnMut(LogicalPlan) -> Changed<LogicalPlan>) -> Changed<Self>;
    /// [`LogicalPlan::transform_down_with_subqueries`].
    fn transform_down_throughout(self, change: impl FnMut(LogicalPlan) -> Changed<LogicalPlan>) -> Changed<Self>;
    /// [`LogicalPlan::apply_expressions`].
    fn apply_exprs(&self, look: impl FnMut(&Expr) -> Looked) -> Looked;
    /// [`LogicalPlan::map_expressions`].
    fn map_exprs(self, change: impl FnMut(Expr) -> Changed<Expr>) -> Changed<Self>;
}

impl WalkPlan for LogicalPlan {
    fn apply_throughout(&self, mut look: impl FnMut(&Self) -> Looked) -> Looked {
        compiled::apply_throughout(self, &mut look)
    }

    fn transform_up_throughout(self, mut change: impl FnMut(Self) -> Changed<Self>) -> Changed<Self> {
        compiled::transform_up_throughout(self, &mut change)
    }

    fn transform_down_throughout(self, mut change: impl FnMut(Self) -> Changed<Self>) -> Changed<Self> {
        compiled::transform_down_throughout(self, &mut change)
    }

    fn apply_exprs(&self, mut look: impl FnMut(&Expr) -> Looked) -> Looked {
        compiled::apply_exprs(self, &mut look)
    }

    fn map_exprs(self, mut change: impl FnMut(Expr) -> Changed<Expr>) -> Changed<Self> {
        compiled::map_exprs(self, &mut change)
    }
}

/// Nothing here is generic, so it is compiled only in this crate.
mod compiled {
    use super::{Arc, Changed, ExecutionPlan, Expr, LogicalPlan, Looked, PhysicalExpr, Result, TreeNode};

    type Change<'a, T> = &'a mut dyn FnMut(T) -> Changed<T>;

    /// A changed node's parents are all built again, and one can take most of a second. So each node is a stop point.
    fn stopping<T>(change: Change<T>) -> impl FnMut(T) -> Changed<T> {
        |node| {
            silt_host::memory::stop_point();
            change(node)
        }
    }

    pub trait Walks: Sized {
        fn all<'n>(&'n self, look: &mut dyn FnMut(&'n Self) -> Looked) -> Looked;
        fn children_only<'n>(&'n self, look: &mut dyn FnMut(&'n Self) -> Looked) -> Looked;
        fn any_node(&self, is_wanted: &mut dyn FnMut(&Self) -> Result<bool>) -> Result<bool>;
        fn change_children(self, change: Change<Self>) -> Changed<Self>;
        fn change_upwards(self, change: Change<Self>) -> Changed<Self>;
        fn change_downwards(self, change: Change<Self>) -> Changed<Self>;
    }

    macro_rules! walks {
        ($($node:ty),*) => {$(
            impl Walks for $node {
                fn all<'n>(&'n self, look: &mut dyn FnMut(&'n Self) -> Looked) -> Looked {
                    self.apply(look)
                }

                fn children_only<'n>(&'n self, look: &mut dyn FnMut(&'n Self) -> Looked) -> Looked {
                    self.apply_children(look)
                }

                fn any_node(&self, is_wanted: &mut dyn FnMut(&Self) -> Result<bool>) -> Result<bool> {
                    self.exists(is_wanted)
                }

                fn change_children(self, change: Change<Self>) -> Changed<Self> {
                    self.map_children(change)
                }

                fn change_upwards(self, change: Change<Self>) -> Changed<Self> {
                    self.transform_up(stopping(change))
                }

                fn change_downwards(self, change: Change<Self>) -> Changed<Self> {
                    self.transform_down(stopping(change))
                }
            }
        )*};
    }
    walks!(Expr, LogicalPlan, Arc<dyn PhysicalExpr>, Arc<dyn ExecutionPlan>);

    pub fn apply_throughout(plan: &LogicalPlan, look: &mut dyn FnMut(&LogicalPlan) -> Looked) -> Looked {
        plan.apply_with_subqueries(look)
    }

    pub fn transform_up_throughout(plan: LogicalPlan, change: Change<LogicalPlan>) -> Changed<LogicalPlan> {
        plan.transform_up_with_subqueries(stopping(change))
    }

    pub fn transform_down_throughout(plan: LogicalPlan, change: Change<LogicalPlan>) -> Changed<LogicalPlan> {
        plan.transform_down_with_subqueries(stopping(change))
    }

    pub fn apply_exprs(plan: &LogicalPlan, look: &mut dyn FnMut(&Expr) -> Looked) -> Looked {
        plan.apply_expressions(look)
    }

    pub fn map_exprs(plan: LogicalPlan, change: Change<Expr>) -> Changed<LogicalPlan> {
        plan.map_expressions(change)
    }
}
