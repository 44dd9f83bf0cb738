# A-209: `percentile_disc` and `mode` of a `JSONB` get `42883` (open)

**How it showed.** [The audit](../audit-rounds.md) asked for a percentile of each type. The error names a function that the query does not have, and asks for a cast. It is older than the selection of percentiles.

**Likely cause.** The check that keeps JSON and text apart does not know the functions that these calls become.
