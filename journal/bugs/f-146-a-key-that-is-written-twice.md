# F-146: A key that `GROUP BY` has twice splits groups of equal values

**How it showed.** `GROUP BY j, j` made two groups of the `JSONB` values `1` and `1.0`, and so did `GROUP BY n, n, j`. So it was with intervals, `BPCHAR`s, and arrays and rows of floats. The last release does the same.

**Cause.** Such values are grouped by their keys. A repeated expression has only one column, but `group_by_keys` took the place of each expression for that of its column, and so left some as they were stored.

**Fix.** The repeats are dropped first.

**Test.** The case of F-146.

**Cost.** None.
