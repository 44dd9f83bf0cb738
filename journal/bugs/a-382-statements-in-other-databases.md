# A-382: Statements in other databases have every table copied

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** It took a logged `ROLLBACK`, DDL under `SET STATEMENT`, or `CREATE DATABASE` beside a database with a hyphen.

**Cause.** The first two passed for statements in place of rows, and a name with a hyphen was taken to be in every text.

**Fix.** A rollback concerns only its transaction's tables. `SET STATEMENT` is judged by what follows `FOR`. Such a name is searched for. `CREATE UNIQUE INDEX` is passed over too.

**Test.** The cases of A-382 in `tests/bugs`.

**Cost.** None.
