# K-130, K-131: A frame of days is wrong where the clocks change

**How it showed.** Random window functions were compared with PostgreSQL in several time zones. In New York, `sum(n) OVER (ORDER BY at RANGE '1 day' PRECEDING)` took in too many rows if the bound of
a frame was a local time that the zone skips or repeats. With `FOLLOWING`, all the later rows of the partition were wrong too (K-130). And a frame from `'1 month'` to `'30 days' PRECEDING` panicked, in any zone (K-131).

**Cause.** DataFusion has Arrow add the offset to the key. Arrow fails for such a local time, and DataFusion takes any failure for an overflow, and so for no bound. It also assumes that no frame ends before it starts.

**Fix.** [`calendar_frames.rs`](../../crates/exec/src/windows/calendar_frames.rs) finds these frames, with the arithmetic of `+`. A key in local time would have been simpler, but it is out of order in the repeated hour.

**Tests.** The two cases of `calls.py` that name them.

**Cost.** At first such a window held a whole partition in memory. That was [K-150](k-150-a-rolling-window-runs-out-of-memory.md).
