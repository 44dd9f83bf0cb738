# H-47: A damaged table keeps each starting query node from serving for two minutes

**Found by** the model that fixed [C-21](c-21-a-damaged-table-stops-checkpoints.md), in a case of that.

**How it showed.** `silt up` took 123 s, and the query node warned that it could not load its share in time.

**Cause.** Warming passed over a damaged file, but not over a hot table that no delta node could describe. It began again until its deadline, and never reached the later tables.

**Fix.** It passes over that table too.

**Cost.** None.

**Tests.** The case of H-47.
