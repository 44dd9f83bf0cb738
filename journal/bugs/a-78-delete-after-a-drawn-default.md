# A-78: A delete in a `COPY` panicked on the default of the row before

**How it showed.** A `COPY` with `_deleted` left out an `INTERVAL(p)` column whose default is an expression. At the first delete after an upsert, the query node panicked.

**Cause.** A delete draws no defaults, so that column still pointed at the bytes of the earlier row, which had been dropped. Rounding its seconds read them.

**Fix.** A delete first clears the columns whose defaults are drawn.

**Test.** The case of A-78.

**Cost.** None.
