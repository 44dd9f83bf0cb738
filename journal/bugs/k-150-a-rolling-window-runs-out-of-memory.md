# K-150: A rolling window of days runs out of memory

**How it showed.** An independent review of [K-130](k-130-frames-where-the-clocks-change.md) ran `sum(v) OVER (ORDER BY at RANGE '7 days' PRECEDING)` on three million rows in New York, on a node of 1 GiB.
It failed with `53200`, though the last release had answered it.

**Cause.** That fix found the frames of a whole window partition at once.

**Fix.** The frames are found row by row. DataFusion is given a frame in plain microseconds that is sure to hold the true one, and reads ahead and drops rows by that.
A `WindowExpr` of Silt's own would have been simpler, but DataFusion does not export a type that it needs.

**Tests.** The two cases of `calls.py` that name it. The second is for a mistake in the first attempt, which took a frame for empty once all its rows had been dropped.

**Cost.** Such a window holds up to two more days of rows on each side than its frame has, and counts a month as 31 days for that. It still holds a whole partition if its frame
starts at `UNBOUNDED PRECEDING` and it has a function that is not an aggregate, such as `first_value`.
