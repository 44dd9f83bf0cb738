# A-437: A write between two renames hides a swap of columns

**How it showed.** An independent test of the fixes of answers and loads, by a model, found one transaction's values divided between two columns.

**Cause.** Since the fix of A-292, only the names at the last write were remembered.

**Fix.** The transaction remembers what each name has meant at any of its writes.

**Test.** Its cases in `tests/bugs/files/swaps_and_quotes.py`.

**Cost.** It copies the names of the columns once for each table that it writes. That was not timed.
