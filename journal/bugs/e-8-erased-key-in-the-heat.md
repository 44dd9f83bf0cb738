# E-8: The `DELETE` that erases a row leaves its key on every log node

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** The key was in each log node's `snapshot` 190 s after `VACUUM FULL`. A later query for the key put it there too.

**Cause.** The heat map keeps the bounds of scans, and a query node published the `DELETE`'s after `VACUUM FULL` had cleared the map.

**Fix.** `VACUUM FULL` first marks the table. Nodes, and the log behind them, record its scans with exact bounds as scans of everything. Dropping only the earlier heat would have missed the later query, and blurring every table's bounds would cost clusters that erase nothing.

**Tests.** The cases of E-8 in `tests/bugs/cases.txt`.

**Cost.** New query nodes warm such a table less selectively. Sliding ranges, and long ranges of integers and times, are kept.

**Still open.** If the heat is published before the table is marked, the key stays in the snapshot. The first case failed 2 runs of 2 on an unoptimised build, and held 2 of 2 on an optimised one. The bytes are those of an `AddHeat` edit. By reading, it is in a remembered reply. `Replies::forget_bounds` now removes those edits too, but that has not been tried on a build that showed the bug, so it stays listed.
