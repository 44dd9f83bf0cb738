# A-293: A correlated subquery in an `IN` list is taken for a constant

**How it showed.** An independent test of the fixes of answers and loads, by a model, saw a `DELETE … NOT IN (7, (SELECT count(*) …))` remove a row that PostgreSQL keeps.

**Cause.** DataFusion takes an item for a constant if it is one over no rows. The guard against that saw only the columns outside subqueries.

**Fix.** It also sees those that subqueries read.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
