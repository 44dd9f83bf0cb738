# E-5: `UNDROP` undoes a `REVOKE` and a `DROP OWNED`

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A role whose only table was dropped lost all its privileges, and could read the table after `UNDROP`.

**Cause.** A statement counted as a revocation only if it found a grant to take. A `REVOKE` in the transaction of the drop or of the `UNDROP` was missed too, since LSNs were compared with `>`, and a transaction's own edits have LSN 0.

**Fix.** Each such statement adds `NoteRevocation`, and `has_revoked_since` covers both transactions. An `UNDROP` itself no longer counts as one, which used to strip the next table's grants.

**Tests.** The cases of E-5 in `tests/bugs`.

**Cost.** A `REVOKE` that takes nothing now also makes `UNDROP` leave out grants, with its notice.
