# H-11 (C-1): A passing fault ends `UNDROP` for good

**How it showed.** An independent test of backups, by a model, found it. After slow uploads, or an absence of both replicas, `UNDROP` and `BEFORE TRUNCATE` gave `55000`.

**Cause.** The checkpoint gave up on departed tables at the third failure, whatever the error.

**Fix.** It waits. It gives a table up only if replays have met damage in the store twice, at least `fold.reply_timeout` apart, and the catalog then has the reason for `UNDROP` to show. `DROP UNSAVED TABLES` lets an operator give them up. See [Rows that only the log has](../rows-that-only-the-log-has.md).

**Test.** The cases of H-11.

**Cost.** While a departed table cannot be saved, no checkpoint finishes, and in the end writes are refused.
