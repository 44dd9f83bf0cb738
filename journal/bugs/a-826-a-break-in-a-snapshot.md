# A-826: A break in a large incremental snapshot keeps a warning

**Found by** an independent test of the fixes of Kafka sources, by a model. **It is partly open.**

**How it showed.** Connect was stopped for 65 s after 102,000 of 140,000 rows. The rows came right, but `error` stayed.

**Cause.** [Y-66](y-66-a-busy-table-ends-a-warning.md) takes a gap of a minute for the start of another snapshot, and counts anew.

**Fixed.** If the run of Connect has changed, the gap may be an hour.

**Cost.** Two filtered snapshots within an hour, with a restart between them, count as one. Beyond 100,000 records, the changes between them can then stand in for missing rows.

**Open.** A longer outage, or a pause within one run, still wastes the snapshot. Its rows do not tell it from two snapshots, and a warning that ends too soon is worse.

**Tests.** The cases of A-826 in `tests/bugs`.
