# K-98: A few rare results have another type or name, and a few bad arguments are accepted

**How it showed.** In other projects' tests, `max(1)` was a `BIGINT`, and `(SELECT * FROM …)` was called `?column?`. `varchar(0)`, `float(0)` and `lead('a', 1, 2)` were accepted, where PostgreSQL refuses them.
A negative `regclass`, a `name` of over 63 bytes, `has_type_privilege` of an unknown type and `format_type` of a negative scale had other values.

**The cause.** A small integer is made an `INT` only in listed places, and results were named before a `*` could be listed. The catalogs' types are only stood in for by `TEXT` and `BIGINT`.

**The fix.** Each has PostgreSQL's rule. Two passes narrow the integers and name the subqueries. Neither runs on a stored view, which keeps its types, its names and its casts. A new view is stored with the casts and the names written out.
Silt's own names may have 255 bytes, so a cast to `name` [does not cut them in a query that asks a catalog](k-120-long-name-is-not-found.md).

**The tests.** The three cases of `corpora.py` that name it.

**The cost.** `varchar(0)`, `float(0)` and `float(54)` get `22023`, but [not in a stored default](k-122-old-default-refuses-writes.md). In stored views too, a cast to `name` cuts. In a new view, an inner query's `(SELECT * FROM …)` still needs an alias before an outer one can name it.
