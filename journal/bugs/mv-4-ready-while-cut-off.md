# MV-4: A node that is cut off from the log says for ever that it is ready

**Found by** an independent test, by a model.

**How it showed.** After 20 s of missed writes, a node of each role had a `/readyz` of 200. An operator who then stopped another of that role stopped every query.

**Cause.** Readiness was set once, at the start.

**Fix.** A leader that has a quorum answers each heartbeat with the end of its log. A node is shown as up only while it has reached such an end from the last 4.5 s. That one rule covers a cut, a deposed leader, and a node that hears the leader but falls behind.
The state in its heartbeats is unchanged, so no tablet moves because of it.

**Test.** Its case in `tests/bugs/log/readiness.py`.

**Cost.** While the log has no leader, every node says 503 after 4.5 s, so a load balancer may take out all query nodes. None could answer then. A heartbeat's reply has an LSN.
