# LM-12: Compacting the markers of long keys passes `--memory`

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** After 150,000 versioned deletes of keys of 8 kB, `VACUUM FULL` took a delta node of 1 GiB to 1,227 MiB.

**Cause,** as read. `fold/src/plan/compaction.rs` counts 128 bytes for a marker, and a file of markers is ended only by their number.

**Case.** `resident_memory.compacting_the_markers_of_long_keys_keeps_delta_nodes_within_their_memory`, which is expected to fail.
