# I-4: DDL that PostgreSQL loses in a crash wipes a column

**Found by** an independent test of the assumptions in the design of sources, by a model.

**How it showed.** Under `synchronous_commit = off`, Silt followed a `DROP COLUMN` that a crash then undid, and added the column back as nulls.

**Cause.** A look was dated by the flushed position, though it can see what is not flushed.

**Fix.** DDL waits for a row in its shape, or for the stream to pass a stamp that was written after the look. Both are flushed. A column that comes back leads to a copy.

**Test.** `a_column_whose_drop_postgresql_loses_in_a_crash_keeps_its_values`. It took for granted that the crash loses the drop, which the stamp now flushes. It demands instead that a drop which was shown has lasted, and compares the rows as before.

**Cost.** A `COMMENT` in PostgreSQL for a change of columns that no row follows at once.
