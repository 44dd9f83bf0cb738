# A-582: A transaction copies one table, and empties the next of that name in its path

**How it showed.** An independent test of the fixes of transactions, by a model, renamed the first away between the two statements.

**Cause.** [J-6](j-6-copy-then-delete-across-a-swap.md) compared names with their schemas.

**Fix.** Once a table that it has read is gone from its name, a transaction may change no other of that name in any schema.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** It gets `40001` even if it wrote the schema.
