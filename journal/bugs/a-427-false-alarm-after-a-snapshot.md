# A-427: A blocking snapshot amid deletes leaves a false warning

**Found by** an independent test of the warning of [Y-53](y-53-what-a-topic-cannot-show.md), by a model. `1cfe6aed` does not have it.

**How it showed.** `error` said that the snapshot lacked rows of the table, though the rows were right.

**Cause.** The table was counted once, at the snapshot's end. The deletes from just before its reading come after that.

| option | verdict |
|---|---|
| Subtract the deletes from before the snapshot's position | It failed in 2 runs of 3: a blocking snapshot has the stream's position, and not that of its reading. |
| Subtract the deletes from before its time | A delete of a row that the snapshot has would hide one that truly stays. |
| **Count the keys that are alive in the topic from the snapshot on** | It is exact. |

**Fix.** A delete from within ten minutes of the snapshot causes such a count, in `suspicions/snapshots.rs`. Until then, the second option stands in for it.

**Cost.** The warning comes five seconds later. A count reads the snapshot back, twice if it has over 100,000 rows, and the source waits. Counts are spaced to take a twentieth of its time. After 100,000 changes, the last one stands.

**Tests.** The cases of A-427 in `tests/bugs`.
