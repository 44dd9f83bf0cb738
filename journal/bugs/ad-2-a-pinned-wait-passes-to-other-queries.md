# AD-2: A pinned snapshot's wait passes to other queries, and adds up

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** With both replicas dead, a plain query waited for as long as a repeatable reader of its table. Six such readers waited one after another.

**Cause.** LM-10's first fix caused it. The wait was inside a request that queries share, and each reader whose turn came began a new one.

**Fix.** Requests give up after three seconds again. Each pinned reader has its own deadline, as for AD-1.

**Cost.** None. By reading, a query can still wait with a pinned one if it shares something that is built from those requests, such as a summary.

**Tests.** The two cases of sharing in `tests/bugs/delta/lasting_snapshots.py`.
