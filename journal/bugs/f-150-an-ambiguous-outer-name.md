# F-150: An ambiguous outer name takes the first column (open)

**How it showed.** In a comparison with PostgreSQL around [F-145](f-145-a-merged-column-in-a-union.md). `SELECT (SELECT k) FROM (SELECT 1 AS k, 2 AS k) s` gives `1`, where PostgreSQL gives `42702`.
The same holds for `s.k`, and where the two columns come from `SELECT *` over a join. The last release has the bug too.

**Cause.** It has not been traced. The fix of [K-93](k-93-a-subquery-has-a-name-twice.md) refuses such a name in the query that reads `s`, but evidently not in a subquery of that query.

**Not fixed.** No fix has been tried. One must keep stored views with such a name readable, as [S-91](s-91-old-views-of-refused-forms.md) showed.

**Test.** `neighbours.a_name_that_an_outer_subquery_has_twice_is_ambiguous` is expected to fail.
