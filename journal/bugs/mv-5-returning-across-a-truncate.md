# MV-5: `RETURNING` leaves out a row that a `TRUNCATE` lets in

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** An open transaction inserted a deleted key at too low a version, and `RETURNING` rightly left it out. Another truncated the table. The commit succeeded, and stored that row. `RESTORE TABLE` did the same.

**Cause.** The commit compared the key's state before and after. The truncated tablet had dropped its markers, so both states were "never deleted".

**Fix.** The truncated tablet answers as of the earlier snapshot, by [the design](../markers-as-of-a-snapshot.md) that fixed CO-1.

**Cost.** Such a transaction now gets `40001`.

**Tests.** The two cases of `RETURNING` in `tests/bugs/delta/deleted_keys.py`.
