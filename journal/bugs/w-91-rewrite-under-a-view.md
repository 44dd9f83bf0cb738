# W-91: A rewrite broke a view, or changed its answer

**How it showed.** After `DROP CONSTRAINT t_pkey`, a view of `SELECT id, name … GROUP BY id` failed in every query. After a column became a `CHAR(n)` or a `TEXT`, a view that compared it chose other rows.

**Cause.** The step that sets the key and the types did not pass through the check of views. That check also took all strings for alike.

**Fix.** It passes through the check, which counts a change of padding as it does a change of number.

**Tests.** The cases of W-91.

**Cost.** Those statements fail with `2BP01` until the view is dropped. PostgreSQL refuses them too. That includes converting an old `CHAR(n)` column that a view uses.
