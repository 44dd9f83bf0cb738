# AD-4: `live_rows` is null in a pinned snapshot that is read by replay

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** A repeatable reader's table split, and lost both replicas before the pin was saved. `count(*)` worked, and `live_rows` was null.

**Cause.** MV-6's fix counts from the pin's manifest, and there was none yet. The figures were asked for only once, with no offer of a replay.

**Fix.** For a pin, the tablets that were refused are asked for again, and are rehydrated.

**Cost.** That replay, for those tablets alone.

**Test.** The case of two paused replicas in `tests/bugs/delta/lasting_snapshots.py`.
