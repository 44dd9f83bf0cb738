# A-341: A snapshot of some rows in a compacted topic empties the table

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** A new copy had 3 rows of 10. `1cfe6aed` does not have it.

**Cause.** Compaction had removed the first snapshot's last record, so the second passed for a new try at an unfinished one.

**Fix.** That conclusion is drawn only if no record of the topic can have been missed.

**Test.** The cases of A-341 in `tests/bugs/cases.txt`.

**Cost.** In a compacted or trimmed topic, or after a `SKIP`, rows that are deleted between two tries at the first snapshot stay, as they did in `1cfe6aed`. Noting real holes in the offsets would narrow that.
