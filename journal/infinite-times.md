# Infinite dates and times

A ban that lasts until `'infinity'` stopped a source, so an ordinary shop could not be mirrored.

They are the least and greatest integers of their types, as in PostgreSQL. So keys, files, zone maps, sorts and joins needed no change, and no format did.
The work was in whatever computes. The two values were added to the pools of the edge cases, which compare every function with PostgreSQL's.

| where | what it did with an infinity | now |
|---|---|---|
| Arrow's casts between dates and timestamps | It failed. | They are Silt's own in UTC too, as they already were in other zones. |
| Arrow's cast of a timestamp to UTC | It failed, since it consults a calendar. | It goes through `BIGINT`. A function would have hidden the column from pruning; the optimiser removes these casts from a comparison. |
| Arrow's subtraction | It would give 292,000 years. | An error, as in PostgreSQL 15. |
| DataFusion's `RANGE` frames | **A wrong count:** a bound that cannot be computed is taken for unbounded. The edge cases found it. | Silt finds every frame with an offset from a timestamp, and not only those outside UTC. |
| The scan's grouping by hour or day | It would round infinity down to a day. | A block that has one is grouped in the general way. |

These are a query node's CPU times for a million rows, in three alternating runs on a busy machine. The later build had other changes too.

| | before | after |
|---|---|---|
| A filter on `at::date` | 57, 68, 71 ms | 11, 11, 13 ms |
| A filter on `now() - at` | 12, 12, 11 ms | 13, 14, 14 ms |
| A sum over a `RANGE` of one day | 1,950, 1,670, 2,100 ms | 1,920, 1,780, 2,170 ms |

`extract(year …)` and `extract(epoch …)` return fixed decimals, which are faster to group than a plain `NUMERIC` and have no `Infinity`. Slowing every dashboard for that
did not seem right, so they fail and name `date_part`. `age` fails too, where PostgreSQL 15 gives 292,000 years.
