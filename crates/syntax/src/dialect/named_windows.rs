//! The windows that a `WINDOW` clause names, written out in each call that uses one.
//!
//! DataFusion ignores the `w` of `OVER (w ROWS 1 PRECEDING)`. It looks for `OVER w` only in the select list, and there it
//! takes a subquery's `w` for that of the query around it.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Ident, NamedWindowDefinition, NamedWindowExpr, Query, Select, Visitor, VisitorMut,
    WindowSpec, WindowType,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::{walk, walk_mut};

use crate::tree::columns::NameLookup;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{MAX_COPIED_BYTES, binary, call, last_name, name_of, number};

#[derive(Default)]
pub(super) struct NamedWindows(HashMap<String, WindowSpec>);

impl NamedWindows {
    pub fn define(&mut self, NamedWindowDefinition(name, window): NamedWindowDefinition) -> Result<()> {
        let spec = match window {
            NamedWindowExpr::NamedWindow(other) => self.named(&other)?.clone(),
            NamedWindowExpr::WindowSpec(mut spec) => self.inherit(&mut spec).map(|()| spec)?,
        };
        if spec.to_string().len() > MAX_COPIED_BYTES {
            return Err(too_complex());
        }
        match self.0.insert(name_of(&name), spec) {
            Some(_) => {
                Err(Error::invalid(SqlState::SYNTAX_ERROR, format!("window \"{}\" is already defined", name.value)))
            }
            None => Ok(()),
        }
    }

    pub fn spell_out(&self, window: &mut WindowType) -> Result<()> {
        match window {
            WindowType::NamedWindow(name) => *window = WindowType::WindowSpec(self.named(name)?.clone()),
            WindowType::WindowSpec(spec) => self.inherit(spec)?,
        }
        Ok(())
    }

    fn inherit(&self, spec: &mut WindowSpec) -> Result<()> {
        let Some(name) = spec.window_name.take() else { return Ok(()) };
        let base = self.named(&name)?;
        spec.partition_by.clone_from(&base.partition_by);
        if spec.order_by.is_empty() {
            spec.order_by.clone_from(&base.order_by);
        }
        spec.window_frame = spec.window_frame.take().or_else(|| base.window_frame.clone());
        Ok(())
    }

    fn named(&self, name: &Ident) -> Result<&WindowSpec> {
        let missing =
            || Error::invalid(SqlState::UNDEFINED_OBJECT, format!("window \"{}\" does not exist", name.value));
        self.0.get(&name_of(name)).ok_or_else(missing)
    }
}

/// The expressions by which a definition partitions and orders its rows.
pub(super) fn keys_of(definition: &mut NamedWindowDefinition) -> impl Iterator<Item = &mut Expr> {
    let spec = if let NamedWindowExpr::WindowSpec(spec) = &mut definition.1 { Some(spec) } else { None };
    spec.into_iter()
        .flat_map(|spec| spec.partition_by.iter_mut().chain(spec.order_by.iter_mut().map(|key| &mut key.expr)))
}

/// An aggregate in a `WINDOW` clause makes its query one of aggregates, even if no call uses that window. Such a window is
/// about to be dropped, so the query is given a `HAVING` that always holds.
pub fn keep_aggregation(query: &mut Query, relations: &dyn NameLookup) {
    struct AggregateFinder<'a> {
        relations: &'a dyn NameLookup,
        subquery_depth: usize,
    }
    impl Visitor for AggregateFinder<'_> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.subquery_depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.subquery_depth -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            let is_aggregate = matches!(expr, Expr::Function(it) if self.relations.is_aggregate(&last_name(&it.name)));
            if is_aggregate && self.subquery_depth == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    struct HavingAdder<'a>(&'a dyn NameLookup);
    impl VisitorMut for HavingAdder<'_> {
        type Break = ();

        fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
            let mut finder = AggregateFinder { relations: self.0, subquery_depth: 0 };
            let has_aggregate = |key: &mut Expr| walk(&*key, &mut finder).is_break();
            if select.having.is_none() && select.named_window.iter_mut().flat_map(keys_of).any(has_aggregate) {
                select.having = Some(binary(call("count", [number(1)]), BinaryOperator::GtEq, number(0)));
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(query, &mut HavingAdder(relations));
}
