# A-435: A parameter in a row before `BETWEEN` is compared as text

**How it showed.** An independent test of the fixes of answers and loads, by a model, had `($1, 1) NOT BETWEEN (lo, 1) AND ($2, 1)` delete a row that PostgreSQL keeps.

**Cause.** By reading, the row is copied for each end, and the second copy of its parameter is a text.

**Fix.** Such a parameter takes the type that the query is described with, if that is a number or a time.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** The query is described before it is planned.
