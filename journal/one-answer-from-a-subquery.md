# One answer from each subquery of a write

## The problem

A write is several queries: one for each batch of `ON CONFLICT` or `RETURNING`, and one for each recheck. `MERGE` also copied its conditions into every value.
Each copy ran its subqueries again, and a limit, a window or `random()` then gave other rows ([US-1](bugs/us-1-a-merge-writes-nulls.md), [US-2](bugs/us-2-a-recheck-runs-subqueries-again.md),
[US-3](bugs/us-3-each-batch-runs-its-subquery.md)). The queries of a `WITH` were already kept.

## The options

| option | why, or why not |
|---|---|
| **Start over in place of a recheck** | It costs nothing without a conflict, but numbering a busy table can lock it. It does nothing for batches. |
| Rewrite each subquery as a `WITH` | The text does not say what is correlated, nor what is inside a view. |
| Know a subquery by its text | Two `(SELECT gen_random_uuid())` must differ. |
| Know it by its place in the text | This was the first design. Passes that rewrite the syntax bring places of their own, and a tag would have to survive them all. |
| **Know it by its order in the plan** | Every run of one query plans the same subqueries in the same order. The marks of `WITH` then do the rest. |

Order cannot tell the copies in a `MERGE` from each other. So there are no longer any: if a condition has a subquery, the clause is chosen once, in a `LATERAL` subquery.

A recheck also ran its query for each batch of conflicting rows, which with long keys meant hundreds of runs of a subquery. It now gathers 32 MiB of rows for each run.

## What it costs

The first version kept such subqueries for rechecks too. A kept subquery is computed whole and first, on the coordinator, so an outer condition no longer narrowed a view that has a window or a sum of floats.
[An attack](bugs/aw-1-a-write-computes-what-it-does-not-need.md) showed that this made everyday updates fail on rows that they never needed, and a write by key twenty times slower. So only statements of several batches keep them, and those still pay that.
Any other pays nothing unless it meets a conflict that needs its query again. It then starts over, and if it keeps losing, others wait for all of its length.

At first an error in a kept subquery was raised even if no row needed its value, as in `coalesce(s, (SELECT v::int … LIMIT 1))`. A comparison of about 190 forms with PostgreSQL showed that.
The error is now kept in place of the rows, and raised by whoever reads them.
