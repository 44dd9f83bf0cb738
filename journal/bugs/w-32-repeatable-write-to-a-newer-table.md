# W-32: A REPEATABLE READ write to a newer table fails with an internal error

**How it showed.** In an independent review of [W-17](w-17-repeatable-read-writes.md), `INSERT … RETURNING` gave `XX000`. Its table had a `version_column`, and had been
created after the transaction's snapshot.

**Cause.** The delta was asked for the versions of deleted keys as of a snapshot that did not have the table.

**Fix.** Such a table has none, as it has no rows.

**Test.** `repeatable_writes::they_all_read_the_rows_of_one_snapshot`.

**Cost.** None.
