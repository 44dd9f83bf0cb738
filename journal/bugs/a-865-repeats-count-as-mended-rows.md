# A-865: Repeats from before a doubt count as mended rows

**Found by** an independent test of Kafka mirrors across the upgrade, by a model.

**How it showed.** Connect sent the changes from before a column's drop again. After a snapshot of one row, `error` was clear, and two rows were still wrong.

**Cause.** `RowCensus::sent_rows` counts every key after the doubt's offset, even if its record was dropped as a repeat.

**It is open.** The count would need each partition's mark at the doubt, which is not stored. No fix was tried.

**Tests.** The cases of A-865 in `tests/bugs/kafka/upgraded_gaps.py`.
