# US-1: `MERGE` wrote nulls if a `WHEN` had a top-N subquery

**How it showed.** An independent test, by a model, gave credit to the 1,000 busiest accounts, with ties at the limit. Most of them got a null.

**Cause.** Each computed value had its own copy of all the conditions. If the copy that chose the clause said yes and that of the value said no, the value was null.

**Fix.** If a condition has a subquery, the clause is [chosen once](../one-answer-from-a-subquery.md).

**Cost.** None is known. Such a subquery now runs once, where it ran once more for each value.

**Test.** `a_merge_chooses_each_rows_clause_once` in `tests/bugs/writes/single_answers.py`.
