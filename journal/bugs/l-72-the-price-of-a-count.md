# L-72, L-73, L-74: Counting an upsert makes writes fail or stall

An independent review of [K-23's fix](k-23-ignored-upsert-is-returned.md) found three things that had worked before it.

**L-72.** On a query node that could not reach the delta nodes, every write to a table with a `version_column` took two seconds, and failed if `statement_timeout` was shorter.
Now it waits for at most half of the time that its statement has left. After one late answer, a task waits for that table's delta nodes, and its writers do not.

**L-73.** The versions of an open transaction's keys took up to half of `txn.working_bytes`, so another session's large write got `54000`. They now have a budget of their own.

**L-74.** Each `ROLLBACK TO` forgot all of those versions, and the next write read the whole transaction again. A loop with a savepoint for each row took quadratic time. A rollback now undoes only its own part,
unless it undoes DDL.

**Tests.** The cases of L-72, and `versions::counting_takes_no_memory_from_other_writes`. No test asserts on speed, so L-74 has only more rollbacks in `an_upsert_that_a_higher_version_outranks_is_not_counted`.

**Cost.** The new budget is a third of `txn.working_bytes`, and comes on top of it. So a count gives up, with its notice, at two thirds as many keys as before, or a third after a savepoint.
