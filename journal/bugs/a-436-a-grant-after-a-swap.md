# A-436: A `GRANT` goes to a table that was swapped in

**How it showed.** An independent test of the fixes of answers and loads, by a model, wrote a table, had its name swapped, and granted it. The row went to one table, and the right to the other.

**Cause.** A transaction's DDL was checked only if it changed the table's own record, which rights and comments are not in.

**Fix.** Those are compared too, so it gets `40001`.

**Test.** Its cases in `tests/bugs/files/swaps_and_quotes.py`.

**Cost.** None.
