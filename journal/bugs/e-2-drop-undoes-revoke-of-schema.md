# E-2: Dropping a table undoes a `REVOKE` on its schema

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** An owner who had lost `USAGE` read and cloned the table's past once it was dropped.

**Cause.** The engine skipped its checks for a table that was gone, and the history checked only the owner.

**Fix.** All checks of the past are in `core/src/past/rights.rs`. A dropped table's owner needs `USAGE` on the schema that it was last in.

**Tests.** The cases of E-2 in `tests/bugs`.

**Cost.** If that schema is gone and anything has been revoked, only a superuser reads the table's past.
