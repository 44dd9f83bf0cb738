# H-45: A moved store is not checked if its last mark is damaged

**Found by** a model's reading of the code, during an independent test.

**How it showed.** A copy that lacked a snapshot's files became the store with no warning, and the snapshot gave `XX001`.

**Cause.** A move is known by the address in the last mark. A damaged mark has none, which passed for no move.

**Fix.** The latest sound record of the line decides. If none is sound, the store is checked as if it had moved.

**Cost.** None.

**Tests.** The case of H-45.
