# AL-1: A plan of the past shows what a policy hides

**Found by** an independent attack on the fix of TU-1, by a model.

**How it showed.** Under `silt.as_of`, a plan had a hidden row's value from a view that a policy of today reads.

**Cause.** Today's policies are planned apart from the query, and what they read was checked and then forgotten.

**Fix.** What those policies read now counts towards the plan's details.

**Test.** Its case in `tests/bugs/security/stale_policies.py`.

**Cost.** None that is known.
