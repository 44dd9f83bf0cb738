# F-112: The planning of an absurd query goes on after its cancel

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

**A third part.** Each kind of query was cancelled after 1, 4 and 9 seconds of CPU, and a debugger showed where those that went on were. These are seconds of CPU, in one run each on a busy machine.
Before is an optimised build, and after has Silt's own crates unoptimised.

| query | before | cause | fix | after |
|---|---|---|---|---|
| 22 levels of subqueries | 3.9 in all, 2.7 after the cancel | DataFusion's check of a plan is exponential ([F-110](f-110-nested-subqueries-never-end.md)). | Silt runs the rules itself for a deep plan, and checks one level at a time. | 0.08 in all |
| A union of five windows of 200 calls | over 25 after the cancel | Our own rule builds each window again. | A stop point before each operator that it builds. Those between the rules had missed that. | 0.6 after it |
| A cross join of 900 tables | over 25 after the cancel | Reordering builds each join again for every one above it. We had thought this mended, having cancelled it too early. | Such a join is not reordered. | 0.0 after it, 6.9 in all |
| 12 levels of `md5(repeat(…))` | over 4 in all | The check of a result's size had a copy of the arguments. | The function measures its arguments' values. | 0.03 in all |
| 5,000 aggregates | 3.0 after the cancel | Each item is compared with all before it. | None. | 3.2 after it |

Three hundred windows went on for 1.3 seconds, and deep arrays and 1,600 sort keys for 0.1 or less, so those were left.

**Cost.** A join of over about 100 tables of 50 columns runs in its written order. Refusing it would have failed queries that were answered.

**What is left.** A `SELECT` just below the limits keeps its thread for about three seconds. DataFusion's walks all pass through the crate `recursive`, so a patched copy
of that with a stop point might shorten this. It has not been tried. Queries that are not cancelled can still [take every thread](a-206-two-roles-take-every-planning-thread.md).

The cast of a long text to an array now has stop points. Any other call that is linear in a huge value runs to its end ([F-133](f-133-calls-on-huge-values.md)).

**Tests.** The cases of F-112.
