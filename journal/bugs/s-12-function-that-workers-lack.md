# S-12: A catalog function of a column fails now and then when it is spread

**How it showed.** `SELECT pg_size_pretty(a.x) FROM t a JOIN t b USING (id)` sometimes gave `0A000` under `silt.distribute = shuffle`.

**The cause.** Such a function is made for one query, so a worker cannot decode its task. The query was then meant to run again on one node. But that
needed the failed delivery to be noted before any other error reached the coordinator, which was a race.

**The fix.** A staged plan is searched before it runs. If a stage of several tasks calls a function that is not in the registry, the query runs on one node.

**The test.** `lesser.a_catalog_function_of_a_column_can_be_spread`, which also looks at the plan.

**The cost.** None. Such a query ran on one node whenever it succeeded.
