# CN-5: `lag_seconds` is too small after an interrupted copy

**Who found it.** An independent test, by a model.

**How it showed.** A node was killed in a first copy, and many rows changed. Once the copy was in, the lag showed 9.6 s while a commit of 32 s before was missing.

**Cause.** The time of the copy's snapshot was read from the clock when its rows were about to be read, which is after the mending. Any other delay in between counted too, for both kinds of server.

**Fix.** The clock is read before the snapshot is asked for.

**Cost.** If the snapshot waits for an open transaction, the lag counts that wait too, until the source has followed on.

**Test.** The two cases of `lag_of_copies`, which hold a copy up just after its snapshot.
