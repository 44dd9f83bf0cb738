# A-374: `ANALYZE` on a followed replica loses rows, or stops the source

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A copy of one table skipped two inserts into another. With no copy due, the source failed.

**Cause.** A replica of MariaDB gives its own statements the numbers of its primary's next ones, and sets of GTIDs were compared by number alone. The failure came from a rule against copying twice in one run.

**Fix.** Equal numbers count only if they have one writer. A doubt of the same server's history always leads to a copy.

**Test.** The cases of A-374 in `tests/bugs`.

**Cost.** Such a statement still has every table copied.
