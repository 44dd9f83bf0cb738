# W-106: `RETURNING` showed the last row of a key that was given twice

**How it showed.** `INSERT INTO t VALUES (1, 'a'), (1, 'b') RETURNING *` gave `(1, 'b')` twice.

**Cause.** It looked each key up after the whole statement.

**Fix.** An upsert returns its own row, and a partial update its own columns with the others of the stored row.

**Test.** The case of W-106.

**Cost.** None.
