# A-827: A change of key during a snapshot of several tables raises a false alarm

**Found by** an independent test of the fixes of Kafka sources, by a model. **It is open.**

**How it showed.** A key with a large text changed while a blocking snapshot read an earlier table. The rows were right, but `error` asked for a snapshot.

**Cause.** [A change of key is doubted](a-522-changes-from-before-a-snapshot.md) up to the sending of its own table's first row, which is long after the reading if other tables come first.

**Open.** No fix has been tried. The first row of the whole snapshot would be a true bound, but may be in a topic that the source lacks. Without the doubt, a stall of Debezium leaves a wrong value in silence, which is worse.

**Tests.** The cases of A-827 in `tests/bugs`.
