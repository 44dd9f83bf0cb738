# K-96: A cross join of three small series runs out of memory

**How it showed.** In DuckDB's tests, a cross join of 10,000, 5 and 5 numbers failed with `53200` on a node of 2 GiB.

**The cause.** A cross join makes a batch for each row of its left side. The join above kept 10,000 batches of five rows, and was charged several kilobytes for each.

**The fix.** `join/src/small_batches.rs` merges the small batches that are ready at once.

**The test.** `corpora.a_cross_join_of_a_long_series_and_two_short_ones_fits_in_memory`.

**The cost.** Small batches are copied once more.
