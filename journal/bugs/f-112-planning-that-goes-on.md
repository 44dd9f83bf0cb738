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

**Still open.** A `SELECT` just below the limits still keeps its thread for those seconds. Deep arrays have no limit.
These end in time, and stay within memory. DataFusion's walks all pass through the crate `recursive`, so a patched copy
of that with a stop point would mend most at once. That has not been tried.

One call that is linear in a huge value also runs to its end ([F-133](f-133-calls-on-huge-values.md)). A cast of 48 MB to `TIMESTAMPTZ[]` takes five seconds. Each such loop would need a stop point of its own.

**Tests.** The cases of F-112.
