# X-18: A cross join of three series gives an internal error

**How it showed.** The query failed with `XX000` at `d69194e`.

**Cause and fix.** Its case has held since the optimizer's rules were put on a list and [nested-loop joins stopped spilling](s-4-range-join-spills.md). Which change mended it was not traced.

**Test.** `lesser.a_cross_join_of_three_series_meets_no_internal_error`.

**Cost.** None of its own.
