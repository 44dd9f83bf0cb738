//! The windows that a `WINDOW` clause names, written out in each call that uses one.
//!
//! DataFusion ignores the `w` of `OVER (w ROWS 1 PRECEDING)`. It looks for `OVER w` only in the select list, and there it
//! takes a subquery's `w` for that of the query around it.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{Expr, Ident, NamedWindowDefinition, NamedWindowExpr, WindowSpec, WindowType};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::planner::tree::parse::too_complex;
use crate::planner::tree::syntax::{MAX_COPIED_BYTES, name_of};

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
