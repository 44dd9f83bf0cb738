# LM-7: Tablets within the limit take delta nodes past `--memory`

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** 120 tables of 1,024 tablets, with three rows in each, took delta nodes of 1 GiB to 1,229 MiB, and to 1,162 after a restart.

**Cause,** as read. `log/src/bounds.rs` takes a tablet for 1 KiB, and allows 131,072 on any node. One with rows and a checkpoint took 10 kB.

**Case.** `resident_memory.the_most_tablets_keep_delta_nodes_within_their_memory`, which is expected to fail.
