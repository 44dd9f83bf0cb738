# Rows, frames and grouping sets

PostgreSQL's regression queries showed wrong answers that came from the structure of a query and not from any one function.
In the 23 files about aggregates, windows, joins and subqueries, 881 queries agreed, 36 differed, and 2 were answered
where PostgreSQL raises an error. About 150 queries written to be awkward then found as many kinds of fault again, most of
them in window frames and recursive queries. Now 948 agree, and the five that differ have several right answers.
This page records where each repair was put, and why.

## The type of a `CASE`

DataFusion gives a `CASE` the type of its first branch until its analyser runs, and Silt chooses between integer and
decimal division before that. There were three places to repair it.

| option | why not, or why |
|---|---|
| Correct the type afterwards, and plan the operators above it again. | By then `VALUES` has cast the `CASE` to the wrong type, and a quoted literal beside it has been read as an integer. |
| Cast the first branch to the common type. | A branch's own type can still change: `sum(bigint) / count(*)` gets its fraction later, and the cast would round it away. |
| Declare the type as the expression is built. **Chosen.** | DataFusion has no hook for a `CASE`, but it has one for any binary operator. `planner/typed.rs` wraps the `CASE` in an operator that nobody can write. |

The wrapper is gone before the optimiser runs, so scans see the same expressions as before.

## A table's whole row

`count(b.*)` must skip the row that an outer join makes up, but count a real row whose fields are all null. Testing a key
column would serve for tables and not for subqueries. So the row becomes one more column of its table, below the joins,
and the join makes it null like any other. A plain `count` reads a constant column instead, and so no data.

## Statistics

Eighteen aggregates are now formulas over one set of moments. Patching DataFusion's would have taken a separate wrapper
for NaN, for `regr_r2` and for moving frames. Integers and decimals are measured from their first value, so the variance of
two neighbouring `BIGINT`s is 0.25 and not 0. The results stay floats: PostgreSQL's are `NUMERIC`, but a variance
outgrows 38 digits long before its values do.

## `RANGE` frames

No regression query showed these. DataFusion adds the offset in the key's own type and takes an overflow for "unbounded",
which takes in the null keys. It dropped the hours from an offset on a date, and panicked on a negative one. Widening the
key repairs the first two without a window operator of our own. The cost is that a `BIGINT` key with an offset is sorted
as a decimal, which has not been timed.

## What is refused instead

A recursive query's columns have the types of its first term, and DataFusion rounded every round to them: 100.00 at 5.5%
became 111.30 and not 111.3025. Widening every decimal to 16 places would change how ordinary running totals print, so a
round that needs more places is refused, with the cast to write. The other refusals are in [docs/sql.md](../docs/sql.md).

## Wrong guesses

- "Expects PARTITION BY expression to be ordered" looked like a fault of the window in the query. It happened to any window
  whose sort had been shortened by a filter, once the filter and the window ran in different stages.
- Keys were first widened before quotients and unions had their final types, which rounded them: a new wrong answer, found by
  a second batch of 100 awkward queries. That batch also found five shapes of correlated subquery that DataFusion joins
  wrongly. 20,000 random queries had found none of these, because their grammar has no such shapes.
- The first test of a constant grouping key took its order from PostgreSQL 15, which does not sort by a constant even when
  a grouping set has made it null. Silt's order was the right one.
