# A-383: A new password after a failover costs a copy

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** `CONNECTION` with the same URL had every table copied.

**Cause.** The catalog still named the old primary.

**Fix.** `CONNECTION` leaves it to the source's witness to judge the server.

**Test.** The cases of A-383 in `tests/bugs`.

**Cost.** None.
