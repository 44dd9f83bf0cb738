# C-8: A Kafka shard's older rows lacked a new column's default

Found by a review of sources, by a model, and shown by an independent test. They were null after `ADD x int NOT NULL DEFAULT 7`.

**Cause.** A column's backfill would have reached the other shards' rows, so it was left out.

**Fix.** The shard's rows are filled in, in pieces, as for Y-8.

**Test.** The cases of C-8 in `tests/bugs`.

**Cost.** The source's other tables wait meanwhile.
