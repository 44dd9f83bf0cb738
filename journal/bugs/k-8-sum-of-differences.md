# K-8: A sum of differences of times lost its hours

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two shifts of 20 hours added up to 1 day and 16 hours, which differs from 40 hours when the clocks change.

**Cause.** A difference is one length of time, and was divided into days only after it had been summed.

**Fix.** `sum` and `avg` take intervals, whose months, days and microseconds they add up apart and check for overflow.

**Test.** `equal_values.slt`, and the edge cases of aggregates.

**Cost.** These totals are slower when there are many groups, and refuse `DISTINCT`.
