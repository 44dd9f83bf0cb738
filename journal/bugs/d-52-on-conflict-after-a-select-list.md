# D-52: `INSERT … SELECT 1 ON CONFLICT` was a syntax error

**How it showed.** In a test of K-41, with a `SELECT` that had no `FROM` and whose last item had no name.

**Cause.** The parser took `ON` for that item's name.

**Fix.** It does not if `CONFLICT` follows.

**Test.** `write_insert.slt`.

**Cost.** None.
