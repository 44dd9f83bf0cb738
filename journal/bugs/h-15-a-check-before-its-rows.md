# H-15: The documented restore of a large dump leaves a table with a `NOT VALID` check empty

**How it showed.** An independent test of dumps, by a model, followed the three passes, and the `COPY` failed on an old row.

**Cause.** The recipe was wrong. Such a check is in `post-data` with the keys, so it came before the rows. PostgreSQL would fail in the same way.

**Fix.** The recipe leaves those checks for a fourth pass.

**Test.** Its case in `tests/bugs/history/backups_cases.py` follows the recipe.

**Cost.** One more pass.
