# A-377: A partition that another role makes stops the source

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** The source failed, and advised granting that role to its user.

**Cause.** Each look asked for the ownership of every partition.

**Fix.** A partition needs only `SELECT`, and only for a copy.

**Test.** The cases of A-377 in `tests/bugs`.

**Cost.** None.
