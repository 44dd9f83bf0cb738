# PostgreSQL's meaning on DataFusion

A query may fail, but it is never wrong. DataFusion's SQL is close to PostgreSQL's, and where they part it often
answers all the same. So the question was how to find those places, and where to put the fixes.

## Finding them

Some were read in DataFusion's source before anything ran. For the rest, about 350 statements went to Silt
and to PostgreSQL 15, and the answers were compared. The `.slt` files hold PostgreSQL's answers, except where a comment
says otherwise or PostgreSQL lacks the feature.

| query | what DataFusion 55 did | found by |
|---|---|---|
| `a RIGHT JOIN b USING (k)`, and `*` over any outer `USING` | Takes `k` from a fixed side, or from the table whose name sorts first | reading |
| `float_column > 1.5` | Casts the column to a decimal of 30 digits | reading |
| `t1 - t2 > INTERVAL '1 day'` | Compares months, then days, then time | reading |
| `OVER (w ROWS 1 PRECEDING)` | Ignored `w` | comparing |
| `x NOT IN (SELECT …) OR y`, and correlated `NOT IN` | Took null for false | comparing |
| `EXISTS (SELECT count(*) …)`, correlated | False when nothing matched | comparing |
| `(a, b) NOT IN ((1, 1))` | Took a null field for a value | comparing |
| `SELECT -s AS s … ORDER BY s + 0` | Sorted by the alias | comparing |
| `g > ANY (SELECT g FROM a)`, in a query on `a` | Compared the column with itself | comparing |
| `n::numeric(5,1) = 1.3` | Dropped the cast, and its rounding | comparing |
| `a IS DISTINCT FROM b OR c` | Read it as `a IS DISTINCT FROM (b OR c)` | comparing |
| `TABLESAMPLE`, `WITH ORDINALITY` | Ignored them | comparing |

Two later batches, of 57 and 50 queries written to be awkward, found most of the lower rows. The rate of finds had not
fallen, so more remain. [Random queries](random-queries.md) then found about fifty more.

One wrong answer was ours. `team IN (SELECT team FROM people …)` in the select list of a query on `people` was recast as
a correlated count, and DataFusion then read both sides as the same column.

## Overflow

DataFusion's `BinaryExpr` has a `fail_on_overflow` flag, but nothing in its planner sets it, and it is not serialised.
So `+`, `-` and `*` of integers become functions. The price is planning time: DataFusion finds a call's type by naming
everything below it. A sum of 1,000 terms made one test take 118 s (unoptimised build, busy machine). Reading the type
off the last operand brought that query to 2.5 s. It is still quadratic.

`sum(BIGINT)` could return `NUMERIC`, as in PostgreSQL, or fail past 64 bits. We promise that sums which overflow are
errors, and a 64-bit result is cheaper to sort and send, so it fails. It adds in 128 bits, so that failing does not
depend on the order of rows. The cost was that `sum(a) / count(*)` truncated, until [divisions were traced](random-queries.md).

## The catalogs

The plan was to use datafusion-pg-catalog. It shows no keys or precisions, and gets psql's queries through by matching
their text and by removing subqueries from select lists, which would be a wrong answer anywhere else. Ours are views in
one SQL file over four small tables, and one rule: a `SELECT` from a catalog that is always empty has no rows, so it
need not be planned. `\d`, `\d+`, `\dt+`, `\di`, `\du`, `\df` and `\l` work with psql 15. No other version, and no BI
tool, has been tried.
