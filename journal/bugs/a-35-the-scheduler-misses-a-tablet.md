# A-35: The scheduler misses that a tablet was written or dropped

**How it showed.** In an independent audit (seed 27015), the leader panicked in `scheduler/inquiries.rs`, on a tablet that was no longer in the catalog, and its process exited.

**Cause.** `Snapshot::written_since` and `tablets_changed_since` rely on `OrdMap::diff`, which in `imbl` 6.1.0 [passes over the first entry after a shared leaf](https://github.com/jneem/imbl/issues/161).
So a written tablet stayed asleep and unfolded, and a dropped one stayed awake. The second did no harm until the fix of F-35 looked such a tablet up. `==` of two such maps uses the same code.

**Test.** The two cases of A-35, which need no fault. That of the panic holds at `0696dfe`, and that of the fold does not.
