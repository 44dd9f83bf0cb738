# AL-2: A returning policy knows an undropped table's columns only by name

**Found by** an independent attack on the fix of TU-3, by a model.

**How it showed.** The subquery's table had been undropped too. A harmless new column then made the policy pass no row, which that fix had caused. A column that was dropped and added again passed for the old one.

**Cause.** An undropped table has another id, and the fix then compared lists of names. That was a guess, where the catalog has the fact.

**Fix.** A detached policy also keeps each table's lineage, so its columns are matched by identity, as in the past. The special case is gone.

**Test.** Its case in `tests/bugs/security/stale_policies.py`.

**Cost.** One more member of a field of the open data version.
