# F-9: A delta node that cannot spill grows past its memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** With both delta disks full, no write was refused, and both nodes passed `--memory`.

**Cause.** A failed spill was only logged, and its bytes still counted as spillable.

**Fix.** Chunks and staged batches that the disk refuses count against `delta.unspillable_bytes`, so folds begin, and writers are slowed and
then refused. Writers do not wait for a node that is catching up. So a quarter past that budget it stops reading the log, and then
[reports `down`](k-5-a-delta-node-with-a-failed-disk-stays-up.md) until it can spill.

**Tests.** The case `delta_nodes_that_cannot_spill_stay_within_their_memory`, and
`a_node_that_catches_up_with_no_room_to_spill_is_down_until_it_has_room`.

**Cost.** While one replica cannot spill but is up, a transaction that does not fit in its memory gets `53000`. Restoring from a checkpoint
did not stop at the budget, until [A-22](a-22-restore-onto-a-full-disk.md).
