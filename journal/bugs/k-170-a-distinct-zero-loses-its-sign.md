# K-170: A distinct zero lost its sign

**How it showed.** In an independent review of [K-153](k-151-refusals-zeros-and-microseconds.md), `sum(DISTINCT x)` and `array_agg(DISTINCT x)` of only `-0` gave `0`.

**Cause.** A lone `DISTINCT` aggregate is planned as a grouping by its argument, and such a grouping makes one key of both zeros.

**Fix.** That grouping keeps the sign of its zeros, as a written one does, and can still spill.

**Test.** `calls.an_aggregate_of_distinct_floats_keeps_the_sign_of_its_zero`.

**Cost.** A `DISTINCT` aggregate of floats, other than a count, keeps one more integer for each value.
