# F-8, F-14: A query's spill fills the log's disk, and a full disk is an internal error

**Who found it.** The directed review of `d69194e`.

**How it showed.** With the whole cluster on one disk, one large sort made the log nodes meet `ENOSPC` and exit. The query got `XX000`.

**Cause.** Each user of scratch space had a size of its own, and none looked at the free space. Every I/O error counted as internal.

**Fix.** The spills of queries, transactions and delta nodes, the overflow and the disk cache all leave the last gigabyte of a disk, or the
last tenth of a smaller one. A query or transaction that has no room gets `53100`, also at `engine.spill_bytes`. Any other failure of a spill
file gives `58030`, as does a scan's read that the store refuses.

**Tests.** The cases of both ids, and `a_query_with_no_more_room_to_spill_is_told_that_the_disk_is_full`.

**Cost.** One more system call for each write. On a disk that is already that full, nothing spills, and the overflow cannot protect the
node's memory. Key indexes, the files of a bulk load and a local store may still take the headroom, because they are the data itself. A log node whose disk
fills then [waits for room](f-36-a-log-node-exits-on-a-full-disk.md).
