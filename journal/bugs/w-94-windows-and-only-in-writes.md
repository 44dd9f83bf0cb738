# W-94, W-95: A write took a window function, and did not take `ONLY`

**How it showed.** `UPDATE t SET n = row_number() OVER ()` was accepted, as were windows in `MERGE`, `ON CONFLICT` and `RETURNING`. A write computes some of those for a batch of rows at a time, or again for
the rows of a conflict, so the window need not see all its rows. And `UPDATE ONLY t` failed with `42P01`.

**Cause.** The expressions become a select list, where a window is allowed. `ONLY` was skipped after `FROM` and `JOIN` alone.

**Fix.** Such a window fails with `42P20`, as in PostgreSQL. `ONLY` is skipped after `UPDATE` and `USING` too.

**Tests.** The cases of W-94 and W-95.

**Cost.** That refusal. A window may still stand in a subquery.
