# C-26: A copy starts over at any failure

**Found by** a reading of the documents, by a model.

**How it showed.** A source failed in its second table, and was resumed. It read 80,000 rows for a first table of 40,000. So a copy that took longer than the time between faults never ended. No answer was wrong.

**Cause.** A copy was read in one snapshot of the server, which ends with its connections.

**Fix.** It notes which ranges it has read, and [goes on in a new snapshot](../resuming-a-copy.md). What is left of the bug is [G-61](g-61-a-table-that-is-one-range.md).

**Test.** `an_interrupted_copy_keeps_what_it_has_read`, and the cases of `resumed_copies.py`.

**Cost.** A small change of the catalog every half second to a minute of a copy. A failed source keeps its hidden tables, and a shard that waits for its server keeps its hidden rows.
