# S-88: Three small faults of rows and of JSON

**How it showed.** An independent review of [S-50](s-50-rare-forms-of-other-projects-tests.md) found these.
- Its new refusal also met `(r).f1` of `ROW(id, some_json)`, and any other field in that query, which had been right.
- `SELECT doc FROM t UNION SELECT '{}'` failed with `42883`, and **with `EXCEPT` or `INTERSECT` it matched no row**.
- `(a, b) IN (SELECT x, y, z …)` ignored `z`, where PostgreSQL refuses it.

**Cause.** The refusal knew only that some row held `JSON`. The literal had no type. The alias that names the subquery's columns was completed like one that a client wrote.

**Fix.** A field is refused only if that position holds `JSON` in some row of the query. The literal is read in the type of the other side. That alias is completed only in a stored view.

**Test.** The cases of S-88.

**Cost.** Such an `IN` is now refused.
