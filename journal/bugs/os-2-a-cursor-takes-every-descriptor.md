# OS-2: One idle cursor takes every file descriptor of the query nodes

**Who found it.** An independent test, by a model, which followed other projects' bug reports.

**How it showed.** A role read one row of a join whose keys were nearly all the same, and left its cursor open. Both query nodes reached their limit of 4,096 descriptors within 12 s, and nobody could log in.

**Cause.** DataFusion's exchange takes input for as long as any of its outputs is empty, so it spills all that the busy one has not read. To avoid a deadlock of its spill pool, Silt has it make a file for each batch. Each file stayed open until it was read.

**Fix.** [A spill file](../../crates/exec/src/runtime/spill.rs) is open only during one read or write, whichever operator made it. That alone would have left memory as the next thing to run out: by the sizes of the types, a file takes about a kilobyte,
in pieces too small for a query's account, and 32 GiB of such batches are a million files. So files are also counted against a budget, of which each role has a share.

| other option | why not |
|---|---|
| Longer files | They bring the deadlock back, until DataFusion is upgraded. Sorts and joins would still hold a descriptor for each file. |
| One file for each task, with an allocator inside it | A role's many cursors would still hold a descriptor each, and freed space needs holes, which not every file system has. |
| Make the exchange wait | A merge that wants the empty output first would wait for ever. |

**Cost.** One `open` and `close` for each block of up to 128 KiB, which was not timed. A query that needs more files than its role's share gets `53100`. The idle cursor's query still runs to its end, into the spill folder.

**Test.** `skewed_exchanges.spill_files_take_no_descriptors`, and `spill::tests::one_role_leaves_files_for_the_others`.
