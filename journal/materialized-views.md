# Materialized views, from the plain difference of two snapshots

## The problem

A dashboard costs what it scans, and [summaries of parts](reusing-aggregates.md) leave that linear in the table's size. The aim is a
cost that follows what changed, with one fixed invariant: a rollup at one LSN, plus the signed changes since, is the table at the snapshot.
This is the first slice: declared views of one table, in each query node's memory.

## The choices

Only the chosen designs were built. The others were weighed and not measured.

| question | chosen | set aside, and why |
|---|---|---|
| What does a rollup cover? | The whole table, with a pinned snapshot that moves every second | Cells for each part need no pin, but they are the summaries again, and follow rows. Cells for each tablet would be rebuilt at every fold. |
| Where do signed changes come from? | The difference of two snapshots' masks of live rows | Cutting at swaps would skip the rows that a fold only moves, but must know every reason for which a part changes. The difference knows none, so loads, splits and `TRUNCATE` needed no code. It is the oracle for that faster way. |
| How do readers at different snapshots share it? | Persistent maps: each advances a copy | With one map under a lock, a cancelled reader could leave it half changed, and an old snapshot would have to undo its work. |
| How is it found in a plan? | By equality of the unoptimised aggregate, with the table's id and columns | A mark on the view would be wrong whenever a node's registry lagged behind some DDL. Equality can only miss. |
| Who computes results? | The aggregate's own accumulator, fed with partial states | A second copy of the rules for digits and overflow could drift. |
| What is stored? | One flag on the view | A catalog object is needed only once runs are in the store. |

## Measured

A build with Silt's crates **not optimised**, on 32 cores with a load average above 100, so only the trend means anything. One client, two query
nodes, and a view of 505 groups (hour and an uneven shop) with a count, a sum and an average. Seven reads of the view alternated with seven
scans with reuse off, and each pair was compared. The changes are an `UPDATE` of up to 1,000 uneven keys before each read.

| rows | ready after | changes | view, ms: median; worst | scan, ms: median; worst |
|---|---|---|---|---|
| 100,000 | 0.3 s | none | 23; 26 | 32; 48 |
| 100,000 | | 1,000 | 43; 84 | 27; 50 |
| 4,000,000 | 3.0 s | none | 19; 31 | 229; 290 |
| 4,000,000 | | 1,000 | 58; 133 | 226; 255 |

With no changes, a read does not follow the table's size. **On a small table that has just changed, the rollup loses to the fused scan.** The
rollup's estimate of its memory was 244 KB at both sizes. Nothing has been measured optimised, under the benchmark's stream, or against a roofline.

Two bugs were planted, one at a time: a part that had only gained tombstones was skipped, and a group that emptied was kept. The first test of
`cluster/rollups.rs` caught each.

## Wrong guesses

- At first any `TIMESTAMPTZ` in the plan tied a rollup to UTC. A view that a renaming has rewritten projects every column, so it stopped serving other
  zones. Now only computing with one counts.
- `WITH NO DATA` was refused, until a dump showed that `pg_dump` writes it for every materialized view.
- The planner groups padded strings and `JSONB` by a key, with `first_value` for what is shown, so such views were refused for an aggregate that nobody wrote.
- The upkeep first ran outside any memory account, where one `repeat` could have filled the node.
- `silt.rollups` checked rights on the tables that the reader's snapshot had under the view, but showed the present rollup's reason, which can quote a row.
  A role could point its own view at another's table, and read a cell from an older snapshot (V-1). Rights are now checked by id, on the rollup's own table too, and with its schema.
- A filter that no row can pass left no scan in the optimised plan, and suspended the rollup as an internal fault (V-3).

## What came next

[Fast changes and holders](rollup-upkeep.md), [runs of cells](rollup-cells.md), [saving them](saved-rollups.md), and [use by queries of the table](view-matching.md).
