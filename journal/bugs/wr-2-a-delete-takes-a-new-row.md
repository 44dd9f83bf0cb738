# WR-2: A lone `DELETE` deleted a row that was inserted after it began

**How it showed.** An independent test, by a model, purged old carts while another client deleted one and inserted a new one with its key. The new cart was gone.

**Cause.** The recheck took whatever row now had the key for the old row, changed, and joined it to the old subquery. `UPDATE` did the same.

**Fix.** The repair [reads the log](../real-writes.md) for deletes of the conflicting keys, and leaves those rows out, as PostgreSQL does. A delete that its version made void does not count.

**Cost.** One search of the log in each round of such a repair.

**Test.** `a_row_that_is_inserted_again_is_another_row` and the next case in `tests/bugs/writes/raced_rows.py`, and the random races of `random_races.py`.
