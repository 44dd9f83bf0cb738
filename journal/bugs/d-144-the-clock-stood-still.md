# D-144: `clock_timestamp()` stood still during a statement

**How it showed.** An independent audit found it among the listed differences. All the rows of a statement got one time, and a recursion that waited for a later one never saw it.

**Cause.** It was made a constant of its statement, as `statement_timestamp()` is.

**Fix, in part.** It is volatile, as `random()` is, and reads the clock of the node that computes each row. It never shows a time before its statement's.

**What is left.** In two places it is still read once, since a refusal would break what works today:

- A query, a view or a part of a write that calls it where [a volatile function is refused](../../docs/sql.md#where-silt-differs-from-postgresql) is planned again with one time: a view with the statement's, and the others with that of their planning.
  To refuse it there was built first, and failed ordinary queries such as `WHERE (at, k) < (clock_timestamp(), 0)`.
- `ADD COLUMN … DEFAULT clock_timestamp()` gives one time to all the rows that exist, because the catalog keeps one value for them. To rewrite the table for that was not tried.

**Tests.** The cases of D-144.

**Cost.** A condition on it no longer prunes a scan: use `now()` for that.
A query that calls it is analysed twice. Rows that several nodes compute show the skew of their clocks.

**Attack.** An independent tester ran about 200 queries and writes with it against PostgreSQL and `ca3d9625`: joins, subqueries, groupings, defaults, `MERGE`, `ON CONFLICT`, prepared statements and writes that conflict.
Views and defaults that `ca3d9625` had stored were read after an upgrade. [Three forms were refused, and the clock could go back](d-151-the-moving-clock-was-refused.md).

**Closed.** `ADD COLUMN` fills a volatile default by writing the table again, as it does a `SERIAL`. That also lifts the refusal of `random()` and `gen_random_uuid()` there. It costs what `ADD PRIMARY KEY` does, and is refused with a `version_column`.
