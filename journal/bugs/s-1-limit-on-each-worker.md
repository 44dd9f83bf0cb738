# S-1: Each worker took its own rows for a `LIMIT`

**Who found it.** The directed review of `d69194e`.

**How it showed.** `DELETE FROM events WHERE id IN (SELECT id FROM events WHERE kind = 1 LIMIT 20000)` deleted 40,000 rows on two nodes, and more on five.

**Cause.** The limit was part of the operator that merges a join's build side. datafusion-distributed puts its broadcast below that operator, so each task kept the first rows that reached it.

**Fix.** Before a plan is divided, each such merge gets a limit of its own above it. The broadcast then goes above both, and they run in one task.
Every staged plan is checked as well: if any limit would still be applied by several tasks, the query runs on one node (`stages/limits.rs`).

**Test.** `computed_once::every_worker_joins_the_same_rows_of_a_limit`, which looks at the plan as well as the answers.

**Cost.** The limited rows pass through the coordinator.
