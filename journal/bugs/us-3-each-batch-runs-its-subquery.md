# US-3: A large `DO UPDATE` or `RETURNING` ran its subquery for each batch

**How it showed.** An independent test, by a model, stored `(SELECT gen_random_uuid())` in 100,000 rows, and found 37 values.

**Cause.** Each batch is a query of its own.

**Fix.** The first batch [keeps](../one-answer-from-a-subquery.md) the rows of such subqueries for the others. So it does with a branch of a `UNION` inside a correlated subquery, which an attack on the fix found to be missing. `SELECT DISTINCT ON` had the same fault, since its key is copied to the sort and to the select list. A key that has such a subquery is now computed once, below them.

**Cost.** They are held until the statement ends.

**Test.** `every_batch_has_the_answers_of_the_first` and the next case in `tests/bugs/writes/single_answers.py`.
