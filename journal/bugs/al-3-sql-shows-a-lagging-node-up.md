# AL-3: `silt.nodes` says `up` for a node that is far behind (open)

**Found by** an independent attack on the fix of MV-4, by a model.

**How it showed.** A link lost large packets, so heartbeats passed and the log did not. The node said `starting`, and `silt.nodes` said `up`.

**Cause.** That table shows the state that a heartbeat puts in the catalog, which is set once.

**Fix.** Not fixed yet. To report `starting` there would also move tablets and queries away from a node that is only busy, which needs a run under overload first. The other way is a flag in the heartbeat that only that table reads.

**Test.** Its case in `tests/bugs/log/readiness.py`, which is expected to fail.
