# F-112: The planning of an absurd query goes on after its cancel (open)

**How it showed.** Each of these kept a thread for more than 25 seconds after its timeout, on an optimised build:

- Forty `WITH` queries of 1,900 additions each, and a cross join of 900 tables.
- 1,600 different windows, or 10,000 aggregates, in one `SELECT`.
- 20,000 keys in `ORDER BY` that name one item of 20,000 arguments, and 5,000 wildcards of 5,000 columns each.
- Arrays that are nested 90 deep in each of 300 `WITH` queries.

**Cause.** Those steps of DataFusion's planner are quadratic or cubic, and call nothing of Silt's that could be a stop point.

**Fix, in part.** Each operator is now a stop point while the plan is built, and so is each node while the types of texts are found. That mends the first line.
A `SELECT` with over 500 different windows, 5,000 different aggregates, or 1,664 wildcards or sort keys is refused with `54001`, unless it is in a stored view. That mends the second and third, and is the cost.

**Still open.** A `SELECT` just below those limits takes up to a minute or so, and a query may have many. Lower limits would refuse queries that are answered now. Deep arrays have no limit.
Nor have the calls over one window, whose work can be cubic too: 100 calls of `max`, each of its own column, took 0.8 seconds, and 200 took 5.8. At that rate, 1,600 would take most of an hour.
These end in time, and stay within memory. DataFusion's walks all pass through the crate `recursive`, so a patched copy
of that with a stop point would mend most at once. That has not been tried.

One call that is linear in a huge value also runs to its end ([F-133](f-133-calls-on-huge-values.md)). A cast of 48 MB to `TIMESTAMPTZ[]` takes five seconds. Each such loop would need a stop point of its own.

**Tests.** The cases of F-112.
