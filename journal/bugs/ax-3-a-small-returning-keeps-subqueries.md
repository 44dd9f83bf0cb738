# AX-3: A `RETURNING` of two rows failed on rows that it never needed

**How it showed.** A second independent test of the fixes of raced writes, by a model, got `22012` from an upsert of one old key and one new.

**Cause.** Inserts, updates and moved keys are in separate batches, and any statement of several kept its subqueries, as in [AW-1](aw-1-a-write-computes-what-it-does-not-need.md).

**Fix.** Small batches are gathered into one query.

**Cost.** None.

**Test.** `a_write_of_one_query_computes_only_the_rows_of_a_view_that_it_needs` in `tests/bugs/writes/single_answers.py`.
