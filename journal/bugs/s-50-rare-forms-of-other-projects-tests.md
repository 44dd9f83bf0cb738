# S-50, S-51: Rare forms from other projects' tests (open)

**How it showed.** [Other projects' test files](../../docs/testing.md#other-projects-tests), and the queries that they suggested, have a few values that differ from
PostgreSQL's (S-50), and some syntax that fails (S-51). The README's known issues list both.

**The cause.** By reading: Arrow's `ILIKE` folds case where PostgreSQL lowers it. A row remembers which of its fields are `JSONB` only in order to compare them.
A sum of floats ignores its order. `WITH NO DATA` becomes `LIMIT 0`. The syntax is refused by DataFusion or by its parser.

**What was tried.** Nothing yet. The everyday forms came first: see [S-40](s-40-a-column-hides-an-outer-table.md) to S-49.

**The test.** The cases in `tests/bugs/peers.py`, which are expected to fail.
