# W-92: A `REPEATABLE READ` write read rows from before a rewrite

**How it showed.** Under racing rewrites, an `UPDATE` failed with `23502` for a `SERIAL` column that had just been added. An `INSERT … SELECT` stored a null from that column, which has never had one.

**Cause.** The rows of the old snapshot were read under the present schema. That was refused only if the key had changed.

**Fix.** It is also refused if the table has been marked as migrated since, as a rewrite that adds or converts a column does.

**Test.** The case of W-92.

**Cost.** Such a statement fails with `40001`.
