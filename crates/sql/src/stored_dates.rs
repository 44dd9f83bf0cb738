//! Views and defaults are kept as text, and are read under the `DateStyle` of whoever uses them. So a date such as `01/02/2020`
//! in one could mean another day to each session.
//!
//! It is read only in the default order. A session that has another order can neither store it nor use it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, TypedString};
use itertools::Itertools;
use silt_core::{Error, Result};

use crate::types::input::time::date;
use crate::types::{DateOrder, TimeZone};
use crate::walk::{Tree, walk_expressions};

/// Refuses the text of a view or a default if this session could read a date in it otherwise than another would.
pub fn check_stored_dates(tree: &impl Tree, session: &TimeZone) -> Result<()> {
    if session.date_order == DateOrder::default() {
        return Ok(());
    }
    let found = walk_expressions(tree, |expr| match expr {
        Expr::Value(value) | Expr::TypedString(TypedString { value, .. })
            if let Some(text) = value.value.clone().into_string().filter(|text| has_ambiguous_date(text)) =>
        {
            ControlFlow::Break(text)
        }
        _ => ControlFlow::Continue(()),
    });
    let Some(text) = found.break_value() else { return Ok(()) };
    let message = format!("'{text}' in a view or a default can be read only under the DateStyle 'ISO, MDY'");
    Err(Error::unsupported(message).with_hint("Write the date as in 2020-12-31."))
}

/// The text may be that of an array.
fn has_ambiguous_date(text: &str) -> bool {
    let is_ambiguous = |text: &str| {
        let orders = [DateOrder::MonthFirst, DateOrder::DayFirst, DateOrder::YearFirst];
        !orders.into_iter().flat_map(|order| date(text.as_bytes(), order)).all_equal()
    };
    is_ambiguous(text) || text.starts_with('{') && text.split(['{', ',', '"', '}']).any(is_ambiguous)
}
