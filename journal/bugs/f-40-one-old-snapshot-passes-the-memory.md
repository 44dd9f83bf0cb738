# F-40: One old snapshot takes delta nodes past their memory

**How it showed.** A snapshot read a table that had since been dropped, and whose unfolded rows eight nodes had shared. Each node that was asked rehydrated all of it.

**Cause.** The snapshot that was read last may pass the bound of [D-11](d-11-old-snapshots-fill-the-delta.md), and its keys cannot spill.

**Fix.** A rehydrated tablet keeps no keys. A look-up searches its chunks' key columns, as it does in a retired chunk.
To retire the tablet would have been simpler, but it would have shown readers an open chunk as sealed.

**Test.** `delta.one_old_snapshot_beside_a_full_delta_keeps_delta_nodes_within_their_memory`.

**Cost.** A look-up by key in a rehydrated snapshot takes time in proportion to its tablet's unfolded rows. Its tombstones are still in memory, and so are its keys while an unsaved pin is replayed.
