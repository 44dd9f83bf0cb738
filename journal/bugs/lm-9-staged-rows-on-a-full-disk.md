# LM-9: Staged rows that a full disk refuses stay in memory

**It is not fixed yet.**

**Who found it.** An independent test of nodes at their limits, by a model, at `89f9c351`.

**How it shows.** The delta nodes' disks filled, and a write of 1.4 GB was accepted. Nodes of 1 GiB reached 1,340 MiB.

**Cause,** as read. `delta/src/node/staged.rs` keeps each batch that the disk refuses, and the staging goes on.

**Case.** `resident_memory.a_large_commit_on_disks_that_fill_keeps_delta_nodes_within_their_memory`, which is expected to fail.
