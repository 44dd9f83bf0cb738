# K-165: A frame that ends `PRECEDING` lost rows whose key is null

**How it showed.** An independent review of [K-150](k-150-a-rolling-window-runs-out-of-memory.md) compared random windows with PostgreSQL. Under `RANGE BETWEEN … AND 1 PRECEDING`, a row whose key is null
has all such rows in its frame. It had only those up to the end of its batch, so counts and sums were too small. So it was for an infinite float. The last release has the bug too.

**Cause.** DataFusion takes such a frame to end before its row, and does not wait for more input. But an offset does not move a null.

**Fix.** Before such a window, a batch that ends in a null or a float is cut between two groups of peers, and the rest is joined to the next (`windows/peers.rs`).

**Test.** `calls.a_frame_that_ends_before_a_null_has_all_its_peers`.

**Cost.** Such a window holds and counts all the rows of a partition that have no key, or that have the same float, and fails with `53200` if they do not fit.
