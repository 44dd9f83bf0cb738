# F-112: The planning of an absurd query goes on after its cancel (open)

**How it showed.** Each of these kept a thread for more than 25 seconds after its timeout, on an optimised build:

- Forty `WITH` queries of 1,900 additions each, and a cross join of 900 tables.
- 1,600 different windows, or 10,000 aggregates, in one `SELECT`.
- 20,000 keys in `ORDER BY` that name one item of 20,000 arguments, and 5,000 wildcards of 5,000 columns each.
- Arrays that are nested 90 deep in each of 300 `WITH` queries.

**Cause.** Those steps of DataFusion's planner are quadratic or cubic, and call nothing of Silt's that could be a stop point.

**Fix, in part.** Each operator is now a stop point while the plan is built, and so is each node while the types of texts are found. That mends the first line.
A `SELECT` with over 500 different windows, 5,000 different aggregates, or 1,664 wildcards or sort keys is refused with `54001`, unless it is in a stored view. That mends the second and third, and is the cost.

**A second part.** Profiles put the time in `columnized_output_exprs` for many windows, and in `window_equivalence_properties` for many aggregates of whole partitions.
These are the most seconds of CPU that followed a cancel, at two or three moments of each query, on a busy machine:

| query | after the cancel | now |
|---|---|---|
| 200, 300 and 500 windows, beside 1,600 other items | 1.2, 2.9 and 10 | Over 300 are refused. Even 200 take over 40 seconds to plan. |
| 300 and 600 calls of `max` over one partition | 15, and over 25 | Over 200 are refused. Those take 6 to 8 seconds in all. |

Stop points between the physical optimiser's rules were tried, and gained nothing: 14.0 seconds without them and 15.5 with, since the time is within one call. They were taken out again.
The pool has one more thread, which only `silt` may use, so that it can always plan a `pg_cancel_backend`.

**A third part.** The first four rows come from [the work that CI refused](../loose-ends.md#the-work-that-ci-refused).

| query | cause | fix |
|---|---|---|
| Over twenty levels of subqueries | DataFusion's check of a plan is exponential ([F-110](f-110-nested-subqueries-never-end.md)). | Silt runs the rules itself for a deep plan, and checks one level at a time. |
| A union of windows of 200 calls | Our own passes build each window again. | Each node of each of our rewriting walks is a stop point, and so is each physical rule. A query's whole task is now stoppable. |
| A cross join of 900 tables | Reordering builds each join again for every one above it. | Such a join is not reordered. |
| A cast of 48 MB to an array | Its loops never asked. | They do. |
| 299 windows beside 1,600 items, over 8 s | Each item lists the columns of every window. | The items times the square of the windows have a limit. |
| Slow plans of two roles keep all others waiting | A poll held its thread and its turn to its end. | After 250 ms, its next stop point gives both back, and it goes on outside the pool. |

**Cost.** That limit is new. A join of over about 100 tables of 50 columns runs in its written order. A node may have four more threads for each core, and beyond those a slow plan gets `53000`.
Each stop point reads the clock, which has not been timed.

**Rejected.** DataFusion's walks all pass through the crate `recursive`. A stand-in for it with a stop point compiled, but was never run: the project patches no crate.

**Still open.** A `SELECT` just below the limits keeps its thread between two stop points. In one run each, on a busy machine and with Silt's own crates unoptimised, the most seconds of CPU after a cancel were
4.9 for 4,999 aggregates, 1.8 for 200 calls over a partition or 1,500 over one order, and 1.1 for 10,000 keys of `GROUP BY`.
One call that is linear in a huge value also runs to its end ([F-133](f-133-calls-on-huge-values.md)): `upper`, `translate` and `initcap` of some 40 MB went on for 1.1 to 1.9 s.

**Tests.** The cases of F-112.
