# E-4: A `REVOKE` does not reach a view that asks `pg_has_role`

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A view that masks a column for all but `hr` still showed it to a former member, in the past and under `REPEATABLE READ`.

**Cause.** The functions answered from the snapshot alone.

**Fix.** They ask the present too, and are true only if both agree. A view may also hide rows from the members of a role, so one that asks about a right which was gained since is refused. In the past, `pg_roles` and `pg_auth_members` show no lost power either.

**Tests.** The cases of E-4 in `tests/bugs`.

**Cost.** That refusal, which is `42501`.
