# AL-5: A log node with a hung disk, and a query node without the catalog, stay ready

**Found by** an independent attack on the fix of MV-4, by a model.

**How it showed.** A follower that had synced nothing for 15 s was ready, and so was a query node whose download of the catalog could not arrive.

**Cause.** A follower applies what others have committed, synced or not. A query node was asked only whether it heard the leader.

**Fix.** A log node goes by the lesser of what it has applied and synced, and a query node by the LSN of its catalog.

**Test.** Its cases in `tests/bugs/log/readiness.py`.

**Cost.** None that is known.
