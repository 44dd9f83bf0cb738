# AX-2: An `UPDATE` started over although its recheck needed no subquery

**How it showed.** A second independent test of the fixes of raced writes, by a model, changed the top 100 rows beside a feed. The statement ran three times, and the feed waited for the last.

**Cause.** The fix of [AW-1](aw-1-a-write-computes-what-it-does-not-need.md) started over for any recheck, even one of the assignments alone.

**Fix.** Those are computed again if they have no subquery.

**Cost.** None.

**Test.** `a_recheck_of_only_the_assignments_does_not_start_over` in `tests/bugs/writes/single_answers.py`.
