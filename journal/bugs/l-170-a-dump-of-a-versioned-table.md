# L-170, L-171: A dump did not restore a table with a `version_column` or a quoted `order_by`

**How it showed.** An independent tester of the operator's tools piped `pg_dump` into `psql`. The `CREATE TABLE` failed, and `psql` then took the rows for SQL, and skipped those of later tables too. A default of `-0` came back as `0`.

**Cause.** `pg_dump` adds primary keys after the rows, but a version needs a key from the start. The options listed their columns without quotes.

**Fix.** A table with a version lists its key as the option `primary_key`, which `CREATE TABLE` takes. The later `ADD CONSTRAINT` of the same key only names it. Names in options are quoted, and so is that default.

**Test.** Three cases in `tests/bugs/dumps/dumps.py`.

**Cost.** One more option. A dump that an earlier build made of such a table must still be edited.

**Attack.** An independent tester restored about 170 tables whose options name keywords and odd columns, and keys that are named, renamed or generated. All came back.
Over an existing table with a version, the `DROP CONSTRAINT` of `pg_dump --clean` is refused. `psql` goes on and restores it, unless it is told to stop at an error. That is [W-176](w-176-a-clean-restore-of-a-versioned-table.md).
