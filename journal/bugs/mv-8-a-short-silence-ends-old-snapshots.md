# MV-8: A fault of a few seconds ends every snapshot that is older than 5.5 minutes

**It is not fixed yet.**

**Who found it.** An independent test of the core while its data changes place, by a model, at `89f9c351`.

**How it shows.** A repeatable reader got `40001` after its node was paused for 3 s. So did all readers, after a leader had heard no query node for some seconds.

**Cause,** as read. The 5.5 minutes for which a pin outlasts its node count from when the pin was made, and not from when the node fell silent (`fold/src/plan/horizon.rs`).

**Case.** `slow_readers.a_snapshot_outlasts_a_short_pause_of_its_node`, which is expected to fail.
