# A-434: A literal before `BETWEEN` has one type for both ends

**How it showed.** An independent test of the fixes of answers and loads, by a model, had `'2024-05-31 12:00' NOT BETWEEN since AND last_day` delete a row that PostgreSQL keeps.

**Cause.** By reading, the fix of A-290 leaves a range whole for every literal, since it may be a parameter. A parameter should take the type of the low end, and a literal that of each.

**Fix.** A literal is copied for each end. It is told from a parameter's value by its place in the query's text. A parameter with a time of day takes the type that the query is described with.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** A query with such a parameter is described before it is planned.
