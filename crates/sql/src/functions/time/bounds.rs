//! What a comparison of a rounded, shifted or converted column says of the column itself, which is all that a scan can prune by.
//!
//! ```text
//! at::date = '2025-03-10', in Madrid      at >= '2025-03-09 23:00Z' AND at <= '2025-03-10 22:59:59.999999Z'
//! ```
//!
//! A range is carried inwards through each function. It may grow on the way, as it does near a change of the clocks, but it never
//! loses a value that passes the comparison. So the result can be added to a filter, and cannot take its place.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};
use itertools::Itertools;

use super::truncation::{bin, truncate};
use super::values::Timestamp;
use crate::functions::arithmetic::{CHECKED_ADD, CHECKED_MUL, CHECKED_SUB};
use crate::functions::casts::PG_CAST;
use crate::types::TimeZone;
use crate::types::calendar::{DAY_MICROS, SECOND_MICROS, days_of};
use crate::types::interval::Interval;
use crate::types::unit::{Length, Unit};

/// About 9,000 years. No bound on a time is kept beyond this, which leaves the infinities and the calendar's ends alone.
const MAX_MICROS: i64 = 1 << 58;

/// The least and the greatest value, as they are stored. An end that is not known, or that overflows, is `None`.
#[derive(Clone, Copy, Debug, Default)]
struct Ends(Option<i64>, Option<i64>);

/// A filter that passes all that this one does and that names more plain columns, if there is one.
pub fn on_columns(filter: &Expr, schema: &DFSchema, zone: &TimeZone) -> Option<Expr> {
    let compared = |value: &Expr, op, literal: &Expr| {
        let at = stored(literal).filter(|_| value.try_as_col().is_none())?;
        let ends = match op {
            Operator::Eq => Ends(Some(at), Some(at)),
            Operator::Gt => Ends(at.checked_add(1), None),
            Operator::GtEq => Ends(Some(at), None),
            Operator::Lt => Ends(None, at.checked_sub(1)),
            Operator::LtEq => Ends(None, Some(at)),
            _ => return None,
        };
        (value.get_type(schema).ok()? == literal.get_type(schema).ok()?).then_some(())?;
        let (column, Ends(low, high)) = ends.inside(value, schema, zone)?;
        let column = Expr::Column(column.clone());
        let ty = column.get_type(schema).ok()?;
        let bound = |end: Option<i64>| literal_of(end?, &ty).map(lit);
        let (low, high) =
            (bound(low).map(|it| column.clone().gt_eq(it)), bound(high).map(|it| column.clone().lt_eq(it)));
        low.into_iter().chain(high).reduce(Expr::and)
    };
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let sides = [left, right].map(|side| on_columns(side, schema, zone));
            let [new_left, new_right] = sides.iter().any(Option::is_some).then_some(sides)?;
            let or_old = |new: Option<Expr>, old: &Expr| Box::new(new.unwrap_or_else(|| old.clone()));
            Some(Expr::BinaryExpr(BinaryExpr::new(or_old(new_left, left), *op, or_old(new_right, right))))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            compared(left, *op, right).or_else(|| compared(right, op.swap()?, left))
        }
        Expr::InList(within) if !within.negated => {
            let each = within.list.iter().map(|item| compared(&within.expr, Operator::Eq, item));
            each.collect::<Option<Vec<_>>>()?.into_iter().tree_reduce(Expr::or)
        }
        Expr::IsNull(value) if value.try_as_col().is_none() => {
            Some(Expr::Column(bounded_column(value, schema)?.clone()).is_null())
        }
        _ => None,
    }
}

/// The column of integers, dates or timestamps that a bound on this value would bound. It may be the value itself.
pub fn bounded_column<'a>(value: &'a Expr, schema: &DFSchema) -> Option<&'a Column> {
    let (column, _) = Ends::default().inside(value, schema, &TimeZone::utc())?;
    literal_of(0, &Expr::Column(column.clone()).get_type(schema).ok()?).map(|_| column)
}

/// The value of this type that is stored as this number.
pub fn literal_of(stored: i64, ty: &DataType) -> Option<ScalarValue> {
    Some(match ty {
        DataType::Int16 => i16::try_from(stored).ok()?.into(),
        DataType::Int32 => i32::try_from(stored).ok()?.into(),
        DataType::Int64 => stored.into(),
        DataType::Date32 => ScalarValue::Date32(Some(stored.try_into().ok()?)),
        DataType::Timestamp(TimeUnit::Microsecond, label) => {
            ScalarValue::TimestampMicrosecond(Some(stored), label.clone())
        }
        _ => return None,
    })
}

fn stored(literal: &Expr) -> Option<i64> {
    match *literal.as_literal()? {
        ScalarValue::Int16(int) => int.map(i64::from),
        ScalarValue::Int32(int) | ScalarValue::Date32(int) => int.map(i64::from),
        ScalarValue::Int64(int) | ScalarValue::TimestampMicrosecond(int, _) => int,
        ScalarValue::Decimal128(unscaled, ..) => unscaled?.try_into().ok(),
        _ => None,
    }
}

fn text(literal: &Expr) -> Option<&str> {
    literal.as_literal()?.try_as_str()?
}

fn interval(literal: &Expr) -> Option<Interval> {
    let ScalarValue::IntervalMonthDayNano(Some(it)) = literal.as_literal()? else { return None };
    Some(Interval { months: it.months.into(), days: it.days.into(), micros: it.nanoseconds / 1000 })
}

/// Each method takes the ends of a function's result to those of its argument.
impl Ends {
    fn inside<'a>(self, value: &'a Expr, schema: &DFSchema, zone: &TimeZone) -> Option<(&'a Column, Self)> {
        let type_of = |expr: &Expr| expr.get_type(schema).ok();
        let (argument, ends) = match value {
            Expr::Column(column) => return Some((column, self)),
            Expr::Alias(alias) => (&*alias.expr, self),
            // Arrow's casts are in a plan only where they agree with the session's.
            Expr::Cast(cast) => (&*cast.expr, self.before_cast(&type_of(&cast.expr)?, cast.field.data_type(), zone)?),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })
                if type_of(value)?.is_signed_integer() =>
            {
                let divisor = stored(right).filter(|&divisor| divisor > 0)?;
                // The quotient is rounded towards zero.
                let low = |low: i64| low.checked_mul(divisor)?.checked_sub(if low > 0 { 0 } else { divisor - 1 });
                let high = |high: i64| high.checked_mul(divisor)?.checked_add(if high < 0 { 0 } else { divisor - 1 });
                (&**left, self.map(low, high))
            }
            Expr::ScalarFunction(call) => match (call.name().split('(').next()?, &call.args[..]) {
                (_, [inner, ..]) if call.func == *PG_CAST => {
                    (inner, self.before_cast(&type_of(inner)?, &type_of(value)?, zone)?)
                }
                (_, [inner, more]) if call.func == *CHECKED_ADD => (inner, self.shifted(stored(more)?)),
                (_, [inner, less]) if call.func == *CHECKED_SUB => (inner, self.shifted(stored(less)?.checked_neg()?)),
                (_, [inner, factor]) if call.func == *CHECKED_MUL => {
                    (inner, self.before_product(stored(factor).filter(|&factor| factor > 0)?))
                }
                ("to_timestamp", [Expr::Cast(seconds)]) if type_of(&seconds.expr)?.is_signed_integer() => {
                    // A float of so many microseconds may be rounded.
                    (&*seconds.expr, self.of_time().before_product(SECOND_MICROS).widened(1, 1))
                }
                (name, arguments) => self.before_call(name, arguments, &type_of(value)?, schema, zone)?,
            },
            _ => return None,
        };
        ends.inside(argument, schema, zone)
    }

    /// For the functions of times.
    fn before_call<'a>(
        self,
        name: &str,
        arguments: &'a [Expr],
        result: &DataType,
        schema: &DFSchema,
        zone: &TimeZone,
    ) -> Option<(&'a Expr, Self)> {
        let time = arguments.iter().find(|argument| argument.as_literal().is_none())?;
        let ty = time.get_type(schema).ok()?;
        let is_instant = match ty {
            DataType::Timestamp(TimeUnit::Microsecond, ref label) => label.is_some(),
            DataType::Date32 if matches!(name, "+" | "-") => false,
            _ => return None,
        };
        let in_local_time = |ends: Self, zone: &TimeZone, step: &dyn Fn(Self) -> Self| match is_instant {
            true => step(ends.before_from_local(zone)).before_to_local(zone),
            false => step(ends.of_time()),
        };
        let unit_of = |field: &Expr| Unit::named(&text(field)?.to_ascii_lowercase());
        let sign = if name == "-" { -1 } else { 1 };
        let ends = match (name, arguments) {
            ("+" | "-", [_, days]) if *result == DataType::Date32 => self.shifted(sign * stored(days)?),
            ("+" | "-", [_, shift]) => {
                let shift = interval(shift)?;
                let [shortest, longest] =
                    [28, 31].map(|days| (sign * (shift.months * days + shift.days)).checked_mul(DAY_MICROS));
                let (shortest, longest) = (shortest?.min(longest?), shortest?.max(longest?));
                let ends = self.of_time().shifted(sign * shift.micros);
                let ends = match (shift.months, shift.days) {
                    (0, 0) => ends,
                    // The clocks may also change between the step of months and that of days.
                    (months, days) => {
                        let slack = if months != 0 && days != 0 { DAY_MICROS } else { 0 };
                        in_local_time(ends, zone, &|ends| ends.widened(longest, -shortest).widened(slack, slack))
                    }
                };
                if ty == DataType::Date32 { ends.before_product(DAY_MICROS) } else { ends }
            }
            ("date_trunc", [field, _, named_zone @ ..]) => {
                let unit = unit_of(field)?;
                let zone =
                    named_zone.first().map_or(Some(zone.clone()), |name| TimeZone::in_query(text(name)?).ok())?;
                let longest = match unit.length() {
                    Length::Micros(micros) => micros,
                    Length::Days(days) => days * DAY_MICROS,
                    Length::Months(months) => months * 31 * DAY_MICROS,
                };
                let start = |micros| truncate(unit, Timestamp(micros)).ok().map(|start| start.0);
                match is_instant && unit < Unit::Day {
                    true => self.of_time().widened(0, longest - 1),
                    false => in_local_time(self, &zone, &|ends| ends.before_floor(start, longest)),
                }
            }
            ("date_bin", [stride, _, origin]) => {
                let (stride, origin) =
                    (interval(stride)?, stored(origin).filter(|it| it.unsigned_abs() < MAX_MICROS as u64)?);
                let length = i64::try_from(stride.length_micros()).ok()?;
                self.of_time().before_floor(|micros| bin(stride, micros, origin).ok(), length)
            }
            ("timezone", [name, _]) => {
                let zone = TimeZone::in_query(text(name)?).ok()?;
                if is_instant { self.before_to_local(&zone) } else { self.before_from_local(&zone) }
            }
            ("extract_epoch", [_]) if matches!(result, DataType::Decimal128(_, 6)) => self.of_time(),
            ("extract_whole", [field, _])
                if unit_of(field)? == Unit::Year && matches!(result, DataType::Decimal128(_, 0)) =>
            {
                let start = |year: i64| Some(days_of((year > 0).then_some(year)?, 1, 1)? * DAY_MICROS);
                let local = self.map(start, |year| Some(start(year.checked_add(1)?)? - 1));
                if is_instant { local.before_to_local(zone) } else { local }
            }
            _ => return None,
        };
        Some((time, ends))
    }

    fn before_cast(self, from: &DataType, to: &DataType, zone: &TimeZone) -> Option<Self> {
        use DataType::{Date32, Int64, Timestamp};
        use TimeUnit::Microsecond;
        let is_same = matches!((from, to), (Int64, Timestamp(Microsecond, _)) | (Timestamp(Microsecond, _), Int64));
        if is_same || from == to || (from.is_signed_integer() && to.is_signed_integer()) {
            return Some(self);
        }
        let local = match to {
            Date32 => self.map(
                |day| day.checked_mul(DAY_MICROS),
                |day| day.checked_add(1)?.checked_mul(DAY_MICROS)?.checked_sub(1),
            ),
            Timestamp(Microsecond, None) => self,
            Timestamp(Microsecond, Some(_)) if !matches!(from, Timestamp(_, Some(_))) => self.before_from_local(zone),
            _ => return None,
        };
        match from {
            Date32 => Some(local.of_time().before_product(DAY_MICROS)),
            Timestamp(Microsecond, None) => Some(local.of_time()),
            Timestamp(Microsecond, Some(_)) => Some(local.before_to_local(zone)),
            _ => None,
        }
    }

    fn before_to_local(self, zone: &TimeZone) -> Self {
        self.of_time().map(|low| Some(low - offsets_near(low, zone).1), |high| Some(high - offsets_near(high, zone).0))
    }

    fn before_from_local(self, zone: &TimeZone) -> Self {
        self.of_time().map(|low| Some(low + offsets_near(low, zone).0), |high| Some(high + offsets_near(high, zone).1))
    }

    /// `start` gives the start of a value's bucket. Adding `length` to a start lands in the next bucket.
    fn before_floor(self, start: impl Fn(i64) -> Option<i64>, length: i64) -> Self {
        let last_of = |value: i64| start(start(value)?.checked_add(length)?)?.checked_sub(1);
        self.of_time().map(|low| last_of(low - 1)?.checked_add(1), last_of)
    }

    fn before_product(self, factor: i64) -> Self {
        self.map(|low| low.checked_sub(1)?.div_euclid(factor).checked_add(1), |high| Some(high.div_euclid(factor)))
    }

    fn shifted(self, by: i64) -> Self {
        self.map(|low| low.checked_sub(by), |high| high.checked_sub(by))
    }

    fn widened(self, down: i64, up: i64) -> Self {
        self.map(|low| low.checked_sub(down), |high| high.checked_add(up))
    }

    fn of_time(self) -> Self {
        let ordinary = |micros: i64| (-MAX_MICROS..MAX_MICROS).contains(&micros).then_some(micros);
        self.map(ordinary, ordinary)
    }

    fn map(self, low: impl FnOnce(i64) -> Option<i64>, high: impl FnOnce(i64) -> Option<i64>) -> Self {
        Self(self.0.and_then(low), self.1.and_then(high))
    }
}

/// The least and the greatest of a zone's offsets within two days of a time, in microseconds.
fn offsets_near(micros: i64, zone: &TimeZone) -> (i64, i64) {
    let offsets =
        (-4..=4).map(|halves| i64::from(zone.offset_seconds(micros + halves * DAY_MICROS / 2)) * SECOND_MICROS);
    offsets.minmax().into_option().expect("there are some")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Array, AsArray, RecordBatch};
    use datafusion::arrow::datatypes::IntervalMonthDayNano;
    use datafusion::logical_expr::{binary_expr, col};
    use datafusion::prelude::{SessionConfig, SessionContext};
    use itertools::iproduct;

    use super::*;
    use crate::functions::lists::{LISTS, Registered};
    use crate::types::calendar::HOUR_MICROS;

    const LOCAL: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

    fn call(name: &str, arguments: Vec<Expr>) -> Expr {
        let mut functions =
            LISTS.registered().filter_map(|it| if let Registered::Scalar(it) = it { Some(it) } else { None });
        functions.find(|function| function.name() == name).unwrap_or_else(|| panic!("{name}")).call(arguments)
    }

    /// Functions of the one column, each with its type.
    fn values() -> Vec<(DataType, Expr)> {
        let instant = silt_part::arrow_type(silt_core::ColumnType::TimestampTz);
        let cast = |value, to: &DataType| PG_CAST.call(vec![value, lit(ScalarValue::try_new_null(to).unwrap())]);
        let text = |text: &str| lit(ScalarValue::Utf8View(Some(text.into())));
        let interval = |months, days, hours: i64| {
            lit(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(
                months,
                days,
                hours * HOUR_MICROS * 1000,
            ))))
        };
        let mut values = vec![
            (DataType::Date32, cast(col("x"), &instant)),
            (DataType::Date32, call("-(date, int4)", vec![col("x"), lit(3)])),
            (DataType::Date32, call("+(date, interval)", vec![col("x"), interval(0, 1, 5)])),
            (LOCAL, cast(col("x"), &instant)),
            (instant.clone(), cast(col("x"), &LOCAL)),
            (
                instant.clone(),
                call("date_trunc(text, timestamptz, text)", vec![text("day"), col("x"), text("America/Havana")]),
            ),
            (
                DataType::Int64,
                CHECKED_MUL.call(vec![CHECKED_SUB.call(vec![col("x"), lit(3_i64)]) / lit(7_i64), lit(7_i64)]),
            ),
            (
                DataType::Int64,
                call("to_timestamp(float8)", vec![datafusion::prelude::cast(col("x"), DataType::Float64)]),
            ),
        ];
        for (ty, name) in [(LOCAL, "timestamp"), (instant, "timestamptz")] {
            let origin = lit(literal_of(17, &ty).unwrap());
            let mut own = vec![
                cast(col("x"), &DataType::Date32),
                cast(
                    call(&format!("timezone(text, {name})"), vec![text("Europe/Madrid"), col("x")]),
                    &DataType::Date32,
                ),
                call(&format!("date_bin(interval, {name}, {name})"), vec![interval(0, 0, 5), col("x"), origin]),
                call(&format!("extract_epoch({name})"), vec![col("x")]),
                call(&format!("extract_whole(text, {name})"), vec![text("year"), col("x")]),
            ];
            let units = ["hour", "day", "week", "month", "quarter", "year"];
            own.extend(units.map(|unit| call(&format!("date_trunc(text, {name})"), vec![text(unit), col("x")])));
            for (op, shift) in
                iproduct!(["+", "-"], [interval(0, 0, 3), interval(0, 2, 0), interval(1, -1, 1), interval(-2, 0, 0)])
            {
                own.push(call(&format!("{op}({name}, interval)"), vec![col("x"), shift]));
            }
            values.extend(own.into_iter().map(|value| (ty.clone(), value)));
        }
        values
    }

    /// Every half hour, and the microsecond before it, near some changes of the clocks and a new year.
    fn samples(ty: &DataType) -> RecordBatch {
        let days = [(2025, 3, 9), (2025, 3, 30), (2025, 10, 26), (2025, 11, 2), (2011, 12, 30)];
        let days = days.map(|(year, month, day)| days_of(year, month, day).unwrap());
        let stored = iproduct!(days, -72..96, [-1, 0]).map(|(day, halves, more)| match ty {
            DataType::Date32 => day + halves / 24,
            DataType::Int64 => halves,
            _ => day * DAY_MICROS + halves * HOUR_MICROS / 2 + more,
        });
        let values = ScalarValue::iter_to_array(stored.unique().map(|it| literal_of(it, ty).unwrap())).unwrap();
        RecordBatch::try_from_iter([("x", values)]).unwrap()
    }

    #[test]
    fn no_row_that_passes_a_comparison_is_outside_its_bounds() {
        let zones = ["UTC", "+05:30", "Europe/Berlin", "America/Havana", "Pacific/Apia"];
        for (zone, (ty, value)) in iproduct!(zones.map(|name| TimeZone::parse(name).unwrap()), values()) {
            let mut config = SessionConfig::new();
            zone.set_for_session(config.options_mut());
            let rows = samples(&ty);
            let schema = DFSchema::try_from(rows.schema()).unwrap();
            let mut properties = SessionContext::new().state().execution_props().clone();
            properties.config_options = Some(Arc::clone(config.options()));
            let evaluate = |expr: &Expr| {
                let expr = datafusion::physical_expr::create_physical_expr(expr, &schema, &properties, &<_>::default());
                expr.unwrap().evaluate(&rows).unwrap().into_array(rows.num_rows()).unwrap()
            };
            let results = evaluate(&value);
            let ops = [Operator::Eq, Operator::Lt, Operator::GtEq, Operator::Gt, Operator::LtEq];
            for (row, op) in (0..results.len()).step_by(7).zip(ops.into_iter().cycle()) {
                let filter = binary_expr(value.clone(), op, lit(ScalarValue::try_from_array(&results, row).unwrap()));
                let bounds = on_columns(&filter, &schema, &zone).unwrap_or_else(|| panic!("{filter}"));
                let lost = evaluate(&filter.clone().and(!bounds.clone()));
                assert_eq!(lost.as_boolean().true_count(), 0, "{filter} as {bounds} in {}", zone.name());
            }
        }
    }

    #[test]
    fn a_day_is_bounded_exactly_unless_the_clocks_change() {
        let ty = silt_part::arrow_type(silt_core::ColumnType::TimestampTz);
        let schema = DFSchema::try_from(samples(&ty).schema()).unwrap();
        let day = days_of(2025, 3, 10).unwrap();
        let filter =
            PG_CAST.call(vec![col("x"), lit(ScalarValue::Date32(None))]).eq(lit(ScalarValue::Date32(Some(day as i32))));
        let [start, end] =
            [0, DAY_MICROS - 1].map(|it| lit(literal_of(day * DAY_MICROS - HOUR_MICROS + it, &ty).unwrap()));
        let bounds = on_columns(&filter, &schema, &TimeZone::parse("Europe/Madrid").unwrap());
        assert_eq!(bounds, Some(col("x").gt_eq(start).and(col("x").lt_eq(end))));
    }
}
