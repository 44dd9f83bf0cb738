# WR-5: Two blocks updated one row, and both committed

**How it showed.** An independent test, by a model, guarded a booking with `UPDATE rooms SET n = n`, and the room was booked twice.

**Cause.** A conflict was forgiven if the row had the same bytes at the commit. That was meant for colliding hashes and ignored versions.

**Fix.** For such a row the commit [reads the log](../real-writes.md), which shows whether the key was really written. It does so at both isolation levels.

**Cost.** More blocks get `40001`, and a commit with such a row searches the log once.

**Test.** `a_write_of_the_same_bytes_is_a_conflict_and_an_ignored_one_is_not` and the next case in `tests/bugs/writes/raced_rows.py`, and the random races of `random_races.py`.
