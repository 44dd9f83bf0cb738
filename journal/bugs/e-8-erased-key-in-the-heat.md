# E-8: The `DELETE` that erases a row leaves its key on every log node

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** The key was in each log node's `snapshot` 190 s after `VACUUM FULL`. A later query for the key put it there too.

**Cause.** The heat map keeps the bounds of scans, and a query node published the `DELETE`'s after `VACUUM FULL` had cleared the map.

**Fix.** `VACUUM FULL` first marks the table. Nodes, and the log behind them, record its scans with exact bounds as scans of everything. Dropping only the earlier heat would have missed the later query, and blurring every table's bounds would cost clusters that erase nothing.

**Tests.** The cases of E-8 in `tests/bugs`.

**Cost.** New query nodes warm such a table less selectively. Sliding ranges, and long ranges of integers and times, are kept.

**A second cause.** On an unoptimised build the first case still failed, 2 runs of 2, with the bytes of an `AddHeat` edit in the snapshot. Heat that is published before the table is marked stays in the log's remembered reply to it, for five to ten minutes.
`VACUUM FULL` now removes those edits from the replies too. `the_reply_to_published_heat_holds_a_key_until_bounds_are_forgotten` shows the key there, and then gone. The case then held 10 runs of 10 on an unoptimised build.
