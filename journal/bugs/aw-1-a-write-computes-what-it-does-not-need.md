# AW-1: A write failed on rows of a subquery that it never needed

**How it showed.** An independent test of the fixes of raced writes and subqueries, by a model, joined an `UPDATE` of one key to a view that divides sums. Another key had no units, and the statement got `22012`. Over a million rows such a write went from 0.02 s to 0.41 s.

**Cause.** The first fix of [US-2](us-2-a-recheck-runs-subqueries-again.md) computed such a view whole, to keep it for rechecks.

**Fix.** A query that runs once [keeps nothing](../one-answer-from-a-subquery.md), and its statement starts over if it would have to run again.

**Cost.** A `DO UPDATE` or `RETURNING` of several batches still computes such a subquery whole, and can fail on a row of it that it does not need.

**Test.** `a_write_of_one_query_computes_only_the_rows_of_a_view_that_it_needs` in `tests/bugs/writes/single_answers.py`.
