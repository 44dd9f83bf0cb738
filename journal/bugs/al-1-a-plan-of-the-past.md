# AL-1, AL-4: Two more plans show what a policy hides

**Found by** an independent attack on the fix of TU-1, by a model.

**How it showed.** Under `silt.as_of`, a plan had a hidden row's value from a view that a policy of today reads (AL-1). `EXPLAIN ANALYZE` through an owner's view counted the whole table (AL-4).

**Cause.** Today's policies are planned apart from the query, and what they read was checked and then forgotten. Counts were left out only if a policy had been applied, and none binds the view's owner.

**Fix.** What those policies read now counts towards the plan's details. A role that a view's table binds gets the logical plan, with no counts.

**Test.** The two cases of plans in `tests/bugs/security/stale_policies.py`.

**Cost.** None that is known.
