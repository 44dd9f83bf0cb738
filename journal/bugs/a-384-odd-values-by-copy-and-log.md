# A-384: Three odd values differ between the copy and the log

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** A `YEAR(2)` was 24 and 2024, and bytes beyond ASCII in an `ascii` column were `??` and `é`. A set's empty first member gave a comma.

**Cause.** The log has what is stored, and a query shows something else.

**Fix.** All three are spelled as a query shows them.

**Test.** The cases of A-384 in `tests/bugs`.

**Cost.** A table with a `YEAR(2)` is copied at its first comparison.
