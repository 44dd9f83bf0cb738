# Unnesting any subquery

## The problem

DataFusion turns a correlated subquery into a join by pulling the condition that mentions the outer row up to the top. That works
for an equality below one aggregate. For other shapes it fails, or pulls the condition past a window or an outer join and gives a wrong
answer. Silt had a growing list of recasts and refusals for this, and still could not run `LATERAL … LIMIT`, a scalar subquery matched
by an inequality, `ARRAY(SELECT … ORDER BY …)`, or `unnest` of a column in `FROM`. The catalog queries of most tools use these.

## The options

| option | why or why not |
|---|---|
| More special cases | Each had been followed by another. None would reach a subquery that refers two levels out. |
| Plan and run the subquery once for each outer row | It is fully general. But it would plan a query for every row, and the top three orders of each of 100,000 customers is an everyday query. It was not built or measured. |
| Compute the subquery once for all distinct outer values, as in Neumann and Kemper's "Unnesting Arbitrary Queries" | It needs one rule for each kind of node, and the result is ordinary joins, which can be distributed. **Chosen.** |

The chosen way reads the outer rows twice, so the shapes that DataFusion gets right stay with it. The choice is made for the whole
query: if one subquery is not simple, all are unnested by Silt. That keeps the two ways from meeting in one plan.

Reading twice is wrong if the two readings differ, as they may below a `LIMIT`, a window or `random()`. Such rows are collected once
into an array, by a scalar subquery, which the engine already runs only once. A function in `FROM` needs neither reading nor array,
because the outer rows themselves pass through it.

## What went wrong

- Grouping takes `-0` and `0` for one value, so `(SELECT f::text)` gave `0` for both. The first fix, grouping by the text as well, did not
  help, because the grouping also changed the value. Floats now travel as text.
- The first guess for a misleading "column does not exist" in correlated subqueries was DataFusion's pull-up. One real cause was that it
  plans the elements of `ARRAY[…]` without the enclosing queries.
- `DISTINCT ON` lost its order, because the join for a subquery in its select list came after the sort.

## What it gave

With the JSON functions and `to_char` of numbers that came with it, the regression queries that agree with PostgreSQL went from 3,034
to 3,322 of 5,618 (`make regress`). `tests/differential/correlated.py --queries 150` agreed on all 900 queries of seeds 11 to 16.

## What is still poor

Each domain is a copy of a part of the plan, so the plan grows quickly with nesting. With `--depth 2`, which makes queries of up to twenty or so
subqueries on three or more levels, some are refused as too complex and others took over five seconds, in an unoptimised build on a very
busy machine. Two failed with an error about a lost or repeated column. [Two causes of such errors](random-queries.md#errors-are-worth-following) have been mended since. Sharing one computation among the copies would stop the growth. The speed of these plans on large tables has not been measured.
