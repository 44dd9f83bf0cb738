//! Dates, times, timestamps and intervals.

use itertools::Itertools;

use super::{List, ListEntry};
use crate::functions::numbers::template::{Printed, to_char};
use crate::functions::numeric::exact;
use crate::functions::rowwise::typed::{Kernels, TypedKernel};
use crate::functions::signature::Type::{self, *};
use crate::functions::time::{clock, constructors, fields, operators, series, templates, truncation, years};

pub(super) fn list(list: &mut List) {
    list.type_names(&["date", "time", "time without time zone", "interval"]);
    list.type_names(&["timestamp", "timestamp without time zone", "timestamptz", "timestamp with time zone"]);
    list.casts(Type::INSTANTS, Type::INSTANTS);
    list.casts(&[Timestamp, TimestampTz, Interval], &[Time]);
    list.casts(&[Time], &[Interval]);
    list.casts(&[Date, Timestamp, TimestampTz, Time, Interval], &[Text]);
    list.casts(&[Text], &[Date, Timestamp, TimestampTz, Time, Interval]);

    list.operator("= <> < <= > >=")
        .native(Type::INSTANTS, Type::INSTANTS)
        .native(&[Time], &[Time])
        .native(&[Interval], &[Interval]);
    list.operator("+").typed(operators::add());
    list.operator("-").typed(operators::subtract()).native(Type::INSTANTS, Type::INSTANTS).native_prefix(&[Interval]);
    list.operator("*").typed(operators::multiply());
    list.operator("/").typed(operators::divide());

    list.postgres("now current_timestamp current_date localtimestamp localtime").planned();
    list.postgres("statement_timestamp transaction_timestamp clock_timestamp date").planned();
    list.internal("read_clock").scalars([clock::READ_CLOCK.clone()]);
    list.postgres("timezone").typed(operators::at_time_zone());
    list.postgres("age").typed(operators::age());
    list.postgres("justify_hours").typed(operators::justify_hours());
    list.postgres("justify_days").typed(operators::justify_days());
    list.postgres("justify_interval").typed(operators::justify_interval());
    list.postgres("isfinite").typed(fields::is_finite());
    list.postgres("extract").typed(fields::extract());
    list.postgres("date_part").with_year_ranges(fields::date_part());
    list.postgres("date_trunc").typed(truncation::date_trunc());
    list.postgres("date_bin").typed(truncation::date_bin());
    list.postgres("make_date").typed(constructors::make_date());
    list.postgres("make_time").typed(constructors::make_time());
    list.postgres("make_timestamp").typed(constructors::make_timestamp());
    list.postgres("make_timestamptz").typed(constructors::make_timestamptz());
    list.postgres("make_interval").typed(constructors::make_interval());
    let float = |value, digits: u32| Printed::Float { value, significant_digits: digits as usize };
    list.postgres("to_char")
        .typed(templates::to_char())
        .kernel(&[Numeric, Text], Text, exact::to_char)
        .kernel(&[Int4, Text], Text, exact::to_char)
        .kernel(&[Int8, Text], Text, exact::to_char)
        .kernel(&[Float4, Text], Text, move |call| {
            call.map2(|it: f32, text| to_char(float(it.into(), f32::DIGITS), text))
        })
        .kernel(&[Float8, Text], Text, move |call| call.map2(|it: f64, text| to_char(float(it, f64::DIGITS), text)));
    list.postgres("to_date").typed(templates::to_date());
    list.postgres("to_timestamp").typed(templates::to_timestamp()).typed(constructors::from_epoch());
    list.postgres("generate_series").typed(series::generate_series());

    for (name, unit_micros) in
        [("to_timestamp_seconds", 1_000_000), ("to_timestamp_millis", 1000), ("to_timestamp_micros", 1)]
    {
        list.extension(name, "The `TIMESTAMP` that is so many of these units after 1970.")
            .typed(constructors::from_count(unit_micros));
    }

    list.internal("extract_whole").with_year_ranges(fields::extract_whole());
    list.internal("extract_epoch").typed(fields::epoch());
    list.internal("round_time").typed(truncation::round_time());
    list.internal("from_micros").typed(series::from_micros());
    list.refused("today datepart datetrunc date_format from_unixtime to_unixtime to_local_time to_time");
    list.refused("to_timestamp_nanos current_time");
}

impl ListEntry {
    fn typed(&mut self, kernels: Kernels) -> &mut Self {
        for TypedKernel { parameters, returns, body } in kernels.0 {
            self.kernel(&parameters, returns, body);
        }
        self
    }

    fn with_year_ranges(&mut self, kernels: Kernels) {
        for TypedKernel { parameters, returns, body } in kernels.0 {
            let name = format!("{}({})", self.names[0], parameters.iter().join(", "));
            let function = years::with_year_ranges(returns.kernel(name, body));
            self.scalars([function.clone()]).delegate(&parameters, returns, function);
        }
    }
}
