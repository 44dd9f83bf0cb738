# W-48: RETURNING and ON CONFLICT see other rows of a WITH than their statement did

**How it showed.** In an independent review of [W-19](w-19-on-conflict-misses-with.md). With `x AS (SELECT random() AS v)`, `SET v = EXCLUDED.v - (SELECT v FROM x)` did not
store 0, and `RETURNING v = (SELECT v FROM x)` was false.

**Cause.** Each is a query of its own, which computes the `WITH` again for each batch of rows.

**Fix.** Neither may read a `WITH` query that has random values. `ON CONFLICT`, which stores what it reads, may not read one that could break a tie either.

**Test.** `write_meanings.slt`.

**Cost.** Those refusals, with `0A000`. The test is of the text, so it does not look into views. `RETURNING` may still read a query with a limit, since that is the
only way to return the columns of such a query, and is right if its order has no ties.

**Later.** [K-32](w-49-with-query-has-no-identity.md) computes such a query once, and the refusal has gone.
