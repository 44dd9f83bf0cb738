# AU-8: `UNDROP` from a large saved log takes a delta node far past its memory

**How it showed.** An independent test of the fixes, by a model, wrote 32 million rows to a damaged table between two checkpoints, dropped it, and put its object back. `UNDROP` took a delta node of 1 GiB to 1,684 MiB, and had not ended after 200 seconds.

**Cause.** The fix of [KN-2](kn-2-a-damaged-table-that-is-dropped.md) applies the whole saved log to one tablet, with its keys, which never spill. A damaged table is closed to writes only at the end of a checkpoint, so one interval's writes have no bound.

**Fix.** The node looks at the keys after each span of the log. Once they pass `delta.unspillable_bytes` the statement gets `53200`, and it works on larger delta nodes. That keeps the node alive, and loses nothing.
It does not close the cause: a damaged table's writes should be priced as they enter the log. By reading, a live table that is mended replays them with no such bound.

**Cost.** That refusal.

**Test.** `damaged_history.a_saved_log_that_is_too_large_for_a_delta_node_waits_for_a_larger_one`.
