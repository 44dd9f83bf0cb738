# MV-6: `live_rows` is null in a snapshot that can be read

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** Under `silt.as_of`, and in a repeatable read after the delta nodes had restarted, `count(*)` worked but `live_rows` and `n_live_tup` were null.

**Cause.** Only live tablets answered for their figures. The request also went to the replicas of the snapshot's own time.

**Fix.** A node that lacks the snapshot counts from its manifest, whose headers have the length of every stream. To rehydrate would have been one line, but one look at `silt.tables` would then restore the whole database's delta.
The request goes to the present replicas.

**Cost.** One read of the manifest for each set of replicas. There, `delta_bytes` is the size in the packs. The figures stay null for a tablet that was damaged at the time, and while all its replicas are away.

**Tests.** `tests/bugs/delta/lasting_snapshots.py`, and `a_saved_pin_has_its_deleted_keys_and_its_counts` in `crates/delta/tests/replicas/old_snapshots.rs`.
