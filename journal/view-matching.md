# Queries of the table use its rollups

## The problem

A rollup answered only an aggregate that was equal to its view's, in a query that named the view, and such a plan was never cached. No
dashboard's tile is like that: its window slides to the microsecond, its filter has new values, and it joins tables that change.

## The choices

Only the chosen designs were built. The others were weighed and not measured.

| question | chosen | set aside, and why |
|---|---|---|
| Match before the optimiser, or after? | After. Filters are at their scans, `now() - interval` is a constant, `DISTINCT` and `ROLLUP` are plain groups, and a cached plan is already in that form. | Before, each alternative would need its own run of the optimiser, and each spelling its own rule. |
| How do cells reach a plan? | The rollup gives a slice that is filtered, netted and summed. The plan gets that as rows in memory. | Cells as a stored table would get the fused scan, at a few nanoseconds a cell. But they would be signed, so every plan must net them before it computes on a key, and a rollup on another node could not be read at all. |
| Where does the edge run? | As a query of its own, beside the slices | Under a `UNION ALL` in one plan, it would lose the gather, which spreads a lone aggregate cheaply. |
| What if the rollup is missing? | The pieces are read before the plan starts, and any failure leaves the aggregate as it was. That also settles errors, such as a division by a key whose rows a join would have dropped. | A leaf that scans in its place must be planned for both cases. |
| Joins? | Add up first by the joining column, and join the subtotals. It is right for any join that treats each row alone, unique or not. | A rollup of the joined rows must find and move all of a game's orders when its title changes. |
| `min(a), max(b), count(DISTINCT c)` in one view? | A rollup for each column, and one for the sums | With all three as keys, the cells are about as many as the rows. |
| `sum(a - b)` from `sum(a)` and `sum(b)`? | No | The scan would fail on a row whose difference overflows, and the rollup would not. |
| Subtract the edge from a whole bucket, if that is shorter? | No | It would halve the edge, but only for counts and sums. A finer rollup removes far more of it. |

## Measured

An optimised build, on a machine with a load average of 50 to 120, so trust the ratios. 40 million orders over 17 days, with 20,000 players and 400
items, on one query node, with no stream. The 14 views of `tools/bench/src/workload/views.sql` took 10 s to build, and 524 MB. Each tile ran with
reuse off and on alternately, four times each, and the answers were compared. These are the node's milliseconds of CPU, as medians of the last three: scan → rollup.

| tile | no filter | a game | three countries | platform and amount |
|---|---|---|---|---|
| totals, an hour | 2.0 → 2.9 | 2.2 → 2.7 | 2.2 → 3.3 | 1.5, scans |
| by_market, a day | 11.7 → 4.5 | 5.2 → 4.1 | 10.0 → 4.1 | 10.1, scans |
| by_market, a week | 50.2 → 4.4 | 11.7 → 4.5 | 38.6 → 5.5 | 31.7, scans |
| by_category, a week (a join) | 53.6 → 3.7 | 9.9 → 3.1 | 33.9 → 4.8 | 29.5, scans |
| refunds, a week (a maximum) | 59.2 → 11.5 | 12.0 → 4.6 | 43.2, scans | 39.4, scans |
| buyers, a day (a distinct count) | 11.1 → 9.3 | 4.3, scans | 7.7, scans | 6.0, scans |
| by_status, everything | 85.9 → 1.8 | 16.9 → 1.9 | 50.6 → 1.8 | 49.1 → 11.4 |
| stuck, a week | 17.4, scans | 10.7, scans | 17.1, scans | 20.4, scans |

The mean dashboard fell from 84 ms to 43, of which about 20 is the fixed cost of its eight queries. **What still scans is mostly the filter on amounts.**
An amount as a key works only beside a few groups. Beside games or countries there would be about as many cells as rows, and bins would need a copy of
the window sorted by amount for the bin that is cut. Neither that nor a window on a second time, which `stuck` has, was built.

In `viewers` with 2,000 viewers, 10 million orders and 30,000 changes a second, two query nodes used 2.4 cores for 1,550 tiles a second, the stream and
the upkeep included. In a profile of one, the query's own task was 44% of that, or 0.7 ms a tile: the slice 23%, the operators above it 13%, choosing 5%.

The random test, run once with 60 schemas, asked 7,200 queries. 5,531 read a rollup, and none differed from its scan.
With its usual six, it caught four planted bugs, one at a time: a span's end one too late (after 18 queries), `>` taken for `>=` (61), a sum of only
nulls shown as 0 (183), and a view's condition not checked against the query's values (638).

## Wrong guesses

- A slice was first taken to cost only its cells. So the hour's tiles above used a rollup and lost by it. A slice now has a cost of starting.
- The optimiser takes a distinct count in two steps, and takes the calls beside it into the first. So a view with `count(DISTINCT x), max(y)` would
  have needed one rollup with both keys, and could not have answered itself. Matching now finds that key, and lets the other calls leave it null.
- Cost went by cells alone. Then a view of one cell was answered from another view's rollup, and its own count of uses stood still.
