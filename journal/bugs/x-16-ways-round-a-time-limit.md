# X-16: Two ways round a role's time limit

**Who found it.** The directed review of `d69194e`.

**How it showed.** The query of a `DECLARE` computed with no deadline while its session was idle. And
`SELECT repeat('a', 10000000) FROM generate_series(1, 8192)` was still sending after eight times the limit.

**Cause.** Only the session kept time, only during a statement, and only between batches.

**Fix.** The session tests the timeout each time that it flushes a query's rows. Under a role's limit or the node's, a watchdog in the
query's task stops it once it has worked for that long without giving a batch or being asked for one.

One deadline for the whole cursor was rejected, because a client may take hours to fetch. So was pausing the query, whose tasks may
hold what other queries wait for.

**Tests.** `greedy_roles::a_statement_times_out_in_the_middle_of_a_batch` and `a_cursor_may_wait_but_not_work_for_longer_than_its_roles_limit`.

The watchdog first saw only its own node's cores. It now also counts the progress that workers report in their heartbeats, so it stops a
query whose batches are waiting for the client while other nodes work on. `watchdog::tests` shows that.

**Cost.** Such a query is stopped up to four seconds after its limit.
