# W-13: DateStyle is accepted and ignored

**Who found it.** The directed review of `d69194e`.

**How it showed.** After `SET DateStyle = 'ISO, DMY'`, `'01/02/2020'` was stored as 2 January. `SET TIME ZONE '-03:30:00'` had the opposite sign from `'-03:30'`.

**Cause.** Any style that began with `ISO` was accepted and forgotten. An offset with seconds went to another parser.

**Fix.** `DMY` and `YMD` are obeyed. The order travels with the session's time zone, which already reaches every reader of dates, the workers, and the
keys of cached plans and aggregates. Offsets with and without seconds are read alike. For views and defaults, see [D-20](d-20-dates-in-views.md).

**Test.** `exact_values::dates_are_read_in_the_order_that_the_session_asks_for`.

**Cost.** A zone that is sent to a worker may now have the order after its name.
