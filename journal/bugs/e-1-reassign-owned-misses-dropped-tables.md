# E-1: After `REASSIGN OWNED`, the old owner can still undrop a table

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** The old owner undropped it and read it, and the heir could not.

**Cause.** `REASSIGN OWNED` listed only what exists, and a dropped table kept its owner.

**Fix.** It now also gives away the role's dropped and truncated tables, in the log. `DROP OWNED` gives them to whoever runs it. An `UNDROP` that is still open at any revocation fails with `40001`.

**Tests.** The cases of E-1 in `tests/bugs`.

**Cost.** That `40001` comes for an unrelated revocation too.
