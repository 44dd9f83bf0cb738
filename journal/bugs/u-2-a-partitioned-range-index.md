# U-2: A partitioned frame of pandas loses its ids

**How it showed.** An independent test of loads, by a model, got the ids 1 to 4 for 101 to 104.

**Cause.** A range of another length than its file was passed over.

**Fix.** It is refused, unless the columns are listed without it. The files do not say which row had which id, so no reader can be right.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** Such files must be written with `index=True`.
