//! Dates, times, timestamps and intervals.

use super::List;
use crate::functions::signature::Type::{self, *};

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
    list.operator("+ -").native(&[Date, Timestamp, TimestampTz, Time, Interval], &[Interval]).native(&[Date], &[Int4]);
    list.operator("+")
        .native(&[Interval], &[Date, Timestamp, TimestampTz, Time])
        .native(&[Int4, Time], &[Date])
        .native(&[Date], &[Time]);
    list.operator("-").native(Type::INSTANTS, Type::INSTANTS).native(&[Time], &[Time]).native_prefix(&[Interval]);
    list.operator("* /").native(&[Interval], &[Float8]);
    list.operator("*").native(&[Float8], &[Interval]);

    list.postgres("now current_timestamp current_date current_time");
    list.postgres("statement_timestamp transaction_timestamp clock_timestamp localtimestamp").planned();
    list.postgres("date_part date_trunc date_bin make_date make_time to_char to_date to_timestamp timezone");
    list.postgres("extract").calls("date_part");
    list.extension(
        "to_timestamp_seconds to_timestamp_millis to_timestamp_micros",
        "The `TIMESTAMP` that is so many of these units after 1970.",
    );
    list.internal("as_time round_time interval_epoch interval_micros interval_mul interval_div known_in_zone");
    list.refused("today datepart datetrunc date_format from_unixtime to_unixtime to_local_time to_time");
    list.refused("to_timestamp_nanos");
}
