# X-129: One role's statements kept every thread that plans queries

**How it showed.** An independent review sent twelve statements that are [slow to plan](f-112-planning-that-goes-on.md) to a node of four cores, as an ordinary role. Every other role's query then waited until its timeout.

**Cause.** All queries begin in one pool of threads, and planning never yields. Only running is demoted.

**Fix.** The pool has one more thread, and a role other than `silt` may not use them all at once. It takes a turn for each poll, so a query that waits holds none.

**Test.** The case.

**Cost.** One more thread, and a semaphore at each poll of such a role's query.

**Not done.** Two roles together can still keep them all, as can a login that may become two. That is [A-206](a-206-two-roles-take-every-planning-thread.md). And the slow plans still take their cores.

**Attacked.** An independent tester ran 14,000 queries, writes, cursors, cancels and dropped connections of two roles, on 1, 2 and 8 threads and up to three nodes. Nothing hung, and no turn was lost.
But a role that waited for its turn [kept the permits for large queries](x-135-permits-kept-while-waiting-for-a-turn.md).
