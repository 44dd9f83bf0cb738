# AW-2: Two blocks both committed if the row that guarded them was their own, or gone at the end

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, had two blocks upsert a row and then update it, or insert one and delete it. Both booked the room.

**Cause.** The fix of [WR-5](wr-5-two-updates-of-one-row-both-commit.md) left out the keys that an earlier step had replaced, and those with no row before or after.

**Fix.** Both exceptions are gone.

**Cost.** A block that upserts a row and then updates it gets `40001` if another writes that row.

**Test.** `a_write_of_the_same_bytes_is_a_conflict_and_an_ignored_one_is_not` in `tests/bugs/writes/raced_rows.py`.
