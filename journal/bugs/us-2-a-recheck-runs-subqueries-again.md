# US-2: `UPDATE … FROM (row_number())` gave a number twice beside another writer

**How it showed.** An independent test, by a model, numbered 300,000 invoices while another client paid some. About a hundred got a number that another had.

**Cause.** A recheck ran the whole query again for the changed rows, and ties fell otherwise.

**Fix.** If a subquery or a view need not give the same rows twice, the statement [starts over](../one-answer-from-a-subquery.md) in place of such a recheck.

**Cost.** If it keeps losing, the other writers wait for all of its length.

**Test.** `a_recheck_has_the_answers_of_the_first_run` in `tests/bugs/writes/single_answers.py`.
