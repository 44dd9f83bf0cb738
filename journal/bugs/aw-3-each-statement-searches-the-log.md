# AW-3: After 30 seconds, each statement of a block on its own rows read the log again

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, updated 1,000 rows in a block, and then each by its key, beside a feed. After a minute each statement took 273 ms.

**Cause.** The fix of [WR-4](wr-4-a-block-sees-half-a-transaction.md) noted that a step still stood only if a statement read all its keys. Once the leader had forgotten that far back, every statement searched from there.

**Fix.** A search serves all the keys of its steps, so they all move up.

**Cost.** Such a statement can get `40001` for a row that it does not read. The commit would have.

**Test.** `a_block_searches_no_entry_twice_for_its_statements` in `tests/bugs/writes/raced_rows.py`.
