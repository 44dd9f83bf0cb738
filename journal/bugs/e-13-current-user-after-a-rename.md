# E-13: `current_user` keeps its old name after `ALTER ROLE … RENAME`

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A view with `WHERE note = current_user` showed the rows of the name's new holder. `current_role` also ignored `SET ROLE`, and `is_superuser` a demotion.

**Cause.** They were variables that the login set.

**Fix.** Each query takes them from its newest catalog. One that reads no relation takes no snapshot, and uses the latest that its node has seen.

**Tests.** The cases of E-13 in `tests/bugs`.

**Cost.** None.
