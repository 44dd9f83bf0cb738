# A-864: A whole snapshot does not end a warning if Kafka deletes its first rows

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** Silt took every row of a snapshot, but Kafka deleted the first before the last came. The column stayed in doubt.

**Cause.** Since [Y-80](y-80-a-warning-ends-with-its-record.md), only the keys that Kafka still had were counted.

**Fix.** The rows of one blocking snapshot, less the deletes since, are a lower bound.

**What remains.** That number is not stored, so a restart loses it. An incremental snapshot has none, as nothing tells one from the next.

**Tests.** The cases of A-864 in `tests/bugs/kafka/upgraded_gaps.py`.
