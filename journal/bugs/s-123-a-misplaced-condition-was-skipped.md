# S-123: A misplaced condition of `ON CONFLICT` was skipped

**How it showed.** An independent review of [W-110](w-110-rare-forms-of-writes.md) wrote `ON CONFLICT (k) WHERE excluded.n > t.n DO UPDATE SET …`, with the condition before `DO` and not at the end.
PostgreSQL refuses that. Silt overwrote the rows that it was meant to spare. Any other text passed in that place too. No release had this.

**Cause.** The words between `WHERE` and `DO` were dropped unread.

**Fix.** They are parsed as an expression. As in PostgreSQL, `EXCLUDED` is `42P01` there, and a subquery `0A000`.

**Test.** The case of S-123.

**Cost.** None. The names and types in the condition are still not checked. A valid one has no effect in PostgreSQL either.
