# X-35, X-36: Ordinary sessions fill the budget for long rows and unnamed statements

**How it showed.** An independent review of the fix of X-8 had forty sessions each insert and return 3 MB on a node of 1 GiB. They stood still, and one failed
every 30 seconds (X-35). A pool whose sessions had each run one long statement could run no more of them (X-36). Both worked before that fix.

**Cause.** Parameters and rows had one budget, so every session held the first while it waited for the second. An idle session keeps its unnamed statement, which
counted in the same budget for ever.

**Fix.** Rows have a budget of their own, whose holders wait only for their clients. When more than a sixth of the budget for unnamed statements
is in use, a session drops its own at the next `Sync`, if that is longer than 64 KiB and has been bound.

**Tests.** `greedy_roles::a_long_row_does_not_wait_for_the_memory_of_long_parameters` and `the_idle_sessions_of_a_pool_leave_room_for_long_statements`.

**Cost.** `postgres.session_bytes` is half as large again, so that each of its three parts is as large as each of the two was. On a busy node, a client that binds
a long unnamed statement again after a `Sync` gets `26000`, where PostgreSQL would keep it. A named statement is never dropped.
