# A-209: `percentile_disc` and `mode` of a `JSONB` get `42883`

**How it showed.** [The audit](../audit-rounds.md) asked for a percentile of each type. The error names a function that the query does not have, and asks for a cast. It is older than the selection of percentiles.

**Cause.** The check that keeps JSON and text apart did not know the functions that these calls become.

**Fix.** It has rules for both. `mode` compares the values by their keys, so `1` and `1.0` are one.

**Test.** Its case, in `tests/bugs/sql/analytics.py`.

**Cost.** None.
