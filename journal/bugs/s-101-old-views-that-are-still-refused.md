# S-101: Some old views are still refused (open)

**How it showed.** These are what [S-91](s-91-old-views-of-refused-forms.md) left. `d69194e` made and read them, and they then gave `0A000`, `0A000` and `42702`:

```sql
CREATE VIEW json_field (n) AS SELECT (r).f2::text FROM (SELECT ROW(id, '[]'::json) AS r FROM a) s;
CREATE VIEW absent_function (n) AS SELECT '1178'::regproc::text;
CREATE VIEW ambiguous (n) AS SELECT (SELECT id FROM a, (SELECT 2 AS id) b) FROM a z;
```

**Cause.** The refusals that keep these forms from giving a wrong type, text or column apply to stored views too. PostgreSQL refuses the third as well.

**Fix, in part.** The type of a row now says which of its fields are `JSON`, so the first is read.

**What is left.** The other two never had a right answer, and lifting their refusals would bring the wrong answers back. The view that S-91 saw take another column was not kept, and 60 more with a repeated name read as before.

**Test.** The cases of S-101, on a cluster that `d69194e` left. That of the last two views is expected to fail.
