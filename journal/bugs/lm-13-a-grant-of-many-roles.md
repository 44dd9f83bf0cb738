# LM-13: One `GRANT` of a role that has thousands of others stops the whole cluster

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** `analysts` was a member of 5,500 roles. Beside `GRANT analysts TO newcomer`, other writes got `40003`, or were told that the log has no leader.

**Cause,** as read. The work is cubic, in the state machine, and is not charged for. `log/src/access.rs` walks the groups again for each role, and the walk searches a list.

**Case.** `costly_ddl.granting_a_role_that_has_many_others_stops_nobody`, which is expected to fail.
