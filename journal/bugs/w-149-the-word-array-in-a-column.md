# W-149: ADBC and Polars could not make a table with a list

**How it showed.** An independent tester of clients found it. `adbc_ingest` sends `CREATE TABLE … ("a" int4 ARRAY)`, which got `42601`.

**Cause.** The parser lacks the standard's spelling of an array type.

**Fix.** In `CREATE TABLE` it becomes `int4[]`. The lesser faults of that report are [L-192](l-192-rare-requests-of-drivers.md).

**Test.** The case, against PostgreSQL.

**Cost.** None.

**The attack.** An independent tester tried 15 statements with `ARRAY` in types, checks, defaults, names and queries, and found no regression.
