# Q-88: `IS DISTINCT FROM` a quoted literal failed in a select list

**How it showed.** A comparison of random reports with PostgreSQL found that `SELECT id IS DISTINCT FROM '…'` gave `42883` for a `UUID`, a `BOOLEAN`, an `INTERVAL` or an array. So did a parameter with no type.
It also found that a `NUMERIC` which is too large for an integer gave `22P02`, and not `22003`.

**Cause.** The literal got its type only once the plan was built, and DataFusion asks for the type of a result before then. Arrow's wording of that overflow was not known.

**Fix.** The test is marked, as a `CASE` is, so that its operands are aligned at once. The wording is listed.

**Test.** The case of Q-88.

**Cost.** None.
