# AD-5: A pinned reader that waits for dead replicas stops reads of sound tables

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** A repeatable reader scanned 70 MB of a table whose replicas were both dead. A scan of another table on that query node waited for a minute.

**Cause.** LM-10's first fix caused it. The request kept its share of the node's memory for fetches while it waited, and others queue for that in order.

**Fix.** The reader waits outside the request, as for AD-1, and joins the back of the queue for each try.

**Cost.** Others may still wait for one try, which is three seconds.

**Tests.** The two cases of sharing in `tests/bugs/delta/lasting_snapshots.py` show that no request outlasts its three seconds.
