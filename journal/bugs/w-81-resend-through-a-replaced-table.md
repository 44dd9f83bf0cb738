# W-81: A resend still showed its changes twice

**How it showed.** The resend of `CREATE TABLE u AS SELECT n + 1 AS n FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t; SELECT n FROM t` gave a value that was too high by one.
So did that of `SELECT setval(…, max(n)) FROM t` after a write.

**Cause.** [W-60](w-60-resend-sees-its-changes-twice.md) found the committed table only by its id, and `setval` runs as a write.

**Fix.** A table that the resend has made is read as the committed one of its name, if that has the same columns and the role may read it. A `setval` after a write gives no rows in a resend, like `currval`.

**Test.** `truthful_errors::a_resend_shows_no_change_twice_through_a_replaced_table_or_setval`.

**Cost.** One more request to the log for a numbered transaction with such a `setval`, and `40003` if two sendings race after it.

**What is left.** A temporary or wholly new table that a resend fills from a table that it has written holds what the resend computed.
