# K-120: A long name is not found in a catalog after a cast

**How it showed.** In an independent review of [K-98](k-98-more-rare-values.md), a table's name of 70 bytes found no row of `pg_class` if it was cast to `name` in a subquery, a `WITH` or an `unnest`.
`has_table_privilege` and `regclass` said that there was no such table. And `relname::varchar` was described as `TEXT`, and `has_type_privilege` knew neither `timetz` nor `varbit`. All had been right.

**Cause.** The cast cut the name at 63 bytes, unless a catalog's column stood in the same expression. To follow such a column, its type was kept through every cast to a string.

**Fix.** Nothing is cut in a query that reads a catalog, or calls a function that looks a name up. The short names of the two types are known.

**Tests.** The two cases of `corpora.py` that name it.

**Cost.** In such a query, a long text that is no name also stayed whole, until [D-145](d-145-a-cast-to-name-beside-a-catalog.md).
