# K-180: A nearer table of the same name hid an outer column from a `WITH` query

**How it showed.** One of DuckDB's tests, which `d69194e` had answered. `SELECT (WITH w AS (SELECT c + b AS n FROM u t) SELECT max(n) FROM w) FROM t` failed with `42703` if only the
outer `t` had a `b`, and the message named an alias of the planner's own. So did a recursive query that had the name of the outer table.

**Cause.** The fix of [Q-5](q-5-outer-names-captured.md) wrote `b` as `t.b`, and only then gave the two tables aliases. By SQL's rules, `t.b` is a column of the nearer one.

**Fix.** The tables get their aliases first, and the name is written with the alias (`dialect/outer_names.rs`).

**Test.** The case of K-180.

**Cost.** A query with a nested `WITH` or `LATERAL` has its syntax tree copied, and its columns listed once more.

**Attack.** An independent tester ran 34,000 random queries whose aliases, columns and `WITH` queries share a few names. The fix held. [Two older bugs](f-170-a-lateral-subquery-missed-a-name.md) showed in the same pass.
