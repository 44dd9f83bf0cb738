# K-98: A few rare results have another type or name, and a few bad arguments are accepted (open)

**How it showed.** In other projects' tests, `max(1)` is a `BIGINT`, and `(SELECT * FROM …)` is called `?column?`. `varchar(0)`, `float(0)` and `lead('a', 1, 2)` are accepted, where PostgreSQL refuses them.
A negative `regclass`, a `name` of over 63 bytes, `has_type_privilege` of an unknown type and `format_type` of a negative scale have other values.

**The cause.** A small integer is made an `INT` only in listed places, and results are named before a `*` can be listed. The catalogs' types are only stood in for by `TEXT` and `BIGINT`.

**What was tried.** Nothing yet. `array_agg(DISTINCT 1 ORDER BY 1)` needs its argument and its key to stay alike, and a stored view may have such a cast.

**The tests.** The three cases of `corpora.py` that name it.
