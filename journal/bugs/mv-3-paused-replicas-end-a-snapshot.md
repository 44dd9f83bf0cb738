# MV-3: Paused delta nodes end a snapshot, and stop all checkpoints

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** A repeatable reader was open, its table split, and both replicas were paused before the snapshot was saved. Other nodes rebuilt the table. But the reader got `40001`, and no checkpoint finished while it was open.

**Cause.** A tablet that has split is asked of every delta node. The first round waited six seconds for the paused ones. Only a second round lets a node replay the log, and it had to begin within three.

**Fix.** A request at a durable pin leaves out nodes that are down, since any other can rehydrate it. A reader at such a pin always gets its second round, which covers nodes that are silent but not yet down.

**Cost.** None was seen.

**Test.** The case of two paused replicas in `tests/bugs/delta/lasting_snapshots.py`.
