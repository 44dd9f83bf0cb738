# TU-5: An open `CLONE` commits a stale policy if another session renames a column of its subquery

**Found by** an independent test of row-level security, by a model. No release had it.

**How it showed.** The clone and the rename both committed. The clone's policy had the old text, and passed every row, as in [TU-3](tu-3-a-policy-that-returns-is-stale.md).

**Cause.** A new policy's commit depends on the definitions of the relations that it reads, but an inherited one's did not.

**Fix.** It now does, so the clone gets `40001`.

**Test.** Its case in `tests/bugs/security/stale_policies.py`.

**Cost.** A clone or an `UNDROP` can fail beside an `ALTER` of a table that its policies read.
