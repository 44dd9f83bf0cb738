# A-320: Leaving a role opens the rows that it hid

**Found by** an independent test of the fixes of rights in the past, undo and backups, by a model.

**How it showed.** A view with `NOT pg_has_role(…)` showed a former member rows of the past that he could see neither then nor now.

**Cause.** The fix of E-4 answered false for a lost right, and `NOT` made a right of that.

**Fix.** In a view, an answer that differs between the two times is refused. The catalog of the past keeps its roles as they were, so that the difference can be seen.

**Tests.** The cases of A-320 in `tests/bugs/history/past_and_backups.py`.

**Cost.** A former member gets `42501` from a view that would only have masked a column, under `REPEATABLE READ` too.
