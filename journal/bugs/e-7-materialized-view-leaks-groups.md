# E-7: A materialized view leaks the groups that it hides

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** A reader's cast failed on a group that `HAVING` leaves out, and the error quoted its key.

**Cause.** It was planned as an ordinary view, so conditions moved below its own.

**Fix.** A materialized view is always a security barrier, in the past too.

**Tests.** The cases of E-7 in `tests/bugs`.

**Cost.** Only plain comparisons with values reach the scans under it. That was not timed.
