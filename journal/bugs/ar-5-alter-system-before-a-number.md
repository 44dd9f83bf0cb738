# AR-5: An `ALTER SYSTEM` before its string's number takes effect on a resend (open)

**Found by** an independent test, by a model.

**How it showed.** A string had `ALTER SYSTEM`, then a `silt.sequence`, then a write. Its resend altered the system again.

**Cause,** as read. The fix of AL-6 sees only a number that is already set. To refuse an `ALTER SYSTEM` that other statements follow would close it, and would break strings that the release allows with a warning.

**Fix.** None has been tried yet.

**Test.** Its case in `tests/bugs/log/interrupted_proposals.py`, which is expected to fail.
