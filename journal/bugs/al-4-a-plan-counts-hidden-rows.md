# AL-4: `EXPLAIN ANALYZE` through an owner's view counts the rows that a policy hides

**Found by** an independent attack on the fix of TU-1, by a model.

**How it showed.** A tenant who saw one row of a table was shown its whole size, in the plan of its owner's barrier view.

**Cause.** Counts were left out only if a policy had been applied, and none binds the view's owner.

**Fix.** A role that a view's table binds gets the logical plan, with no counts.

**Test.** The case of TU-1, in `tests/bugs/security/stale_policies.py`.

**Cost.** None that is known.
