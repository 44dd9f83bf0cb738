# A-685: A view of `enabled_roles` shows a dropped namesake's past rows

**How it showed.** An independent test of the later fixes of transactions, by a model, read them as a new role of the same name.

**Cause.** Only the functions that give the reader's name refused a namesake.

**Fix.** So do the catalogs of roles and rights.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py`.

**Cost.** None.
