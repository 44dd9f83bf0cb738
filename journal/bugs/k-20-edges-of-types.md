# K-20: Arithmetic at the edge of a type gave another number (partly fixed)

**How it showed.** `1e308::float8 * 10` was `Infinity`, and `extract(epoch …)` lost its microseconds. `1::numeric / 3e15 * 3e15` is 0.9.

**Cause.** Arrow's floats do not fail, an epoch was a float, and a quotient has 16 places.

**Fix.** Arithmetic on floats fails with `22003` where PostgreSQL does. `extract(epoch …)` is an exact `NUMERIC`. `sum` and `avg` of floats have accumulators of Silt's own, with
the same partial states, which check each addition and each merge. Variances and the like refuse a finite float beyond 1e140, whose square could overflow.

**Test.** `common_types.slt`, and the edge cases, which have two exemptions fewer.

**Cost.** All are slower. Since arithmetic on floats may now fail, a filter that has some is moved less freely.

**What is left.** The quotient. All values of a column share a scale, so a small quotient could only be refused. That was rejected: the
remainder of an earlier rounding, as in `(1 - 1.0 / 3 * 3) / n`, is just such a quotient, and everyday ratios would fail on one row in a million.
