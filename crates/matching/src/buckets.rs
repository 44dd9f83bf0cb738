//! The expressions that round a time, and spans of times or of numbers.
//!
//! Times are in microseconds since 1970 here, and a date is its midnight.

use chrono::{DateTime, Datelike, NaiveDate};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable};
use silt_sql::TimeZone;
use silt_sql::functions::casts::PG_CAST;
use silt_sql::types::unit::Unit;

const SECOND: i64 = 1_000_000;
const HOUR: i64 = 3600 * SECOND;
const DAY: i64 = 24 * HOUR;
/// About 70,000 years. No arithmetic on times and strides within it can overflow.
pub(crate) const MAX_BOUND: u64 = 1 << 61;
/// The start of 2025, and its middle.
const SEASONS: [i64; 2] = [1_735_689_600_000_000, 1_751_328_000_000_000];

/// Where the boundaries between buckets are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Grid {
    Every {
        stride: i64,
        origin: i64,
    },
    /// This many months, from a January. It divides twelve.
    Months(i32),
}

impl Grid {
    pub const HOURS: Self = Self::every(HOUR);
    const DAYS: Self = Self::every(DAY);

    const fn every(stride: i64) -> Self {
        Self::Every { stride, origin: 0 }
    }

    fn of_unit(unit: Unit) -> Option<Self> {
        Some(match unit {
            Unit::Microsecond => Self::every(1),
            Unit::Millisecond => Self::every(1000),
            Unit::Second => Self::every(SECOND),
            Unit::Minute => Self::every(60 * SECOND),
            Unit::Hour => Self::HOURS,
            Unit::Day => Self::DAYS,
            // 1970 began on a Thursday.
            Unit::Week => Self::Every { stride: 7 * DAY, origin: 4 * DAY },
            Unit::Month => Self::Months(1),
            Unit::Quarter => Self::Months(3),
            Unit::Year => Self::Months(12),
            Unit::Decade | Unit::Century | Unit::Millennium => return None,
        })
    }

    /// Whether each of the other's buckets is made of whole buckets of this.
    pub fn divides(self, other: Self) -> bool {
        match (self, other) {
            (Self::Every { stride, origin }, Self::Every { stride: longer, origin: start }) => {
                longer % stride == 0 && (start - origin) % stride == 0
            }
            (Self::Every { .. }, Self::Months(_)) => self.divides(Self::DAYS),
            (Self::Months(months), Self::Months(more)) => more % months == 0,
            (Self::Months(_), Self::Every { .. }) => false,
        }
    }

    /// The length of its buckets, if they are [local ones](is_local_bucket) nowadays.
    pub fn local_stride(self, zone: &TimeZone) -> Option<i64> {
        let Self::Every { stride, .. } = self else { return None };
        (self.divides(Self::HOURS) && SEASONS.iter().all(|&at| is_local_bucket(at, stride, zone))).then_some(stride)
    }

    /// The boundary that is this many buckets after the start of the one that `time` is in.
    fn boundary(self, time: i64, buckets: i32) -> i64 {
        match self {
            Self::Every { stride, origin } => time - (time - origin).rem_euclid(stride) + i64::from(buckets) * stride,
            Self::Months(months) => {
                let date = DateTime::from_timestamp_micros(time).expect("times are within the calendar");
                let month = ((date.year() * 12 + date.month0() as i32).div_euclid(months) + buckets) * months;
                let first = NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1);
                i64::from(first.expect("times are within the calendar").to_epoch_days()) * DAY
            }
        }
    }

    pub fn floor(self, time: i64) -> i64 {
        self.boundary(time, 0)
    }

    pub fn ceil(self, time: i64) -> i64 {
        self.boundary(time - 1, 1)
    }
}

/// The times, or the [digits](crate::bins) of numbers, from `from` and before `until`. It has no nulls.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ValueSpan {
    pub from: Option<i64>,
    pub until: Option<i64>,
}

impl ValueSpan {
    pub fn is_empty(self) -> bool {
        self.from.zip(self.until).is_some_and(|(from, until)| from >= until)
    }

    pub fn within(self, other: Self) -> Self {
        Self { from: self.from.max(other.from), until: self.until.into_iter().chain(other.until).min() }
    }

    /// The buckets that lie wholly inside it, if any do.
    pub fn whole_buckets(self, grid: Grid) -> Option<Self> {
        self.narrowed(|from| Some(grid.ceil(from)), |until| Some(grid.floor(until)))
    }

    /// Moves each end that it has. `None` if one cannot be moved, or nothing is left between them.
    pub fn narrowed(self, ceil: impl Fn(i64) -> Option<i64>, floor: impl Fn(i64) -> Option<i64>) -> Option<Self> {
        let from = self.from.map_or(Some(None), |from| ceil(from).map(Some))?;
        let inner = Self { from, until: self.until.map_or(Some(None), |until| floor(until).map(Some))? };
        (!inner.is_empty()).then_some(inner)
    }

    /// What is left on either side of a part of it.
    pub fn edges_around(self, inner: Self) -> impl Iterator<Item = Self> {
        let before = (self.from != inner.from).then_some(Self { until: inner.from, ..self });
        before.into_iter().chain((self.until != inner.until).then_some(Self { from: inner.until, ..self }))
    }

    /// Its first and last values, as a column of this type stores them.
    pub fn stored_ends(self, ty: &DataType) -> [i64; 2] {
        let is_date = *ty == DataType::Date32;
        let (unit, least, most) =
            if is_date { (DAY, i32::MIN.into(), i32::MAX.into()) } else { (1, i64::MIN, i64::MAX) };
        let last_before = |time: i64| (time - 1).div_euclid(unit);
        [self.from.map_or(least, |from| last_before(from) + 1), self.until.map_or(most, last_before)]
    }
}

/// `None` for a null, and for a time that is infinite or too remote.
pub(crate) fn micros_of(time: &ScalarValue) -> Option<i64> {
    let micros = match *time {
        ScalarValue::TimestampMicrosecond(micros, _) => micros,
        ScalarValue::Date32(days) => i64::from(days?).checked_mul(DAY),
        _ => None,
    };
    micros.filter(|micros| micros.unsigned_abs() <= MAX_BOUND)
}

/// An expression of one column of times that has a single value in each bucket of a grid.
#[derive(Clone, Debug)]
pub(crate) struct Bucketing {
    pub column: Column,
    pub column_type: DataType,
    pub grid: Grid,
    /// Whether that value is the start of the bucket.
    pub is_start: bool,
    /// Whether the grid is in the session's local time, and the column in UTC.
    pub is_local: bool,
}

impl Bucketing {
    pub fn of(expr: &Expr, schema: &DFSchema) -> Option<Self> {
        let (time, grid, is_start, follows_zone) = match expr {
            Expr::Column(column) => {
                let column_type = expr.get_type(schema).ok()?;
                let grid = grid_of_type(&column_type)?;
                return Some(Self { column: column.clone(), column_type, grid, is_start: true, is_local: false });
            }
            _ if let Some(time) = cast_operand(expr) => {
                let (from, to) = (time.get_type(schema).ok()?, expr.get_type(schema).ok()?);
                if from != DataType::Date32 && to != DataType::Date32 {
                    return None;
                }
                (time, grid_of_type(&to).map(|_| Grid::DAYS)?, true, is_zoned(&from) || is_zoned(&to))
            }
            Expr::ScalarFunction(call) => {
                let name = call.name().split('(').next()?;
                let (grid, is_start) = grid_of_call(name, &call.args)?;
                (&call.args[1], grid, is_start, name != "date_bin" && is_zoned(&call.args[1].get_type(schema).ok()?))
            }
            _ => return None,
        };
        let inner = Self::of(time, schema).filter(|inner| inner.is_start && inner.grid.divides(grid))?;
        // One grid divides another only if both go by one clock, and `date_bin` of an instant goes by UTC.
        let is_rounded_instant = is_zoned(&time.get_type(schema).ok()?) && time.try_as_col().is_none();
        match (is_rounded_instant, inner.is_local, follows_zone) {
            (false, ..) | (true, true, true) | (true, false, false) => {
                Some(Self { grid, is_start, is_local: inner.is_local || follows_zone, ..inner })
            }
            // Whatever is made of a bin in local time, it has one value in each bin.
            (true, false, true) => Some(Self { is_start: false, ..inner }),
            (true, true, false) => None,
        }
    }
}

/// Whether a bucket of UTC, of at most an hour, is one in the zone too.
pub(crate) fn is_local_bucket(start: i64, length: i64, zone: &TimeZone) -> bool {
    let offset = |time: i64| zone.to_local(time).wrapping_sub(time);
    offset(start) % length == 0 && offset(start) == offset(start.saturating_add(length - 1))
}

pub(crate) fn is_zoned(ty: &DataType) -> bool {
    matches!(ty, DataType::Timestamp(_, Some(_)))
}

fn grid_of_type(ty: &DataType) -> Option<Grid> {
    match ty {
        DataType::Date32 => Some(Grid::DAYS),
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(Grid::every(1)),
        _ => None,
    }
}

pub(crate) fn cast_operand(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Cast(cast) => Some(&cast.expr),
        Expr::ScalarFunction(call) if call.func == *PG_CAST => call.args.first(),
        _ => None,
    }
}

/// The grid of a function whose second argument is a time, and whether it gives the start of the bucket.
fn grid_of_call(name: &str, arguments: &[Expr]) -> Option<(Grid, bool)> {
    let word = |expr: &Expr| Some(expr.as_literal()?.try_as_str()??.to_ascii_lowercase());
    match (name, arguments) {
        ("date_trunc", [unit, _]) => Some((Grid::of_unit(Unit::named(&word(unit)?)?)?, true)),
        ("date_bin", [Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(stride)), _), _, origin]) => {
            let micros = i64::from(stride.days).checked_mul(DAY)?.checked_add(stride.nanoseconds / 1000)?;
            let grid = Grid::Every { stride: micros, origin: micros_of(origin.as_literal()?)? };
            (stride.months == 0 && (1..=1000 * 365 * DAY).contains(&micros)).then_some((grid, true))
        }
        ("extract" | "extract_whole" | "date_part", [field, _]) => match &*word(field)? {
            "dow" | "isodow" | "doy" | "isoyear" => Some((Grid::DAYS, false)),
            // Seconds have their fraction.
            field => Some((Grid::of_unit(Unit::named(field).filter(|&unit| unit > Unit::Second)?)?, false)),
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_is_its_whole_buckets_and_its_edges() {
        let span = |from, until| ValueSpan { from: Some(from), until: Some(until) };
        let window = span(-HOUR - 1, 2 * HOUR + 1);
        let inner = window.whole_buckets(Grid::HOURS).unwrap();
        assert_eq!(inner, span(-HOUR, 2 * HOUR));
        assert!(window.edges_around(inner).eq([span(-HOUR - 1, -HOUR), span(2 * HOUR, 2 * HOUR + 1)]));
        assert_eq!(inner.edges_around(inner.whole_buckets(Grid::HOURS).unwrap()).count(), 0);
        assert_eq!(span(1, 2 * HOUR - 1).whole_buckets(Grid::HOURS), None);
        assert_eq!(span(-100 * DAY, 90 * DAY).whole_buckets(Grid::Months(3)), Some(span(-92 * DAY, 90 * DAY)));
        assert_eq!(span(1 - DAY, 2 * DAY).stored_ends(&DataType::Date32), [0, 1]);
    }

    #[test]
    fn weeks_are_made_of_days_and_make_no_months() {
        let [day, week, month] = [Unit::Day, Unit::Week, Unit::Month].map(|unit| Grid::of_unit(unit).unwrap());
        assert!(day.divides(week) && day.divides(month) && !week.divides(month) && !month.divides(week));
        assert!(!Grid::Every { stride: HOUR, origin: SECOND }.divides(day));
    }
}
