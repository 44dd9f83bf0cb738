# CI-1: The test of a spread table counts hedges

**Who found it.** CI, twice. An independent test, by a model, reproduced it by stopping the scanning node for 250 ms.

**How it showed.** `a_big_table_is_spread_and_a_small_one_read_in_place` expects that only the first of three queries fetches the delta's rows. A later one did too.

**Cause.** The test was wrong. A worker that misses a probe for 30 ms is hedged, and its standby rightly fetches the rows again. Top-ups could also fetch them before the first query.

**Fix.** Those three queries are not hedged, and the cluster has no top-ups. The assertion is the same.

It and three other tests that stop no node also assert that no query was run again. A busy machine can silence a worker for the 1.25 s after which it is rightly given up.
That wait is now the setting `engine.worker_timeout`, and those tests make it an hour.
That of stalls makes it ten seconds, so that a worker which computes for fifteen must still answer its probes.

**Cost.** One more setting.

**Test.** The same.
