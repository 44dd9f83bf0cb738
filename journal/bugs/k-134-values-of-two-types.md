# K-134, K-135: Values of two types meet in the narrower one

**How it showed.** Each pair of related types was tried in forty places where two values meet, and compared with PostgreSQL.

- `f IN (SELECT d …)`, `ANY` and `ALL` rounded a float to a decimal, or an integer to a `REAL`. So `1e-20` equalled `0`, and `1e20` was an error. So was `9999-12-31`, between dates and timestamps (K-134).
- A `DATE` and a `TIMESTAMPTZ` made a `TIMESTAMP` in `VALUES` and in `lag`. Arrays of floats and of decimals made an array of decimals. `EXCEPT` and `nullif` kept a `REAL` that should have been widened (K-135).

**Cause.** These places were left to DataFusion's rules, which those of operators and of `CASE` had replaced.

**Fix.** A subquery compares in the type that `=` would use. The rules for a common type now reach into arrays, and cover the other pairs.

**Tests.** The two cases of `calls.py` that name them.

**Cost.** A stored view with such a column gets the wider type too.
