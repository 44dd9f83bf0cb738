# J-11: `IF NOT EXISTS` fails for the name of a sequence

**How it showed.** An independent test of transactions and DDL, by a model, got `42P07` from `CREATE TABLE IF NOT EXISTS`, where PostgreSQL skips it.

**Cause.** Only tables and views counted as existing.

**Fix.** A sequence counts too, for materialized views as well. The commit relies on the definition of its table.

**Test.** Its cases in `tests/bugs/writes/straddlers.py`.

**Cost.** None.
