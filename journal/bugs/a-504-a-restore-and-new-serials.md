# A-504: An open `RESTORE TABLE` gives values of a `SERIAL` again

**How it showed.** An independent test of transactions and DDL, by a model, inserted rows while the undo of a `TRUNCATE … RESTART IDENTITY` was open. 98 of their 100 values were given again.

**Cause.** The new numbering began where the old had got to when the statement began.

**Fix.** A restore that renumbers has its table in its read set. A `nextval` that writes no row meanwhile is still not noticed, as beside `setval`.

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** Such a restore starts again, or gets `40001`, if the table is written meanwhile.
