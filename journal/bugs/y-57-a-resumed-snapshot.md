# Y-57: A snapshot that goes on from its last try empties the table

**Found by** a model, in the work on A-341. `1cfe6aed` does not have it.

**How it showed.** The case sends the records of an interrupted first snapshot, and then those of one that a filter starts near its end. The first try's rows were lost, in silence.

**Cause.** The fix of [A-256](a-256-a-snapshot-begins-again.md) took every second try for a whole one.

**Fix.** The table is emptied only if the new try begins with one of the first rows of the old: in the first half of its partition, and the first 1,000.
Otherwise the rows stay, and `error` counts those that the new try lacks.

**Test.** The case of Y-57 in `tests/bugs`.

**What remains.** That is evidence and no proof. A new filter that keeps the first rows still makes the table lose the others.
