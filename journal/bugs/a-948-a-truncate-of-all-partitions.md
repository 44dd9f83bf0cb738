# A-948: An upgraded mirror misses a `TRUNCATE` of all partitions (open)

**Found by** an independent test of the fix of A-860, by a model.

**How it showed.** Three partitions shared a topic, and only the first had a known record. All were truncated at once, and the mirror kept its rows.

**Cause, by reading.** The first record counts as partial, and neither later one is of a known table, so none is the last of several.

**Open.** That fix is kept: it leaves rows and sets `error`, where A-860 removed rows in silence.

**Tests.** The cases of A-948 are expected to fail.
