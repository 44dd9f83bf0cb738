# Q-104: A side of a set operation failed if a wildcard gave it one name twice

**How it showed.** This is the `XX000` that [S-100](s-100-more-rare-forms-that-fail.md) could not repeat: `SELECT DISTINCT * FROM a JOIN b … UNION SELECT DISTINCT * …`, where
both tables have an `id`. `INTERSECT` and `EXCEPT` got `42702` or `42703`.

**Cause.** DataFusion renames the second column in the union's schema, or in an alias that it adds, but not in what refers to it.

**Fix.** The wildcards of such a side are spelled out, and the repeated name gets the suffix that a listed column would have. Stored views are planned as before, since their
columns must keep their names.

**Test.** `union_sides.slt`.

**Cost.** None.
