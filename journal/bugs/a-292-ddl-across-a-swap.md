# A-292: A transaction truncates the table that was swapped for the one it wrote

**How it showed.** An independent test of the fixes of answers and loads, by a model, found [U-1](u-1-a-load-across-a-swap.md) again with DDL, and after `ROLLBACK TO`.

**Cause.** DDL did not check the names, and a savepoint did not bring back those that DDL had made the transaction forget.

**Fix.** Each table that DDL changes is checked, and the names have an undo log.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
