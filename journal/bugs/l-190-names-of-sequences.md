# L-190: A dump fails if a sequence is not named after just one column (open)

**How it showed.** An independent tester of the operator's tools gave `a_b.c` and `a.b_c` the type `SERIAL`. Both sequences are `a_b_c_seq`, so one column was restored without its default.
An independent tester of clients found that PostgreSQL's dump fails likewise if a table or its `SERIAL` column was ever renamed, since the sequence keeps its name there. Both restores report errors.

**Cause.** Silt stores no name for a column's sequence, but derives one from the table and the column.

**What was tried.** Nothing. A fix needs a stored name, and so a new data version.

**Test.** The two cases, which are expected to fail.
