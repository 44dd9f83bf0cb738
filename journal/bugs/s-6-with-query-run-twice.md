# S-6: A `WITH` query that was read twice was run twice

**Who found it.** The directed review of `d69194e`.

**How it showed.** `WITH top AS (… ORDER BY cents DESC LIMIT 100) SELECT count(*) FROM top WHERE id IN (SELECT id FROM top)` gave anything from 0 to 100, because each run broke ties in its own way.
TPC-H's query 15 over a `float8` often gave no row, because each run added in another order.

**Cause.** DataFusion copies a `WITH` query to each of its readers. Only those that called `random()` were refused.

**Fix.** One that is not sure to be repeatable, and is read twice or in a recursion, is computed once (`planner/common_tables.rs`, `materialized.rs`).
Its rows are kept on the coordinator, and spilled beyond 16 MiB. Collecting them in an array, as the unnesting of subqueries does, was the other choice. It would have made a window over a large table fail for memory.
Those that call `random()` are no longer refused.

**Tests.** `computed_once.slt`, and `computed_once::both_readers_of_a_with_query_get_the_same_rows`.

**Cost.** Filters no longer reach inside such a query, as they do not in PostgreSQL. All its columns are computed, and a plain `EXPLAIN` runs it. The statement's plan is not cached, and a stage that reads the rows has one task.
One that also refers to an outer query is refused with `0A000`.
