# H-46: `UNDROP` gets `40001` for ever if a key index is damaged

**Found by** the model that fixed [C-21](c-21-a-damaged-table-stops-checkpoints.md), in a case of that.

**How it showed.** Each try took some 16 s, and asked for another.

**Cause.** Whatever kept a load's replicas from fetching its indexes was reported as retryable. But a clone, a restore or an undrop shares the same indexes each time.

**Fix.** Their last attempt reports damage as `XX001`.

**Cost.** None.

**Tests.** The case of H-46.
