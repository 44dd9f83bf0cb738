# S-87: A subquery or a function in `FROM` cannot name the row of an outer table

**How it showed.** `SELECT … FROM t, jsonb_each_text(to_jsonb(t))`, the usual way to turn columns into rows, failed with `42703`. So did a bare `t` in any subquery.

**Cause.** Whole rows were spelled out only in the `SELECT` that reads the table, and a function in `FROM` is planned as a subquery.

**Fix.** They are also spelled out in a subquery, unless some table or column anywhere in it has that name (`dialect/inner_names.rs`). Only queries that failed are changed.

**Test.** The case of S-87.

**Cost.** None. A subquery that has the name in one part and means the outer row in another still fails.
