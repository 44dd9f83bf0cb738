# L-114: A restore needs a damaged bitmap or key index that a job has replaced (open)

**How it showed.** It is what the fix of [A-38](a-38-restore-needs-a-replaced-bitmap.md) left. After a restart, a table fails with `XX001` for an object that no query needs.

**Cause.** A restore begins at the last checkpoint, and must know which row each later write replaced. So it needs the key index of each file of that checkpoint, and its bitmap. A later bitmap stands in only if no more of the file's rows have died.

**Fixed for key indexes.** If a replaced file's index is missing or damaged, the delta node [makes it again](../../crates/delta/src/node/reindex.rs) from the Parquet file, which is kept for just as long. That is so too for a file that was both written
and replaced since the checkpoint. It costs a read of the key and version columns, and about the memory of a job, for one file at a time.

**Fixed for the checkpoints of other tables,** as [C-21](c-21-a-damaged-table-stops-checkpoints.md).

**What is left.** An index that has markers, which only a table with a `version_column` can have, since its file lacks them. And the bitmap: a later one shows which rows are dead, but not which of them a replayed write found alive.
The restore would have to begin at the swap, which gives chunks other names and positions than the other replica's.

**An attempt that failed.** Each job stored a [repair](a-38-restore-needs-a-replaced-bitmap.md) of every bitmap that it replaced, damaged or not. The case then held. But a repair is not in the catalog, so it outlived its original, and the simulation found garbage in a cluster at rest (P59).
To retire repairs too would take a new rule in the log. It would still cost a put for each file of each job, leave the indexes with markers, and only make the loss rarer.

**Why no small fix is sure.** The lost bitmap is the only record of which rows were dead at the checkpoint. These other ways were weighed by reading, and none was built.

| way | what stands against it |
|---|---|
| Take the later bitmap, less the rows whose keys the log has touched since | A touched key may have been dead already, as when a deleted row is inserted again. The count then shows only that the guess is wrong. It takes a first pass over the log, and a file that was rewritten has no later bitmap. |
| Replay with no bitmap, or with the later one, and refuse reads until the swap | A partial update or a versioned write would find a dead row alive, or a live one dead. Its chunk then differs from the one that the job read, and whatever the swap leaves of that chunk is served. |
| Take an earlier bitmap and an earlier checkpoint's tombstones | They lack the rows that died between that checkpoint and the job, and that part of the log is gone. |
| Put the bitmaps in the checkpoint's packs too | It is a second copy, with the costs of the attempt above, and a new format. |

Each of the first two could turn an `XX001`, which ends when the object is put back, into a wrong row.

**Tests.** The cases of L-114. That of the bitmap is expected to fail.
