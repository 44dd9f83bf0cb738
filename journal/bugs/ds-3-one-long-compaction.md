# DS-3: One long compaction stops writes to every table

**It is not fixed yet.**

**Who found it.** An independent test of the design at its limits, by a model, at `89f9c351`.

**How it shows.** With a delta of 64 MB and a slow store, a `VACUUM FULL` of one table had writes to another refused with `53000` from second 14.

**Cause,** as read. There is one horizon, and it may pass no open job, so no tablet frees a retired chunk. A job need hold only its own inputs.

**Case.** `shared_barriers.a_long_compaction_does_not_stop_writes_to_another_table`, which is expected to fail.
