# D-54: A transaction saw both the old and the new row of an old `JSONB` key

**How it showed.** In a test of the fix of K-41, a transaction deleted a row and still read it. After an `UPDATE` it read both versions. The commit itself was right.

**Cause.** A transaction's reads leave out the stored rows whose keys it has changed, by a join. One side of that join was `JSONB`, and so was matched by its value, and the other had been cast to text.

**Fix.** Both sides are text.

**Test.** `upgrades::an_old_jsonb_key_gets_no_second_row`.

**Cost.** None.
