# A-7: pg_has_role gives stale answers

**Who found it.** The directed review of `d69194e`.

**How it showed.** Just after a `REVOKE` was acknowledged, `SELECT pg_has_role(…)` on another node gave the old answer.

**Cause.** A query with no table took a snapshot only for the functions on a list, which lacked this one and three others.

**Fix.** Every function that is given the catalog takes a snapshot, but for a short list of those that ignore it. So a new function is safe by default.

**Test.** The case of A-7.

**Cost.** A round trip to the log for those functions, which therefore fail while it has no leader.
