# A statement outruns its timeout while it sends one batch

This is one of the two halves of X-16. The other, a cursor that computes while its session is idle, is still open.

**How it showed.** `SELECT repeat('a', 10000000) FROM generate_series(1, 8192)` was still sending after eight times its role's limit.

**Cause.** Timeouts and cancels were tested only between batches.

**Fix.** They are also tested each time that a query's rows are flushed.

**Test.** `greedy_roles::a_statement_times_out_in_the_middle_of_a_batch`.
