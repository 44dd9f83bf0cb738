# X-135: A role that waited for its turn kept the permits for large queries

**How it showed.** An independent tester attacked the fix of [X-129](x-129-one-role-takes-every-planning-thread.md). A role began a few large queries, and then one that is slow to plan.
Other roles' small queries were answered, but their large ones waited for as long as that planning took.

**Cause.** A query's own task took and gave back its permit, and that task could not run without one of its role's turns.

**Fix.** For a role that takes turns, admission is a task of its own, which needs none.

**Test.** The case.

**Cost.** One more task for each large query of a role other than `silt`.

**Not done.** A small query that waits for a turn keeps its share of the reads in flight. Nobody has tried whether enough of those can hold up another role.

**Attack.** An independent tester had two roles cancel, time out, abandon and fail large queries on one thread. No permit or task was left behind, and the finished queries were right.
