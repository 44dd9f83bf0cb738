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

## Wrong guesses

- The optimiser takes a distinct count in two steps, and takes the calls beside it into the first. So a view with `count(DISTINCT x), max(y)` would
  have needed one rollup with both keys, and could not have answered itself. Matching now finds that key, and lets the other calls leave it null.
- Cost went by cells alone. Then a view of one cell was answered from another view's rollup, and its own count of uses stood still.
