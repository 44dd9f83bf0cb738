# L-77: Rows are folded into a store that has restarted without its disk

**How it showed.** An independent review restarted the S3 store with an empty bucket of the same name, and later with its disk again. Folds and checkpoints had gone on meanwhile, and the cluster did not start again.

**Cause.** It is [L-58](l-58-unmounted-folder.md), whose fix covered only folders. The leader began its line again in the empty bucket, so every later check passed.

**Fix.** A store that has neither the object `cluster` nor any mark counts as away. The leader asks that before it begins a line, and so does each job, checkpoint and bulk load, between its puts and telling the log.

**Test.** The case of L-77.

**Cost.** One small read for each job, checkpoint and bulk load. Cold reads give `XX001` while the bucket is empty. A store that loses its disk between two requests of one operation, or has it back
before the check, could still lose what it acknowledged. That was part of [L-78](l-78-an-endpoint-that-moves.md).
