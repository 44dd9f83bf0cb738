//! The Rust types that stand for SQL's in the signature of a function, and how each is read from and written to Arrow.

use std::convert::identity;
use std::rc::Rc;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, PrimitiveArray, StringViewArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType, Time64NanosecondType,
    TimestampMicrosecondType,
};
use silt_core::Result;

use crate::functions::rowwise::typed::{SqlTyped, TypedInput, TypedOutput};
use crate::functions::signature::Type;
use crate::types::TimeZone;
use crate::types::calendar::{check_date, check_timestamp, unless_infinite};
use crate::types::interval::Interval;

/// Days since 1970-01-01.
#[derive(Clone, Copy, Default)]
pub(super) struct Date(pub i64);

/// Microseconds since midnight.
#[derive(Clone, Copy, Default)]
pub(super) struct Time(pub i64);

/// A `TIMESTAMP`: what a clock shows, in microseconds since it showed 1970-01-01 00:00.
#[derive(Clone, Copy, Default)]
pub(super) struct Timestamp(pub i64);

/// A `TIMESTAMPTZ`: microseconds since 1970-01-01 00:00 UTC.
#[derive(Clone, Copy, Default)]
pub(super) struct Instant(pub i64);

impl Date {
    #[inline]
    pub(super) fn new(days: i64) -> Result<Self> {
        check_date(days).map(Self)
    }
}

impl Timestamp {
    #[inline]
    pub(super) fn new(micros: i64) -> Result<Self> {
        check_timestamp(micros).map(Self)
    }

    pub(super) fn in_zone(self, zone: &TimeZone) -> Result<Instant> {
        unless_infinite(self.0, || Ok(zone.from_local(self.0))).map(Instant)
    }
}

impl Instant {
    #[inline]
    pub(super) fn new(micros: i64) -> Result<Self> {
        check_timestamp(micros).map(Self)
    }

    #[inline]
    pub(super) fn local(self, zone: &TimeZone) -> Timestamp {
        Timestamp(zone.to_local(self.0))
    }
}

macro_rules! primitive {
    ($ty:ty, $sql:ident, $primitive:ty, $read:expr, $write:expr) => {
        impl SqlTyped for $ty {
            const TYPE: Type = Type::$sql;
        }

        impl TypedInput for $ty {
            fn read(array: &ArrayRef, _: Option<&NullBuffer>) -> Result<Vec<Self>> {
                Ok(array.as_primitive::<$primitive>().values().iter().copied().map($read).collect())
            }
        }

        impl TypedOutput for $ty {
            fn write(values: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
                let values: Vec<_> = values.into_iter().map($write).collect();
                Ok(Arc::new(
                    PrimitiveArray::<$primitive>::new(values.into(), nulls).with_data_type(arrow_type::<Self>()),
                ))
            }
        }
    };
}

primitive!(Date, Date, Date32Type, |days| Self(days.into()), |date| date.0 as i32);
primitive!(Time, Time, Time64NanosecondType, |nanos| Self(nanos / 1000), |time| time.0 * 1000);
primitive!(Timestamp, Timestamp, TimestampMicrosecondType, Self, |timestamp| timestamp.0);
primitive!(Instant, TimestampTz, TimestampMicrosecondType, Self, |instant| instant.0);
primitive!(Interval, Interval, IntervalMonthDayNanoType, Self::from, Self::into);
primitive!(i32, Int4, Int32Type, identity, identity);
primitive!(i64, Int8, Int64Type, identity, identity);
primitive!(f64, Float8, Float64Type, identity, identity);

pub(super) fn arrow_type<T: SqlTyped>() -> DataType {
    T::TYPE.concrete().expect("a value has one type").arrow()
}

impl SqlTyped for bool {
    const TYPE: Type = Type::Bool;
}

impl TypedOutput for bool {
    fn write(values: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(Arc::new(BooleanArray::new(values.into(), nulls)))
    }
}

impl SqlTyped for Option<String> {
    const TYPE: Type = Type::Text;
}

impl TypedOutput for Option<String> {
    fn write(values: Vec<Self>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        Ok(Arc::new(StringViewArray::from_iter(values)))
    }
}

/// An argument that SQL gives as text, such as a unit or a template.
pub(super) trait FromText: Clone + Default + 'static {
    fn from_text(text: &str) -> Result<Self>;
}

impl<T: FromText> SqlTyped for T {
    const TYPE: Type = Type::Text;
}

impl<T: FromText> TypedInput for T {
    fn read(array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<Vec<Self>> {
        let mut last = (None, Self::default());
        let read = |(row, text)| {
            if let Some(new) = text
                && text != last.0
                && nulls.is_none_or(|nulls| nulls.is_valid(row))
            {
                last = (text, Self::from_text(new)?);
            }
            Ok(last.1.clone())
        };
        array.as_string_view().iter().enumerate().map(read).collect()
    }
}

impl FromText for Rc<str> {
    fn from_text(text: &str) -> Result<Self> {
        Ok(text.into())
    }
}

impl FromText for Rc<TimeZone> {
    fn from_text(name: &str) -> Result<Self> {
        TimeZone::in_query(name).map(Rc::new)
    }
}
