# J-9: A parameter is read as another number in each place

**How it showed.** An independent test of transactions, by a model, left the lead that `$1 BETWEEN SYMMETRIC` a `REAL` and a `NUMERIC` misses rows for `1e-05`. Beside PostgreSQL, 25 of 756 comparisons then differed for this cause, among them plain ones such as `$1 >= r AND $1 <= d` with `0.1`.

**Cause.** An untyped parameter is bound as a quoted literal, which each place reads in its own type. [J-8](j-8-a-parameter-before-between.md) gave it one type only before `BETWEEN`, and only if it had a point.

**Fix.** If its first place is a comparison, the query is described with a separate parameter in each place. If those get different kinds of number, it is given the first.
One whose first place is no comparison is left as it was, since the types that are inferred there are less sure.

**Test.** Its cases in `tests/bugs/writes/straddlers.py`.

**Cost.** A query is planned once more if it repeats an untyped number that is not an integer of at most 24 bits.
