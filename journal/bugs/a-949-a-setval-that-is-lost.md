# A-949: A copy's `setval` is lost if its transaction drops the lender

**How it showed.** An independent test of the fix of A-840, by a model, dropped `t_old` and set the sequence of a loaded copy in one transaction. After the next swap, inserts got `23505`.

**Cause.** The commit made that copy a borrower of `t`, whose sequence did not skip the value that had been set.

**Fix.** The heir's sequence skips past that of any borrower which the commit has renumbered.

**Test.** Its cases in `tests/bugs/sequences/swap_gaps.py`.

**Cost.** None.
