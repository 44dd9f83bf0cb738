# M-1: An hourly rollup puts `date_bin` slots on the wrong local day

**How it showed.** An independent test of dashboards, by a model, grouped slots of 90 minutes by their day in Athens, and got other counts than a scan.

**Cause.** One grid was taken to divide another although the first went by UTC and the second by local time.

**Fix.** `Bucketing::of` lists each pairing of clocks. A local function of a UTC bin is known only to have one value in each bin, so a rollup answers it only if its buckets divide those bins.

**Test.** Its cases in `tests/bugs/rollups/views_cases.py`. `random_rollups.py` compares random nests in six zones with PostgreSQL, during writes and kills.

**Cost.** Such a query scans if the bins are finer than the rollup's buckets, in UTC too.
