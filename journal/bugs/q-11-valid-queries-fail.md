# Q-11, N-22, S-10, S-11: Valid queries panic or give `XX000`

**Who found it.** The directed review of `d69194e` found Q-11.

**How it showed.** These failed: a repeated sort key under `DISTINCT ON` or a correlated `LIMIT 1`; a window with a key such as `a + 1 > b`; a
correlated subquery above a union of `INT` and `BIGINT`; and a huge frame offset. So did `EXISTS (SELECT FROM t) OR …`, and a spread `min(x ORDER BY
y)` of some types.

**The cause.** Each is a fault of DataFusion's. Its aggregates expect distinct sort keys. It cannot tell that rows are sorted by a comparison of
computed values. An outer reference keeps the type of a union's first side. It adds to an offset without a check, expects a column of each subquery,
and miscounts the state of an ordered `min`.

**The fix.** Repeated keys are dropped from an aggregate's order, and `min` and `max` lose theirs. A window's harder keys are computed in a projection
below it. Silt unnests such a correlated subquery itself. An offset that is not a `BIGINT` gives `22003`, as in PostgreSQL. A subquery of `EXISTS` is
given a column.

**The test.** `orderings.slt`, `lookalikes.slt`, `filters.slt` and `windows.slt`.

**The cost.** A correlated subquery above a union of mixed types may read its outer rows twice.
