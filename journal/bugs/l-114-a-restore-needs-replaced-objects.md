# L-114: A restore needs a damaged key index or bitmap that a job has replaced (open)

**How it showed.** It is what the fix of [A-38](a-38-restore-needs-a-replaced-bitmap.md) left. After a restart, a table fails with `XX001` for an object that no query needs.

**Cause.** A restore begins at the last checkpoint, and must know which row each later write replaced. So it needs the key index of each file of that checkpoint, and its bitmap. A later bitmap stands in only if no more of the file's rows have died.

**Considered, but not built.** An index could be made again from its Parquet file, except for its markers. For a bitmap, the restore would have to begin at the swap, which gives chunks other names and positions than the other replica's.

**Tests.** The two cases of L-114, which are expected to fail.
