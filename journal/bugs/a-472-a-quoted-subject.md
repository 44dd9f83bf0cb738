# A-472: A quoted subject has one type for all the columns of its list

**How it showed.** An independent test of the fixes of lists and dumps, by a model, found that `'2024-05-01 11:00' IN (d, ts)` misses a row.

**Cause.** Only a list whose subject has a type was compared pair by pair.

**Fix.** As in PostgreSQL, a quoted subject is copied for each item that reads a column, and once for all the others. That is done in the syntax tree, before anything has a type. The quoted subject of a `CASE` is a text beside a `CHAR`.
A string in `E'…'` or dollar quotes now keeps its place in the text, which closes what [A-434](a-434-a-literal-before-between.md) left.

**Test.** Its case in `tests/bugs/dumps/lists_and_dumps.py`.

**Cost.** Copies of over 64 MiB in all are refused.
