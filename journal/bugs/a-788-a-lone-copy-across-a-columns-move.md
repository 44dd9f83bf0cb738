# A-788: A lone `COPY` gets `40001` across another's `ADD` and `DROP COLUMN`

**How it showed.** It is the known cost of the fix of [A-786 and A-787](a-786-writes-across-a-columns-move.md). The audit, by a model, held it against P25.

**Cause.** The `COPY` fills a column that may have been copied before it was dropped, so a commit could lose values. It cannot start over, since its input is gone.

Since [the fence](../a-fence-for-moved-columns.md), it fails even if it leaves that column empty, but no longer if the `DROP` came first.

**Not fixed.** The `ALTER` would have to wait for open writes, as in PostgreSQL. That was not tried.

**Test.** Its cases in `tests/bugs/writes/moved_nulls.py` and `straddlers.py`, which are expected to fail.
