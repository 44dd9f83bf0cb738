# A-601: A column that returns in a snapshot of some rows gets no warning

**How it showed.** An independent test of the fixes of Kafka sources, by a model, found the dropped column's values in the other rows.

**Cause.** Any row of a snapshot ended the memory of the drop.

**Fix.** It raises the doubt, which only a whole snapshot ends.

**Test.** Its cases in `tests/bugs/kafka/topic_mends.py`.

**Cost.** None that is known.
