# X-11: `EXPLAIN` shows the values that a view hides

**Who found it.** The directed review of `d69194e`.

**How it showed.** A role with `SELECT` on a view alone saw the value of the view's scalar subquery, and the last value of its sort.

**Cause.** Silt puts computed values into plans: those of subqueries, of key filters and of dynamic filters.

**Fix.** Unless the role could itself read every relation of the plan, `EXPLAIN` prints only the operators and their counts, in every format.

**Test.** `explain::explain_shows_no_value_that_a_view_hides`.

**Cost.** Such a role sees no conditions, keys or names of tables in a plan. As in PostgreSQL, it still sees how many rows each step had.
