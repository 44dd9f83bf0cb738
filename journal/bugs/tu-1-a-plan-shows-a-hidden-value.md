# TU-1: `EXPLAIN` through a view prints values of rows that a policy hides

**Found by** an independent test of row-level security, by a model. No release had it.

**How it showed.** A tenant could read both a table with a policy and its owner's barrier view, which compared a column with that table's `max`. The view's plan had the maximum, which was of a hidden row.

**Cause.** A plan shows expressions if its role could itself read all that is under the views. That was judged by `SELECT` alone, which a bound role has.

**Fix.** A role also does not see through a view if it is bound by a table that the view reads by another role's rights, at the query's snapshot or now.

**Test.** Its case in `tests/bugs/security/stale_policies.py`.

**Cost.** Such plans have no expressions.
