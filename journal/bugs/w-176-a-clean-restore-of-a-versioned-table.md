# W-176: `pg_restore --clean` fails over a table with a `version_column`

**How it showed.** An independent tester of [L-170](l-170-a-dump-of-a-versioned-table.md) restored a dump of such a table over itself. The `DROP CONSTRAINT` of its key got `0A000`.
A restore that goes on after errors still ends with the right table. One that stops, as with `--single-transaction`, restores nothing.

**Cause.** A clean restore drops each key before its table. Dropping a key rewrites the table, which would forget its deletes, and a version needs a key.

**Why it is open.** The statement cannot know that the table is about to be dropped, and to accept it but keep the key would be a wrong answer. No fix was tried.

**Test.** A case in `tests/bugs/dumps/restores.py`, which is expected to fail.
