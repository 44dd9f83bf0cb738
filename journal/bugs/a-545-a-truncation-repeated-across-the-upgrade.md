# A-545: A `TRUNCATE` by `1cfe6aed` is displaced when it is repeated after the upgrade

**Found by** an independent test of undo, restores and rights, by a model.

**How it showed.** `BEFORE TRUNCATE` gave an empty table.

**Cause.** That release did not note which tables were unwritten since their truncation, and its entries must be decided as they were.

**Fix.** The log does know each table's last write. If that is the old truncation itself, a `TRUNCATE` or `DROP TABLE` first asks the delta nodes whether that entry left the table empty, and tells the log.

**Cost.** That one statement needs the table's delta nodes. A restore counts as a write to every table, so a truncation from before both the upgrade and a restore in place is still displaced.

**Tests.** The cases of A-545.
