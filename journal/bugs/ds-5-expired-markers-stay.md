# DS-5: Expired markers are never removed

**It is not fixed yet.**

**Who found it.** An independent test of the design at its limits, by a model, at `89f9c351`.

**How it shows.** With markers that last a second, an empty table with a `version_column` still had all twelve rounds of 100,000 keys in its key indexes 45 s later.

**Cause,** as read. Only a rewrite drops a marker, and expiry is no reason for one. A file of markers that is half full is not small, has no dead rows and overlaps nothing.

**Case.** `expired_markers.expired_markers_leave_the_files`, which is expected to fail.
