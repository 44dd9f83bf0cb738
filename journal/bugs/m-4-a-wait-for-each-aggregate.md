# M-4: A statement waits ten seconds for each of its aggregates

**How it showed.** An independent test of dashboards, by a model, saw a union of three aggregates wait 30 s for one rollup.

**Cause.** Each slice began a new wait.

**Fix.** A statement remembers the rollups that have failed it, and scans at once where it would need one again.

**Test.** Its cases in `tests/bugs/rollups/dashboards_cases.py`.

**Cost.** None that is known.
