# A-434: A literal before `BETWEEN` has one type for both ends (open)

**How it showed.** An independent test of the fixes of answers and loads, by a model, had `'2024-05-31 12:00' NOT BETWEEN since AND last_day` delete a row that PostgreSQL keeps.

**Cause.** By reading, the fix of A-290 leaves a range whole for every literal, since it may be a parameter. A parameter should take the type of the low end, and a literal that of each.

**Fix.** None has been tried.

**Test.** Its case in `tests/bugs/answers_and_files.py`, which is expected to fail.

**Cost.** None yet.
