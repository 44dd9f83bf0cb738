# WR-4: After an `UPDATE`, a block saw half of another transaction

**How it showed.** An independent test, by a model, updated one account in a block while another client moved money out of it. A sum in the block was then 340, where it had always been 300. If the money went back, the block committed that sum.

**Cause.** The block laid whole rows, computed from an old snapshot, over each new one. They were checked only at the commit.

**Fix.** Before a statement reads through such changes, it makes [the same check](../real-writes.md) as the commit, and fails with `40001`.

**Cost.** One call to the leader for such a statement, if the table has been written since the last check.

**Test.** `a_block_reads_nothing_through_a_write_that_another_has_overtaken` in `tests/bugs/writes/raced_rows.py`, and the random races of `random_races.py`.
