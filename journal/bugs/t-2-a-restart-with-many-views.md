# T-2: A restart with hundreds of materialized views passes `--memory`

**How it showed.** An independent test under stress, by a model, restarted a cluster with 2,000 tables and 500 views. A query node had 2,054 MiB of 1,024.

**Cause.** Every rollup decoded the whole catalog of its checkpoint at once, and kept it while it loaded.

**Fix.** They go through the bounded catalogs of [T-1](t-1-idle-readers-of-the-past.md), which join the readers of one manifest. A rollup then keeps only its own table of that catalog.

**Test.** The cases of T-2.

**Cost.** Rollups that were saved at different checkpoints wait for each other's manifests.
