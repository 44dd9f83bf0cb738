# A-904: An open write gets `40001` across `DROP COLUMN` and then `ADD COLUMN`

**How it showed.** An independent test of the fix of [A-786](a-786-writes-across-a-columns-move.md), by a model, kept an `UPDATE` of another column open across the two. That fix caused this.

**Cause.** The check has only the schemas of then and now, which do not say whether the `DROP` came first. An `UPDATE` writes whole rows, so it has a value for the dropped column.

**At first.** It needs the order of the `ALTER`s, from the log or the catalog, which was not tried. The manual now states the rule.

**Fix.** [The schema records the order of the two `ALTER`s](../a-fence-for-moved-columns.md), and values no longer count.

**Test.** Its case in `tests/bugs/writes/moved_nulls.py`, and the moves of `tests/races`.
