# US-5: `array_agg` in a window gets `53200` on 10,000 short rows

**It is not fixed yet.**

**Who found it.** An independent test of a billing business's reports, by a model, at `89f9c351`.

**How it shows.** `array_agg(page) OVER (PARTITION BY id % 5000)` makes 10,000 arrays of two short texts, and fails on a node of 2 GiB every time. A thousand rows pass.

**Cause,** as read. `exec/src/windows/results.rs` counts each result's size three times, and a result that is a slice seems to be charged for its whole batch.

**Case.** `ordinary_reports.small_arrays_in_a_window_fit`, which is expected to fail.
