# A-903: An open insert of a null is missed by a migration that turns nulls into values

**How it showed.** An independent test of the fix of [A-786](a-786-writes-across-a-columns-move.md), by a model, kept an insert of a null open across `ADD is_live`, `UPDATE … SET is_live = deleted_at IS NULL` and `DROP deleted_at`. It committed with a null in `is_live`, as it does in `1cfe6aed`.

**Cause.** A null is taken for nothing to lose, which holds only if the copy maps null to null.

**At first.** Refusing every null would bring A-786 back. A change does not say whether its statement named the column, and an omitted one would be missed just as well. No other way was tried.

**Fix.** [The schema records the order of the two `ALTER`s](../a-fence-for-moved-columns.md), and values no longer count.

**Test.** Its case in `tests/bugs/writes/moved_nulls.py`, and the moves of `tests/races`.
