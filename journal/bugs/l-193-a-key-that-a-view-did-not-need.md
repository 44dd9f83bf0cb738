# L-193: A view that grouped by a key and an expression no longer restored into PostgreSQL

**How it showed.** An independent tester of the fix of [L-172](l-172-a-view-that-groups-by-a-key.md) found it, and that fix had caused it. PostgreSQL refused the dump of
`SELECT id, extract(year FROM day) … GROUP BY 1, 2`, and was left with a view of one row of nulls. `ca3d9625`'s dump had restored.

**Cause.** `day` counted as a column that needs the key. So `pg_dump` wrote a placeholder with Silt's types, and PostgreSQL gives a year another type.

**Fix.** Each use of a computed key is left out before the columns are counted.

**Test.** The case, which restores into both.

**Cost.** A key is still listed if the item spells the expression in another way than `GROUP BY` does, if `GROUP BY` has the alias of a plain column, or if a subquery has a column of the same name. It is missed if only a subquery that repeats the expression needs it.

**The attack.** An independent tester dumped 35 grouped views and restored them into both. It found [L-197](l-197-a-computed-key-inside-another.md) and [L-198](l-198-an-alias-that-is-a-joined-column.md).
