# X-138: `unnest` in `FROM` gives a table's rows as one column

**How it showed.** An independent tester found it while comparing views with PostgreSQL's. There `SELECT * FROM unnest((SELECT array_agg(t) FROM t))` has the columns of `t`.
Silt gave each row as one value. So in a subquery, the name of such a column could mean one of an outer query.

**Cause.** A whole row has no names of columns outside the query that reads its table, as in F-91.

**Fix.** To list the columns, rows would need those names. So `unnest` of an array of rows [is refused](../../crates/syntax/src/dialect/set_returning.rs) in `FROM`, with `0A000`. It still works in a select list.

**Cost.** `SELECT r FROM unnest(…) r` of such an array is refused too, though its answer was right. So is a new view with it, also from a dump.

**Attack.** In about 65 queries with sets, an independent tester found ordinary `unnest`, that of several arrays, and the functions of JSON and the catalogs unchanged. Counting or reading whole rows is newly refused (D-161).

**Views.** At first a stored view, and any query that read a view, were spared so that they stayed usable. They kept the wrong answer, so they are now refused too.

**Tests.** The cases of X-138.
