# D-24: A window that is ordered by a constant fails if its query reads no column

**How it showed.** `SELECT count(*) OVER (ORDER BY '12'::text) FROM (SELECT 1 FROM t) q` gave `22000` when its rows were in several partitions.

**The cause.** The rows are sorted and merged by that constant, and DataFusion cannot do that to rows of no columns.

**The fix.** If a window's input has no column, its constant keys are computed below it like any others (`workarounds/window_keys.rs`).

**The test.** `lesser.a_window_that_reads_no_column_can_be_spread`.

**The cost.** None.
