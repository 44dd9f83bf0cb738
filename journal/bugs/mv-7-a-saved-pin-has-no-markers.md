# MV-7: A lone `MERGE` into a versioned table fails once the delta is half full

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** A `MERGE` of some seconds got `40001`, "the snapshot is too old", beside a half-full delta and a writer of other keys.

**Cause.** The horizon passes a saved pin from there on. A saved pin had no markers, so the request for deleted keys could not be answered from a rehydrated tablet. It also went to the replicas of the snapshot's own time.

**Fix.** A pin's manifest has the markers of its LSN, which [the design](../markers-as-of-a-snapshot.md) of CO-1 keeps. The request is rehydrated and routed like any other read.

**Cost.** Saving a pin writes those of its markers that no checkpoint has. The manifest's layout is unchanged.

**Test.** `a_saved_pin_has_its_deleted_keys_and_its_counts`, in `crates/delta/tests/replicas/old_snapshots.rs`.
