# C-4: Deleted rows came back after a crash of Kafka Connect

Found by a review of sources, by a model, and shown by an independent test. 9,800 of 10,000 deleted rows were visible until the repeats ended.

**Cause.** Every record was written, whatever its position.

**Fix.** Each partition has [a mark](../ordering-kafka.md), which is committed with its offset.

**Test.** The cases of C-4 in `tests/bugs`.

**Cost.** Each record's `source` is parsed apart from its row, and a commit has about ten more numbers for each partition that moved.
