# X-138: `unnest` in `FROM` gives a table's rows as one column (open)

**How it showed.** An independent tester found it while comparing views with PostgreSQL's. There `SELECT * FROM unnest((SELECT array_agg(t) FROM t))` has the columns of `t`.
Silt gives each row as one value. So in a subquery, the name of such a column may mean one of an outer query.

**Cause.** A whole row has no names of columns outside the query that reads its table, as in F-91.

**Why it is open.** To list the columns, rows would need those names. A refusal was weighed, but would also take away `SELECT r FROM unnest(…) r`. Neither has been tried.

**Test.** The case, which is expected to fail.
