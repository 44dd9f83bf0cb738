# Q-36: A column that `USING` merges was computed from both sides

**How it showed.** An independent review of [N-18](n-18-rare-forms.md) found that `SELECT k … a JOIN b USING (k) GROUP BY a.k` had come to fail, also in stored views, if any join of
the query equated namesakes of unlike types, such as a date and a timestamp.

**Cause.** Every merged column of such a query became a `coalesce` of both sides, to get their common type.

**Fix.** It is the kept side's column, with a cast if the other's type is wider.

**Test.** `two_spellings.slt`.

**Cost.** None. Where the cast is needed, `SELECT a.k … GROUP BY k` still fails, as in PostgreSQL, though a view with it could be stored before.
