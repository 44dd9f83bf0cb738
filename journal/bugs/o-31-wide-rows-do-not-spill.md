# O-31: Sorts, groups and windows of wide rows fail instead of spilling

**How it showed.** A sort of 400 MB in rows of 1 kB got `53200` on a node of 1 GiB. So did nearly every sort of 400 MB that was then tried, in rows of 128 bytes to
100 kB, and from 1 kB on most queries with `GROUP BY`, `DISTINCT` or a window.

**Causes.**

- DataFusion's sort does not count the keys that it computes, and needs memory to spill that it may be refused.
- Every operator makes batches of 8,192 rows, and each partition holds a few that it cannot spill.
- A sort with a limit kept any number of rows in a heap.
- Each partition of a scan held a block, which may have 64 MB, and a fused aggregate hashed a whole block before it counted its memory.
- The governor failed a query as soon as the cache was empty, while the threads still kept hundreds of megabytes that had been freed.
- A window saw the end of a window partition only inside a batch, and kept all the texts of a partition even for `row_number()`.

**Fix.** [Our own sort](../../crates/exec/src/sorts/mod.rs) bounds every batch in bytes, and spills each key with its row. It also serves limits of more than two batches.
Scans and functions report how wide their rows are, and a query that has returned nothing yet [starts again](../../crates/sql/src/batch_rows.rs) with shorter batches.
Such a query does not fuse a grouping by text, and its windows copy the texts that no call computes with. A scan of large blocks uses fewer partitions.
The governor waits 400 ms for freed memory, but only below the stall mark.

**Rejected.** Nothing in the catalog tells a column's decoded width, and nothing at all tells a function's, so the batches cannot be sized in planning. Starting again
only after a failure comes too late for a query whose memory account has failed.

**Tests.** `wide_rows::`, `rows_come_in_the_order_of_datafusions_sort_however_often_they_spill`, `only_many_wide_rows_shorten_the_batches`, and the case.

**Cost.** Protocol version 13, for the operator and for the rows in a task's batches. A sort holds and spills its keys as well as its rows, and has not been timed against
DataFusion's. A query of wide rows repeats its work up to the point at which it met them, and all its operators then have short batches.

**Limits that stay.** Only the coordinator's own scans and functions are heard, and a join that repeats one long value can fail before they are. A join's build side, and the texts that a window's call computes with, must still fit in memory.
