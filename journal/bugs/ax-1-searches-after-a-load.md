# AX-1: After an appending load, each statement of a block read the log again

**How it showed.** A second independent test of the fixes of raced writes, by a model, counted 51 searches for 50 updates by key.

**Cause.** A search across a load names no keys, so the steps never moved up, as they do since [AW-3](aw-3-each-statement-searches-the-log.md).

**Fix.** All their rows are compared once, and they move up.

**Cost.** That one comparison.

**Test.** `a_block_searches_no_entry_twice_after_an_appending_load` in `tests/bugs/writes/raced_rows.py`.
