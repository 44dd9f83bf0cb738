# A-545: A `TRUNCATE` by `1cfe6aed` is displaced when it is repeated after the upgrade (open)

**Found by** an independent test of undo, restores and rights, by a model.

**How it showed.** `BEFORE TRUNCATE` gave an empty table.

**Cause.** That release did not note which tables were unwritten since their truncation, and its entries must be decided as they were.

**Open.** No fix has been built. A leader could find those tables in the last manifest, and tell the log. It matters only for a day after the upgrade.

**Tests.** The case of A-545.
