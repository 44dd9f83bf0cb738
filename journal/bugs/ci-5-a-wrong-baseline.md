# CI-5: The test of many scans has a wrong baseline

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** Thirty scans fetched 1.23 times the bytes of one, where 1.2 are allowed.

**Cause.** The test was wrong. The thirty were right, and the one was low: a node follows a table once it has scanned it, and counts those bytes elsewhere.

**Fix.** The table of the baseline is scanned only when it is full. The limit is the same.

**Cost.** None.

**Test.** `scans::many_scans_of_the_delta_fetch_it_once`.
