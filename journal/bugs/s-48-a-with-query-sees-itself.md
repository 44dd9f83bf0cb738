# S-48: Inside a `WITH` query, its name does not mean the table

**How it showed.** The generator of colliding names found a wrong answer. In `SELECT (WITH t AS (SELECT x + 1 AS n FROM t w) SELECT max(n) FROM t u) FROM t`,
`x` was read from the outer row. `WITH orders AS (SELECT … FROM orders JOIN items USING (id))`, which is everyday SQL, failed with `42703`, and a
`NATURAL JOIN` there could join on other columns.

**The cause.** The passes that list a `FROM` clause's columns brought all of a `WITH` into scope before they visited its queries. So a table that
had the name of that query, or of a later one, was given that query's columns.

**The fix.** Each `WITH` query first gets a name that nothing else has (`dialect/with_names.rs`). Tracking which of them a walk is inside also worked, and was dropped for this.

**The test.** `hidden_names.slt`.

**The cost.** None.
