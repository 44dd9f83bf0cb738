# A-703: A view of `pg_stat_activity` shows a dropped namesake's past rows

**How it showed.** An independent test of the core, by a model, read them under `silt.as_of` as a new role of the same name. The view took its reader's name from the list of sessions.

**Cause.** That list gives today's names in a query of the past. The check of A-685 covered only the catalogs of roles and rights.

**Fix.** In a user's view of the past, every other system table is refused if the reader's or the login's present name was then another's. That also covers a role which was renamed to it.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py`.

**Cost.** Such a reader also gets `42501` from views of system tables that show no name.
