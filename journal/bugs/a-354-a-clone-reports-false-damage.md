# A-354: A clone whose snapshot ends meanwhile reports damage

**Found by** an independent test of disks and the store, by a model.

**How it showed.** A snapshot was dropped during a `CLONE … AS OF`, which failed with `XX001` in a sound cluster.

**Cause.** A copy took every missing old object for lost.

**Fix.** It gives `40001` if history no longer keeps the manifest.

**Test.** The case of A-354.

**Cost.** None.
