//! The syntax of dates, times and intervals, and `generate_series` over them in a `FROM` clause.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType as ArrowType;
use datafusion::catalog::TableProvider;
use datafusion::catalog::view::ViewTable;
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue, TableReference, UnnestOptions};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{self as logical, ExprSchemable, LogicalPlanBuilder, col};
use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, BinaryOperator, DataType, DateTimeField, ExactNumberInfo, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, IntervalFields, SelectItem, TimezoneInfo, Value, VisitorMut,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::signature::Type;
use silt_sql::functions::time::fields::is_whole_field;
use silt_sql::types::TimeZone;
use silt_sql::types::declared::second_digits;
use silt_sql::types::input::time::{Qualifier, interval};
use silt_sql::types::interval::Interval;
use silt_sql::types::unit::Unit;
use silt_sql::walk::{Tree, walk_mut};

use crate::tree::names;
use crate::tree::syntax::{
    arguments, binary, call, cast, last_name, literal, name_of, number, string, string_in, take,
};

pub(super) const INSTANT_FORMAT: &str = "%F %T%.6f+00";
const CLOCK: &str = "clock_timestamp";

/// A cast that rounds or truncates, such as `::timestamp(0)`, or a literal interval.
pub(crate) fn respell_cast(value: &mut Expr, ty: &DataType) -> Result<Option<Expr>> {
    Ok(Some(match *ty {
        DataType::Timestamp(Some(places), zone) => rounded(cast(take(value), DataType::Timestamp(None, zone)), places),
        DataType::Time(Some(places), zone) => rounded(cast(take(value), DataType::Time(None, zone)), places),
        DataType::Interval { fields, precision } => {
            let qualifier = fields.map(qualifier_of).unwrap_or_default();
            if let Some(text) = string_in(value) {
                return interval_literal(text, qualifier, precision).map(Some);
            } else if fields.is_none() && precision.is_none() {
                return Ok(None);
            }
            let whole = cast(take(value), DataType::Interval { fields: None, precision: None });
            match qualifier.last {
                Unit::Second => rounded(whole, precision.unwrap_or(6)),
                unit => call("date_trunc", [string(format!("{unit:?}")), whole]),
            }
        }
        _ => return Ok(None),
    }))
}

/// A cast to an array of `item`, if that type rounds.
pub(crate) fn respell_array_cast(array: &mut Expr, item: &DataType) -> Result<Option<Expr>> {
    let whole = match *item {
        DataType::Timestamp(_, zone) => DataType::Timestamp(None, zone),
        DataType::Time(_, zone) => DataType::Time(None, zone),
        DataType::Interval { fields: None | Some(IntervalFields::DayToSecond), .. } => {
            DataType::Interval { fields: None, precision: None }
        }
        DataType::Interval { .. } => return Err(Error::unsupported(format!("an array of {item} is not supported"))),
        _ => return Ok(None),
    };
    let whole = DataType::Array(ArrayElemTypeDef::SquareBracket(whole.into(), None));
    let places = second_digits(item).filter(|&places| places < 6);
    Ok(places.map(|places| call("round_elements", [cast(take(array), whole), number(places)])))
}

fn rounded(time: Expr, places: u64) -> Expr {
    if places < 6 { call("round_time", [time, number(places)]) } else { time }
}

fn qualifier_of(fields: IntervalFields) -> Qualifier {
    use Unit::*;
    let (first, last) = match fields {
        IntervalFields::Year => (Year, Year),
        IntervalFields::Month => (Month, Month),
        IntervalFields::Day => (Day, Day),
        IntervalFields::Hour => (Hour, Hour),
        IntervalFields::Minute => (Minute, Minute),
        IntervalFields::Second => (Second, Second),
        IntervalFields::YearToMonth => (Year, Month),
        IntervalFields::DayToHour => (Day, Hour),
        IntervalFields::DayToMinute => (Day, Minute),
        IntervalFields::DayToSecond => (Day, Second),
        IntervalFields::HourToMinute => (Hour, Minute),
        IntervalFields::HourToSecond => (Hour, Second),
        IntervalFields::MinuteToSecond => (Minute, Second),
    };
    Qualifier { first, last }
}

/// `INTERVAL '1.5 weeks'` or `INTERVAL '1 2:03' DAY TO MINUTE`.
pub(crate) fn respell_interval(written: &ast::Interval) -> Result<Expr> {
    let unsupported = || Error::unsupported(format!("{written} is not supported; write it as INTERVAL '2 weeks' is"));
    let unit_of = |field: &DateTimeField| match field {
        DateTimeField::Year => Ok(Unit::Year),
        DateTimeField::Month => Ok(Unit::Month),
        DateTimeField::Day => Ok(Unit::Day),
        DateTimeField::Hour => Ok(Unit::Hour),
        DateTimeField::Minute => Ok(Unit::Minute),
        DateTimeField::Second => Ok(Unit::Second),
        _ => Err(unsupported()),
    };
    let qualifier = match &written.leading_field {
        Some(first) => {
            Qualifier { first: unit_of(first)?, last: unit_of(written.last_field.as_ref().unwrap_or(first))? }
        }
        None => Qualifier::default(),
    };
    let places = written.fractional_seconds_precision.or(written.leading_precision);
    interval_literal(string_in(&written.value).ok_or_else(unsupported)?, qualifier, places)
}

/// The interval, spelled so that DataFusion cannot misread it. It stays a literal, as a window's frame requires.
fn interval_literal(text: &str, qualifier: Qualifier, places: Option<u64>) -> Result<Expr> {
    let Interval { months, days, micros } =
        interval(text, qualifier)?.rounded(places.map_or(6, |it| it.min(6) as u32))?;
    Ok(Expr::Interval(ast::Interval {
        value: string(format!("{months} months {days} days {micros} microseconds")).into(),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    }))
}

/// `extract` of a field that the query names, as a decimal wherever the field has one scale.
pub(crate) fn respell_field(field: &str, time: Expr) -> Expr {
    let field = field.trim_matches(['\'', '"']).to_ascii_lowercase();
    let whole = |field: &str, time| call("extract_whole", [string(field), time]);
    let (microsecond, places) = match Unit::named(&field) {
        Some(Unit::Second) => ("0.000001", 6),
        Some(Unit::Millisecond) => ("0.001", 3),
        _ if field == "epoch" => return call("extract_epoch", [time]),
        _ if is_whole_field(&field) => return whole(&field, time),
        _ => return call("extract", [string(field), time]),
    };
    let microsecond = cast(string(microsecond), DataType::Numeric(ExactNumberInfo::PrecisionAndScale(6, places)));
    binary(whole("microsecond", time), BinaryOperator::Multiply, microsecond)
}

/// The calls that read the clock, or that are short for something else. `now` gives the text of the query's time.
pub(crate) fn respell_call(name: &str, function: &mut ast::Function, now: impl Fn() -> Expr) -> Result<Option<Expr>> {
    if name == "make_interval" {
        return in_order(function).map(|arguments| Some(call(name, arguments)));
    }
    // The time becomes a constant here, so that all workers agree on it.
    let instant = || cast(now(), DataType::Timestamp(None, TimezoneInfo::Tz));
    let clock = match name {
        "now" | "current_timestamp" | "statement_timestamp" | "transaction_timestamp" | "clock_timestamp" => {
            Some(DataType::Timestamp(None, TimezoneInfo::Tz))
        }
        "localtimestamp" => Some(DataType::Timestamp(None, TimezoneInfo::None)),
        "localtime" => Some(DataType::Time(None, TimezoneInfo::None)),
        "current_date" => Some(DataType::Date),
        _ => None,
    };
    Ok(match (name, clock, &mut arguments(function).collect::<Vec<_>>()[..]) {
        // A worker's clock may lag, but must not show a time before the statement's.
        ("clock_timestamp", Some(ty), []) => Some(cast(call("greatest", [call("read_clock", []), instant()]), ty)),
        (_, Some(ty), []) => Some(cast(instant(), ty)),
        ("current_timestamp" | "localtimestamp" | "localtime", Some(ty), [places])
            if let Some(Value::Number(places, _)) = literal(places) =>
        {
            places.parse().ok().map(|places| rounded(cast(instant(), ty), places))
        }
        (_, Some(_), _) => {
            return Err(Error::invalid(SqlState::UNDEFINED_FUNCTION, format!("{name} takes no arguments")));
        }
        ("date", _, [time]) => Some(call("named_cast", [cast(take(time), DataType::Date), string("DATE")])),
        ("age", _, [time]) => Some(call(name, [cast(instant(), DataType::Date), take(time)])),
        ("extract", _, [field, time]) => string_in(field).map(|it| respell_field(it, take(time))),
        _ => None,
    })
}

/// Makes each `clock_timestamp()` give this time, under its own name.
pub(super) fn stop_clock(tree: &mut impl Tree, time: &Expr) {
    struct ClockStopper<'a>(&'a Expr);
    impl VisitorMut for ClockStopper<'_> {
        type Break = ();

        fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
            for item in &mut select.projection {
                if names::of_item(item).is_some_and(|name| name == CLOCK)
                    && let SelectItem::UnnamedExpr(expr) = item
                {
                    *item = names::item(take(expr), CLOCK.to_owned());
                }
            }
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if reads_clock(expr)
                && let Expr::Function(function) = expr
                && function.over.is_none()
                && function.filter.is_none()
                && matches!(&function.args, FunctionArguments::List(list) if list.args.is_empty())
            {
                *expr = self.0.clone();
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(tree, &mut ClockStopper(time));
}

fn reads_clock(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(function) if last_name(&function.name) == CLOCK)
}

/// The seven arguments of `make_interval`, which a call may name or leave out.
fn in_order(function: &mut ast::Function) -> Result<[Expr; 7]> {
    const NAMES: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
    let invalid = || Error::invalid(SqlState::UNDEFINED_FUNCTION, format!("make_interval takes {}", NAMES.join(", ")));
    let FunctionArguments::List(list) = &mut function.args else { return Err(invalid()) };
    let index_of = |name: &str| NAMES.iter().position(|known| *known == name);
    let mut values = NAMES.map(|_| None);
    for (position, argument) in list.args.iter_mut().enumerate() {
        let (index, value) = match argument {
            // The parser takes the older spelling, `days := 3`, for an operator.
            FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::BinaryOp {
                left,
                op: BinaryOperator::Assignment,
                right,
            })) => (index_of(&left.to_string().to_ascii_lowercase()), &mut **right),
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => (Some(position), value),
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => (index_of(&name_of(name)), value),
            _ => return Err(invalid()),
        };
        let place = index.and_then(|index| values.get_mut(index)).filter(|place| place.is_none());
        *place.ok_or_else(invalid)? = Some(take(value));
    }
    Ok(values.map(|value| value.unwrap_or_else(|| number(0))))
}

/// What a series of times needs from the planner.
pub trait SeriesPlanner {
    fn zone(&self) -> &TimeZone;

    /// Computes an expression that has no columns.
    fn constant(&self, expr: logical::Expr) -> DataFusionResult<logical::Expr>;

    fn integers(&self, start_stop_step: [i64; 3]) -> DataFusionResult<Arc<dyn TableProvider>>;
}

/// `generate_series` as a table, if its arguments are times or `NUMERIC`s.
///
/// Where every step has the same length, the times are a series of integers, which is streamed and may have any
/// length. Steps of months, or of days where the clocks change, depend on each other, so those are made all at once.
pub fn series(
    arguments: &[logical::Expr],
    planner: &impl SeriesPlanner,
) -> DataFusionResult<Option<Arc<dyn TableProvider>>> {
    let nothing = DFSchema::empty();
    let types = Vec::from_iter(arguments.iter().filter_map(|argument| argument.get_type(&nothing).ok()));
    let function = |name| LISTS.overloaded(Kind::Function, name).expect("it is on the list of times");
    let array = function("generate_series").call(arguments.to_vec());
    if types.iter().any(|ty| matches!(Type::of(ty), Type::Numeric | Type::Float4 | Type::Float8)) {
        return Ok(Some(Arc::new(ViewTable::new(all_at_once(array)?.build()?, None))));
    }
    let [start, stop, step] = arguments else { return Ok(None) };
    if !types.iter().any(ArrowType::is_temporal) {
        return Ok(None);
    }
    let ArrowType::List(item) = array.get_type(&nothing)? else { return Ok(None) };
    let constant = |expr: &logical::Expr, ty: &ArrowType| planner.constant(logical::cast(expr.clone(), ty.clone()));
    let start = constant(start, item.data_type())?;
    let stop = constant(stop, item.data_type())?;
    let step = constant(step, &ScalarValue::IntervalMonthDayNano(None).data_type())?;
    let plan = match evenly_spaced(&start, &stop, &step, planner.zone()) {
        // Two scans are taken for the same if their names are.
        Some(micros) => LogicalPlanBuilder::scan(
            TableReference::bare(format!("{micros:?}")),
            provider_as_source(planner.integers(micros)?),
            None,
        )?
        .project([function("from_micros").call(vec![col("value"), start]).alias("value")])?,
        None => all_at_once(array)?,
    };
    Ok(Some(Arc::new(ViewTable::new(plan.build()?, None))))
}

fn all_at_once(array: logical::Expr) -> DataFusionResult<LogicalPlanBuilder> {
    LogicalPlanBuilder::empty(true)
        .project([array.alias("value")])?
        .unnest_column_with_options("value", UnnestOptions::new().with_preserve_nulls(false))
}

/// The start, the stop and the step in microseconds, if each step is as long as the last.
fn evenly_spaced(
    start: &logical::Expr,
    stop: &logical::Expr,
    step: &logical::Expr,
    zone: &TimeZone,
) -> Option<[i64; 3]> {
    use ScalarValue::{IntervalMonthDayNano, TimestampMicrosecond};
    let (TimestampMicrosecond(start, label), TimestampMicrosecond(stop, _), IntervalMonthDayNano(step)) =
        (start.as_literal()?, stop.as_literal()?, step.as_literal()?)
    else {
        return None;
    };
    let step = Interval::from((*step)?);
    let is_even = step.months == 0 && (step.days == 0 || label.is_none() || zone.is_fixed());
    let length = i64::try_from(step.length_micros()).ok().filter(|&length| is_even && length != 0)?;
    Some([(*start)?, (*stop)?, length])
}
