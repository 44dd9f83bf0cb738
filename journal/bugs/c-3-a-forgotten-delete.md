# C-3: A delete that compaction had forgotten was missed

Found by a review of sources, by a model, and shown by an independent test. After a pause longer than `delete.retention.ms`, a deleted row stayed.

**Cause.** Nothing compared the pause with that setting.

**Fix.** Each position has the time up to which it has every record. A hole in the offsets stops the source if that time is older than the setting.

**Test.** The cases of C-3 in `tests/bugs`.

**Cost.** An idle topic is committed 16 times in each `delete.retention.ms`. Reading the setting needs `DESCRIBE_CONFIGS`.
