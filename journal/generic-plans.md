# Planning a shape once

Once a spread query was [one call to each node](spreading-a-query.md#one-call-to-each-node), planning was the largest
piece of it: 35% of 13 ms on a slow VM, all nodes together. No step stood out. In hundredths of the whole query: the
first logical plan 5, our passes 4, the optimiser 7, physical planning and cutting 10. Even `SELECT 1` took over a
millisecond. We suspect that much of it is fetching instructions, since each step runs once through a great deal of code,
but we did not count misses. So we looked for a way to skip the steps, and did not tune them.

No two tiles have the same text, because their windows slide.

| option | against |
|---|---|
| Keep a finished plan, find the old literals in it, and swap them | The optimiser has used them. `a = 1 AND a = 1` loses a term, `a = 1 AND a = 2` loses the table, and `a = 1 AND b = 1` makes two columns equal for a sort. No list of such cases would be known to be whole. |
| Analyse each query, and look its plan up by the result | It saves only the second half. |
| Treat the whole `WHERE` as one unknown function | It has to be planned for each query anyway, and cannot be pushed across a join. |
| **Plan with placeholders, for literals in places where their meaning is plain** | Other literals are part of the shape. |

Only the last was built. It is exact by construction: the optimisers never see a value. What has to be argued is only that
binding a value means what the literal would have meant. So a literal is taken out only if a filter compares it directly
with a column, and is bound only if that column's type holds it exactly. `g < 2.5` or `g < 70000` on a `SMALLINT` is
planned the ordinary way, as is anything that fails.

**Tokens guess, and the plan decides.** The key has to be had without parsing, so the tokens on either side pick the
literals. When the plan is made, every placeholder must turn out to be such an operand, or the shape is marked unfit.

**Operators are kept too,** one set for each size of the scans. They have two more ways to remember a query. DataFusion
answers `count(*)` and drops a `LIMIT` by exact row counts, so they are planned over scans that promise none. And
operators hold state: a sort with a limit shares its threshold with its copies, and would drop the next query's rows. So
only kinds whose copying we have read are kept; for the others, only the logical plan is.

**It found nothing at first.** Every query with an aggregate was marked as depending on the moment, because the planner
asks for `count` among the scalar functions before the aggregates, and a miss there went on to the system's functions.
All the answers were right. The tests now assert on how many queries took a generic plan.

## How it is checked

Two of the four runs of the `.slt` files force generic plans, and so does every other random query against PostgreSQL.
In 8,000 of those none differed; about a third of the statements that the node saw had taken a generic plan.
`tests/cluster/plans.rs` runs one shape with many values, and through changes of rows, tables, views and time zone.

## What gets none

Subqueries in expressions, `now()` and the session's settings, system tables, comparisons with floats or with
expressions, a transaction that has written, and the first query of each shape on each node. A window that is written
`now() - INTERVAL '1 day'` is the one that matters most. The benchmark's 2,000 small tables are 2,000 shapes, and gain
only from the lighter session.
