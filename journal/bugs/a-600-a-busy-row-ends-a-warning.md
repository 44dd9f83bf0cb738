# A-600: A snapshot ends a warning while a busy row keeps a wrong large value

**How it showed.** An independent test of the fixes of Kafka sources, by a model, updated one row throughout an incremental snapshot.

**Cause.** Debezium leaves such a row out, and its updates lack the value but count as mending it.

**Fix.** Such an update no longer counts, where keys are told apart.

**Test.** Its cases in `tests/bugs/kafka/topic_mends.py`.

**Cost.** Such a table may need a blocking snapshot.
