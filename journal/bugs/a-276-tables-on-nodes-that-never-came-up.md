# A-276: New tables go to delta nodes that never come up

**How it showed.** An independent test of scaling, by a model, found it. Two nodes joined without a way to the store. A new table was placed on them and could not be read, and no checkpoint finished.

**Cause.** The scheduler waited for a `starting` node for ever.

**Open.** Counting such a node as lost mends the case, but has yet to pass the whole simulation.

**Test.** The cases of A-276.
