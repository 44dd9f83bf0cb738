# LM-8: The catalog that is allowed does not fit log nodes

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** 700 tables of 1,600 columns took the leader to 1,525 MiB, with a limit of 1,343.

**Cause,** as read. `log/src/bounds.rs` counts 32 bytes for a column, which took 800.

**Case.** `resident_memory.a_million_columns_keep_log_nodes_within_their_memory`, which is expected to fail.
