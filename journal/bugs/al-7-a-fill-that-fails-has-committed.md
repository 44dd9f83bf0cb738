# AL-7: A `FILL` that says that nothing was written leaves its column held

**Found by** an independent attack on the fix of CO-6, by a model.

**How it showed.** A second `FILL`, from a column of the wrong type, got `22000`. The column, which could be read before, was then held.

**Cause.** A `FILL` commits its answer, and only then tries the rows.

**Fix.** It gets `55000`, and says that the column is held until another `FILL` succeeds. After a step that has taken effect, any other error of class `22`, `23`, `42` or `0A` becomes `40003`.

**Test.** Its case in `tests/bugs/kafka/failed_fills.py`.

**Cost.** The column is still unreadable until that next `FILL`.
