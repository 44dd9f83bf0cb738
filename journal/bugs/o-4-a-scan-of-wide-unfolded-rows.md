# O-4: A scan of wide unfolded rows takes both delta nodes past their memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** `SELECT sum(length(doc))` of 600 MB of unfolded rows asked for all of them in one call.

**Cause.** Text in a chunk was taken to be 16 bytes a value, so batches and permits were far too large.

**Fix.** A chunk's description has the size of its widest column, and batches, permits and warming go by that. A size for each column was
rejected, because it would take too much memory in tables of many columns.

**Test.** The case `a_scan_of_wide_unfolded_rows_keeps_delta_nodes_within_their_memory`.

**Cost.** A field in two messages. Narrow text beside a wide column is fetched in smaller batches. Replies are bounded by each reader's
permits, and not on the delta node, so many query nodes that read wide rows at once can still add up.
