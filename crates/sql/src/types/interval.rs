//! An interval: months, days and microseconds, kept apart because a month and a day have no fixed length.
//!
//! Arrow holds the last part as 64 bits of nanoseconds, so it ends at about 2.5 million hours, a thousand times sooner
//! than in PostgreSQL. [`Interval::new`] checks that, and every calculation ends with it.

use datafusion::arrow::datatypes::IntervalMonthDayNano;
use silt_core::Result;

use super::calendar::{DAY_MICROS, overflow, round_micros};
use super::unit::{Length, Unit};

/// Where a month must have a length, it has this many days.
pub(crate) const MONTH_DAYS: i64 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i64,
    pub days: i64,
    pub micros: i64,
}

impl Interval {
    #[inline]
    pub fn new(months: i64, days: i64, micros: i64) -> Result<Self> {
        let fits = i32::try_from(months).is_ok() && i32::try_from(days).is_ok() && micros.checked_mul(1000).is_some();
        if fits { Ok(Self { months, days, micros }) } else { Err(overflow("the interval")) }
    }

    /// The difference of two timestamps, which is whole days and a rest.
    pub(crate) fn of_elapsed(micros: i64) -> Self {
        Self { months: 0, days: micros / DAY_MICROS, micros: micros % DAY_MICROS }
    }

    /// The length by which intervals compare.
    pub fn length_micros(self) -> i128 {
        i128::from(self.months * MONTH_DAYS + self.days) * i128::from(DAY_MICROS) + i128::from(self.micros)
    }

    pub fn plus(self, other: Self) -> Result<Self> {
        Self::new(self.months + other.months, self.days + other.days, self.micros + other.micros)
    }

    /// The result may be just out of range, so it is only for further calculation.
    pub fn negated(self) -> Self {
        Self { months: -self.months, days: -self.days, micros: -self.micros }
    }

    /// Multiplies or divides each part. A fraction of a month becomes days, and a fraction of a day becomes time.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        const DAY_SECONDS: f64 = 86_400.0;
        let to_six_places = |amount: f64| (amount * 1e6).round_ties_even() / 1e6;
        let months = scale(self.months as f64);
        let own_days = scale(self.days as f64);
        let spare_days = to_six_places(months.fract() * MONTH_DAYS as f64);
        // The order of these terms decides the last microsecond, so it is PostgreSQL's.
        let spare_seconds = to_six_places((own_days.fract() + spare_days - spare_days.trunc()) * DAY_SECONDS);
        let days = own_days.trunc() + spare_days.trunc() + (spare_seconds / DAY_SECONDS).trunc();
        let micros = (scale(self.micros as f64) + spare_seconds % DAY_SECONDS * 1e6).round_ties_even();
        if micros.is_nan() {
            return Err(overflow("the interval"));
        }
        // These casts saturate, and a saturated part is out of range.
        Self::new(months as i64, days as i64, micros as i64)
    }

    /// Drops whatever is smaller than the unit.
    pub fn truncated(self, unit: Unit) -> Self {
        match unit.length() {
            Length::Micros(length) => Self { micros: self.micros / length * length, ..self },
            Length::Days(length) => Self { days: self.days / length * length, micros: 0, ..self },
            Length::Months(length) => Self { months: self.months / length * length, days: 0, micros: 0 },
        }
    }

    /// Rounds to so many decimal places of a second.
    pub fn rounded(self, places: u32) -> Result<Self> {
        Self::new(self.months, self.days, round_micros(self.micros, places))
    }
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(interval: IntervalMonthDayNano) -> Self {
        Self { months: interval.months.into(), days: interval.days.into(), micros: interval.nanoseconds / 1000 }
    }
}

impl From<Interval> for IntervalMonthDayNano {
    fn from(Interval { months, days, micros }: Interval) -> Self {
        debug_assert!(Interval::new(months, days, micros).is_ok(), "an interval is checked before it is stored");
        Self::new(months as i32, days as i32, micros * 1000)
    }
}
