# K-2: An acknowledged INSERT of a generated key adds no row

**Who found it.** The directed review of `d69194e`.

**How it showed.** In a table with a `version_column`, a sequence gave a key that had been deleted at a higher version. The `INSERT` said that it had added a row, and the delta ignored it. A `MERGE` counted such inserts too.

**Cause.** The check that a generated key is new looked only for live rows, and `MERGE` compared versions only for the rows that it matched.

**Fix.** A generated key that a remembered delete outranks fails with `23505`, at the latest at the commit. If the client gave the key, `MERGE` leaves the row out and does not count it, as `ON CONFLICT DO NOTHING` does.

**Test.** `versions::an_insert_that_a_deleted_key_outranks_is_not_counted`.

**Cost.** In tables with a `version_column`, these statements look up the versions of their keys.
