# L-111: No checkpoint finishes in a store that is slow to show new objects

**How it showed.** An independent review hid each new object from the other nodes for two seconds, as a shared folder may. Since the fix of [L-78](l-78-an-endpoint-that-moves.md), no checkpoint then finished, so the log grew towards its budget.

**Cause.** The leader looked for the delta nodes' packs only once, and they for its manifest. The next attempt had new ones, and failed in the same way. A job's witness already looked twice.

**Fix.** Whoever confirms a job, a bulk load or a checkpoint looks again after three seconds.

**Test.** The case of L-111.

**Cost.** An object that is really missing fails its step three seconds later. A store that takes longer than that to show an object, or whose listings of `line/` lag, cannot be used.
