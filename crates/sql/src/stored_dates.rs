//! Views and defaults are kept as text, and are read under the `DateStyle` of whoever uses them. So a date such as `01/02/2020`
//! in one could mean another day to each session.
//!
//! It is read only in the default order. A session that has another order can neither store it nor use it.
//!
//! A `TIMESTAMPTZ` with no zone would likewise be another instant to each session, so it is stored [with its offset](with_offset).

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
    TimezoneInfo, TypedString, ValueWithSpan,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};

use crate::types::input::time::date;
use crate::types::{self, DateOrder, PgType, TimeZone};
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

/// The text of an instant with the offset of this zone, or of an array of them, if it has no zone of its own.
pub fn with_offset(text: &str, zone: &TimeZone) -> Option<String> {
    let ty = PgType { is_array: text.trim_start().starts_with('{'), ..ColumnType::TimestampTz.into() };
    let texts: ArrayRef = Arc::new(StringViewArray::from_iter_values([text]));
    let read_in = |zone: &TimeZone| types::convert(&texts, ty, zone).ok();
    let is_local =
        text.contains(|it: char| it.is_ascii_digit()) && ![0, 3600].map(TimeZone::east).iter().map(read_in).all_equal();
    let spelled = types::convert(&read_in(zone).filter(|_| is_local)?, PgType::TEXT, zone).ok()?;
    Some(spelled.as_string_view().value(0).to_owned())
}

/// The error for a literal that a build of data version 12 or less has stored in a view or a default.
pub fn local_instant(text: &str) -> Error {
    let message = format!("the TIMESTAMPTZ '{text}' was stored without the time zone that it was written in");
    Error::invalid(SqlState::OUT_OF_SEQUENCE, message)
        .with_hint("Set that TimeZone, and define the view or the default again.")
}

/// Refuses a default that reads a time with no zone as a `TIMESTAMPTZ`. A newer one has the offset.
pub fn check_stored_instants(default: &Expr, session: &TimeZone) -> Result<()> {
    let text_of = |value: &ValueWithSpan| value.value.clone().into_string();
    let found = walk_expressions(default, |expr| {
        let operands = match expr {
            Expr::TypedString(TypedString { data_type, value, .. }) if is_instant(data_type) => vec![value],
            _ => Vec::from_iter(read_as_instants(expr).into_iter().filter_map(|operand| match operand {
                Expr::Value(value) => Some(value),
                _ => None,
            })),
        };
        let local = operands.into_iter().filter_map(text_of).find(|text| with_offset(text, session).is_some());
        local.map_or(ControlFlow::Continue(()), ControlFlow::Break)
    });
    found.break_value().map_or(Ok(()), |text| Err(local_instant(&text)))
}

fn is_instant(ty: &DataType) -> bool {
    match ty {
        DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)) => is_instant(item),
        _ => matches!(ty, DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone)),
    }
}

/// The operands that a cast gives that type, or that take it from the present time beside them. A default has no columns.
fn read_as_instants(expr: &Expr) -> Vec<&Expr> {
    let is_call = |expr: &Expr, names: &[&str]| matches!(expr, Expr::Function(call) if names.iter().any(|name| call.name.to_string().eq_ignore_ascii_case(name)));
    let operands = match expr {
        Expr::Cast { data_type, expr, .. } if is_instant(data_type) => return vec![expr],
        Expr::BinaryOp { left, op, right } if !matches!(op, BinaryOperator::StringConcat | BinaryOperator::Plus) => {
            vec![&**left, &**right]
        }
        Expr::Function(Function { args: FunctionArguments::List(list), .. })
            if is_call(expr, &["age", "coalesce", "date_bin", "greatest", "least", "nullif"]) =>
        {
            Vec::from_iter(list.args.iter().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            }))
        }
        _ => Vec::new(),
    };
    let clocks = ["now", "current_timestamp", "transaction_timestamp", "statement_timestamp", "clock_timestamp"];
    if operands.iter().any(|operand| is_call(operand, &clocks)) { operands } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
    use datafusion::sql::sqlparser::parser::Parser;

    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "the texts are fixed")]
    fn only_an_instant_with_no_zone_is_refused() {
        let is_refused = |sql: &str| {
            let default = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).unwrap().parse_expr().unwrap();
            check_stored_instants(&default, &TimeZone::utc()).is_err()
        };
        assert!(is_refused("now() - TIMESTAMPTZ '2020-01-01'") && is_refused("'{2020-01-01}'::timestamptz[]"));
        assert!(is_refused("date_bin('1 day', now(), '2020-01-01')") && !is_refused("current_date - '2020-01-01'"));
        assert!(!is_refused("now() + '20200101'"));
        assert!(!is_refused("'2020-01-01 00:00:00+09'::timestamptz") && !is_refused("'2020-01-01'::timestamp"));
    }
}
