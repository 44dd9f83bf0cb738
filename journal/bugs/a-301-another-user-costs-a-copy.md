# A-301: Giving a source another user costs a copy

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** The new user could not write the stamp, and the changelog's remedy, `ALTER PUBLICATION … OWNER TO`, had every table copied.

**Cause.** Any write to the publication's row counts as a change, since it may have switched off deletes for a while.

**Fix.** In part: the error and the changelog name a `GRANT`, which needs no copy. `OWNER TO` still costs one, so the bug stays open.

**Test.** `another_user_is_told_a_grant_that_needs_no_copy`.

**Cost.** One more query for each stamp.
