# A-276: New tables go to delta nodes that never come up

**How it showed.** An independent test of scaling, by a model, found it. Two nodes joined without a way to the store. A new table was placed on them and could not be read, and no checkpoint finished.

**Cause.** The scheduler waited for a `starting` node for ever.

**Fix.** One that has never caught up and reports that it lacks the store counts as down, and its tablets move after a sixth of `fold.lost_after`. With the whole of that, the case took 97 s.

**Test.** The cases of A-276.

**Cost.** None.

**Not changed.** A new table is still placed on such nodes, and waits until they count as lost.
