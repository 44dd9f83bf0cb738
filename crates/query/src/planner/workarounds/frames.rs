//! The frames of windows.
//!
//! DataFusion reads a frame's offset only as a bare number or interval, and never checks its sign. For `RANGE` it adds
//! the offset to the sort key in the key's own type, and takes an overflow to mean "unbounded". So offsets are reduced
//! to their text here, and later read and checked against the key, which is widened until no sum can overflow. The
//! tests in `windows.slt` show when this can go.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
};
use datafusion::sql::sqlparser::ast::{self, NamedWindowExpr, Value, VisitorMut, WindowSpec, WindowType};
use silt_core::error::SqlState;
use silt_core::{Error, Numeric};
use silt_sql::error::to_datafusion;
use silt_sql::functions::decimal_keys::{RANGE_KEY, RANGE_KEY_SCALE};
use silt_sql::plan_walk::WalkPlan;
use silt_sql::types::{BaseType, NUMERIC, PgType, TimeZone, convert};
use silt_sql::walk::walk_mut;
use silt_syntax::tree::syntax::{number, string_in};

use crate::planner::rewrite::each_expr;

/// No two `INT`s are further apart than this.
const MAX_INT_DISTANCE: i64 = 1 << 32;

/// Runs `respell` on a query while its frames' offsets are in a form that it leaves alone, and then writes each offset
/// as a number. DataFusion takes the text of that number, whatever it is.
pub(crate) fn with_plain_offsets<T>(query: &mut ast::Query, respell: impl FnOnce(&mut ast::Query) -> T) -> T {
    let _ = walk_mut(query, &mut Offsets(|offset| Some(ast::Expr::value(Value::Placeholder(text_of(offset)?)))));
    let result = respell(query);
    let _ = walk_mut(
        query,
        &mut Offsets(|offset| match offset {
            ast::Expr::Value(value) if let Value::Placeholder(text) = &value.value => Some(number(text)),
            _ => None,
        }),
    );
    result
}

/// The text of a constant, inside any casts that cannot change its value.
fn text_of(offset: &ast::Expr) -> Option<String> {
    const EXACT_CASTS: &str = "smallint int integer bigint int2 int4 int8 numeric float8 interval";
    let is_exact = |ty: &ast::DataType| EXACT_CASTS.split(' ').any(|name| ty.to_string().eq_ignore_ascii_case(name));
    match offset {
        ast::Expr::Value(value) if let Value::Number(digits, _) = &value.value => Some(digits.clone()),
        ast::Expr::Nested(inner) => text_of(inner),
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => Some(format!("-{}", text_of(expr)?)),
        ast::Expr::Cast { expr, data_type: ast::DataType::DoublePrecision, .. } => text_of(expr),
        ast::Expr::Cast { expr, data_type: ast::DataType::Real, .. } => {
            Some(f64::from(text_of(expr)?.trim().parse::<f32>().ok()?).to_string())
        }
        ast::Expr::Cast { expr, data_type, .. } if is_exact(data_type) => {
            let name = data_type.to_string().to_lowercase();
            text_of(expr).filter(|text| !name.contains("int") || name == "interval" || text.parse::<i64>().is_ok())
        }
        ast::Expr::Interval(interval) if interval.last_field.is_none() => {
            let text = string_in(&interval.value)?;
            match &interval.leading_field {
                Some(unit) => text.parse::<i64>().ok().map(|amount| format!("{amount} {unit}")),
                None => Some(text.to_owned()),
            }
        }
        other => string_in(other).map(str::to_owned),
    }
}

/// Replaces each offset for which the function has a replacement.
struct Offsets(fn(&ast::Expr) -> Option<ast::Expr>);

impl Offsets {
    fn replace_in(&self, window: &mut WindowSpec) {
        use ast::WindowFrameBound::{Following, Preceding};
        let Some(frame) = &mut window.window_frame else { return };
        for bound in std::iter::once(&mut frame.start_bound).chain(&mut frame.end_bound) {
            if let Preceding(Some(offset)) | Following(Some(offset)) = bound
                && let Some(replacement) = self.0(offset)
            {
                **offset = replacement;
            }
        }
    }
}

impl VisitorMut for Offsets {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for window in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = &mut window.1 {
                self.replace_in(window);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(window)), .. }) = expr {
            self.replace_in(window);
        }
        ControlFlow::Continue(())
    }
}

/// Settles the `RANGE` frames of a plan. Its quotients and unions must have their final types by now, or widening a
/// key could round it.
pub(crate) fn resolve_offsets(plan: LogicalPlan, zone: &TimeZone) -> Result<LogicalPlan> {
    Ok(plan.transform_up_throughout(|node| settle_node(node, zone).map(Transformed::yes))?.data)
}

fn settle_node(node: LogicalPlan, zone: &TimeZone) -> Result<LogicalPlan> {
    let LogicalPlan::Window(window) = &node else { return Ok(node) };
    let schema = Arc::clone(window.input.schema());

    // The calls of one node share a sort, so a key that one of them widens is widened for all.
    let mut widened: Vec<(Expr, DataType)> = Vec::new();
    for call in &window.window_expr {
        let Expr::WindowFunction(call) = call.clone().unalias() else { continue };
        let offsets = offsets_of(&call.params.window_frame);
        let Some(key) = call.params.order_by.first().filter(|_| !offsets.is_empty()) else { continue };
        match widened.iter_mut().find(|(known, _)| *known == key.expr) {
            Some((_, ty @ (DataType::Decimal128(..) | DataType::Timestamp(..)))) => {
                *ty = wide_type(ty, &offsets, zone)?
            }
            Some(_) => {}
            None => widened.push((key.expr.clone(), wide_type(&key.expr.get_type(&schema)?, &offsets, zone)?)),
        }
    }

    let settled = each_expr(node, |mut expr| {
        let Expr::WindowFunction(call) = &mut expr else { return Ok(expr) };
        let params = &mut call.params;
        check_counts(&params.window_frame)?;
        for key in params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut params.partition_by) {
            if let Some((_, ty)) = widened.iter().find(|(known, _)| known == key) {
                let value = std::mem::take(key);
                let is_plain = value.get_type(&schema)? == NUMERIC;
                *key = cast(if is_plain { RANGE_KEY.call(vec![value]) } else { value }, ty.clone());
            }
        }
        if let (WindowFrameUnits::Range, Some(key)) = (params.window_frame.units, params.order_by.first()) {
            settle_range(&mut params.window_frame, &key.expr, &schema)?;
        }
        Ok(expr)
    })?;
    Ok(settled.data)
}

/// An offset of `ROWS` or `GROUPS` is a `BIGINT`. DataFusion takes larger ones, and overflows when it adds to them.
fn check_counts(frame: &WindowFrame) -> Result<()> {
    for bound in [&frame.start_bound, &frame.end_bound] {
        if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
            && matches!(offset, ScalarValue::UInt64(Some(count)) if i64::try_from(*count).is_err())
        {
            return Err(to_datafusion(Error::invalid(SqlState::OUT_OF_RANGE, "bigint out of range")));
        }
    }
    Ok(())
}

/// Only the offsets of `RANGE` are still text.
fn offsets_of(frame: &WindowFrame) -> Vec<&str> {
    use WindowFrameBound::{Following, Preceding};
    let offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|bound| match bound {
        Preceding(ScalarValue::Utf8(text)) | Following(ScalarValue::Utf8(text)) => text.as_deref(),
        _ => None,
    });
    offsets.collect()
}

/// A type in which these offsets can be added to any key of type `key`.
fn wide_type(key: &DataType, offsets: &[&str], zone: &TimeZone) -> Result<DataType> {
    let places = |text: &&str| Numeric::parse(text.as_bytes()).map_or(0, |offset| offset.scale().min(38) as i8);
    let places = offsets.iter().map(places).max().unwrap_or(0);
    let has_days = |text: &&str| {
        let offset = read_offset(&ScalarValue::from(*text), key);
        matches!(offset, Ok(ScalarValue::IntervalMonthDayNano(Some(it))) if it.months != 0 || it.days != 0)
    };
    Ok(match key {
        DataType::Int16 | DataType::Int32 if places == 0 => DataType::Int64,
        DataType::Int64 if places == 0 => DataType::Decimal128(38, 0),
        DataType::Decimal128(_, scale) => DataType::Decimal128(38, places.max(*scale)),
        &NUMERIC => DataType::Decimal128(38, places.max(RANGE_KEY_SCALE as i8)),
        DataType::Float32 | DataType::Float64 => DataType::Float64,
        DataType::Date32 | DataType::Timestamp(_, None) => DataType::Timestamp(TimeUnit::Microsecond, None),
        // `windows/calendar_frames.rs` counts days and months in the zone that the type names.
        DataType::Timestamp(unit, Some(_)) if !zone.is_utc() && offsets.iter().any(has_days) => {
            DataType::Timestamp(*unit, Some(zone.name().into()))
        }
        DataType::Timestamp(..) => key.clone(),
        _ => return not_impl_err!("RANGE with this offset is not supported for a key of type {}", PgType::of(key)),
    })
}

fn settle_range(frame: &mut WindowFrame, key: &Expr, schema: &DFSchema) -> Result<()> {
    use DataType::*;
    let ty = key.get_type(schema)?;
    if offsets_of(frame).is_empty() {
        // DataFusion has no `RANGE` for these types. Without offsets, `GROUPS` means the same.
        if matches!(ty, Struct(_) | Binary | BinaryView | FixedSizeBinary(_) | Interval(_) | Duration(_) | Time64(_)) {
            frame.units = WindowFrameUnits::Groups;
        }
        return Ok(());
    }
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
            && matches!(offset, ScalarValue::Utf8(Some(_)))
        {
            *offset = read_offset(offset, &ty)?;
        }
    }
    Ok(())
}

fn read_offset(text: &ScalarValue, key: &DataType) -> Result<ScalarValue> {
    let ty = if key.is_temporal() { PgType::from(BaseType::Interval).arrow() } else { key.clone() };
    let offset = convert::cast(&text.to_array()?, &ty, &TimeZone::utc()).map_err(to_datafusion)?;
    match ScalarValue::try_from_array(&offset, 0)? {
        ScalarValue::Int64(Some(distance @ 0..)) => Ok(distance.min(MAX_INT_DISTANCE).into()),
        offset @ (ScalarValue::Decimal128(Some(0..), ..)
        | ScalarValue::Float64(Some(0.0..f64::INFINITY))
        | ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
            months: 0..,
            days: 0..,
            nanoseconds: 0..,
        }))) => Ok(offset),
        ScalarValue::Float64(Some(f64::INFINITY)) => {
            not_impl_err!("an infinite offset is not supported: use UNBOUNDED")
        }
        _ => {
            let message = "invalid preceding or following size in window function";
            Err(to_datafusion(Error::invalid(SqlState::INVALID_FRAME_OFFSET, message)))
        }
    }
}
