//! Walking a syntax tree, through one compiled copy of the walk.
//!
//! sqlparser's own walk is generic in the visitor, so the compiler copies all of it, some 370 functions, for each visitor
//! and each closure. That was a large part of the time that Silt took to build. The functions here call the visitor
//! through a trait object instead. `clippy.toml` forbids sqlparser's own.
//!
//! Each node is a stop point, at which the planning of a query ends if it has been cancelled or has run out of memory.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, OrderByExpr, Query, Select, SelectItem, Statement, TableFactor, TableWithJoins, ValueWithSpan,
    Visit, VisitMut, Visitor, VisitorMut,
};

/// A node of the syntax tree at which a walk can begin. Its methods are not generic, so they are compiled only here.
pub trait Tree {
    fn accept(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()>;
    fn accept_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()>;
}

macro_rules! trees {
    ($($node:ty),*) => {$(
        #[expect(clippy::disallowed_methods, reason = "this is the one copy of the walk")]
        impl Tree for $node {
            fn accept(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
                Visit::visit(self, &mut Adapter { visitor, stopped_with: None })
            }

            fn accept_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
                VisitMut::visit(self, &mut Adapter { visitor, stopped_with: None })
            }
        }
    )*};
}
trees!(Statement, Query, Select, SelectItem, OrderByExpr, TableWithJoins, TableFactor, Expr);

impl<T: Tree> Tree for Box<T> {
    fn accept(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
        T::accept(self, visitor)
    }

    fn accept_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
        T::accept_mut(self, visitor)
    }
}

impl<T: Tree> Tree for Vec<T> {
    fn accept(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
        self.iter().try_for_each(|tree| tree.accept(visitor))
    }

    fn accept_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
        self.iter_mut().try_for_each(|tree| tree.accept_mut(visitor))
    }
}

/// Shows the nodes of `tree` to `visitor`, until it breaks.
pub fn walk<V: Visitor>(tree: &impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut adapter = Adapter { visitor, stopped_with: None };
    let _ = tree.accept(&mut adapter);
    adapter.stopped_with.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// Lets `visitor` change the nodes of `tree`, until it breaks.
pub fn walk_mut<V: VisitorMut>(tree: &mut impl Tree, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut adapter = Adapter { visitor, stopped_with: None };
    let _ = tree.accept_mut(&mut adapter);
    adapter.stopped_with.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

/// Calls `look` on each expression, the outermost first.
pub fn walk_expressions<B>(tree: &impl Tree, look: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    struct Expressions<F>(F);
    impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
        type Break = B;

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
            self.0(expr)
        }
    }
    walk(tree, &mut Expressions(look))
}

/// Calls `change` on each expression, the innermost first.
pub fn walk_expressions_mut<B>(
    tree: &mut impl Tree,
    change: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    struct ChangedExpressions<F>(F);
    impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for ChangedExpressions<F> {
        type Break = B;

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
            self.0(expr)
        }
    }
    walk_mut(tree, &mut ChangedExpressions(change))
}

/// Calls `look` on the name of each relation.
pub fn walk_relations<B>(tree: &impl Tree, look: impl FnMut(&ObjectName) -> ControlFlow<B>) -> ControlFlow<B> {
    struct RelationNames<F>(F);
    impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for RelationNames<F> {
        type Break = B;

        fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
            self.0(name)
        }
    }
    walk(tree, &mut RelationNames(look))
}

/// Passes each call on to a visitor, and keeps the value with which that one breaks.
struct Adapter<'a, V: ?Sized, B> {
    visitor: &'a mut V,
    stopped_with: Option<B>,
}

macro_rules! adapt {
    ($($before:ident $after:ident $node:ty;)*) => {
        impl<V: Visitor + ?Sized> Visitor for Adapter<'_, V, V::Break> {
            type Break = ();
            $(adapt!($before, &$node); adapt!($after, &$node);)*
        }
        impl<V: VisitorMut + ?Sized> VisitorMut for Adapter<'_, V, V::Break> {
            type Break = ();
            $(adapt!($before, &mut $node); adapt!($after, &mut $node);)*
        }
    };
    ($hook:ident, $node:ty) => {
        fn $hook(&mut self, node: $node) -> ControlFlow<()> {
            silt_host::memory::stop_point();
            self.visitor.$hook(node).map_break(|value| self.stopped_with = Some(value))
        }
    };
}
adapt! {
    pre_visit_statement post_visit_statement Statement;
    pre_visit_query post_visit_query Query;
    pre_visit_select post_visit_select Select;
    pre_visit_table_factor post_visit_table_factor TableFactor;
    pre_visit_relation post_visit_relation ObjectName;
    pre_visit_expr post_visit_expr Expr;
    pre_visit_value post_visit_value ValueWithSpan;
}
