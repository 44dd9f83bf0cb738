# A-275: A query node that stops cuts transactions off after 20 s

**How it showed.** An independent test of scaling, by a model, had a busy transaction of 40 s on a node that was scaled away.

**Cause.** `postgres.drain_timeout` was 20 s, where the node has two minutes.

**Fix.** It is 90 s, which leaves 30 for the last tasks and the history of queries. `silt scale` waits for it too, if it is set above `rosters.leave_timeout`.

**Test.** The cases of A-275.

**Cost.** A client that is idle in a transaction holds up a shrink for 90 s.
