# Z-5: The history lists DDL that was rolled back

**How it showed.** An independent test of the console, by a model, ran `DROP TABLE keepme; SELECT 1/0`. The drop was shown as the latest change, and the table existed.

**Cause.** DDL was recorded when its statement ended, and a rollback by an error left no row.

**Fix.** A session holds the record until its transaction ends or goes back to a savepoint. What was rolled back has the reason `undone`.

**Test.** The cases in `tests/bugs/operations/recorded_ddl.py`.

**Cost.** DDL is not listed while its transaction is open. All sessions together hold at most about `query_history.buffer_bytes` more.
