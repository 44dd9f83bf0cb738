# F-164: Names that mean one column, or none, were called ambiguous

**How it showed.** An independent tester found that the fix of [F-150](f-150-an-ambiguous-outer-name.md) refused rare queries which the last release answered. Each needs two tables or results with the name in question:
the `days` of `make_interval(days := 1)`, `current_schema`, a column of `(jsonb_each(…)).*` or of an outer query's `t.*`, and a key of `ORDER BY` beside `a.*, a.*` or `count(*), pg_catalog.count(*)`.

**Cause.** The check runs before the passes that spell those forms out.

**Fix.** It passes over the words that are no columns, spells out those wildcards in its own copy, and compares the results of wildcards by their tables.

**Test.** The case of F-164.

**Cost.** None.

**Attack.** An independent tester tried keywords, windows, aliases, named arguments and fields that are spelled as a column of two tables, and found nothing.
