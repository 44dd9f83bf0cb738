# A-353: A query of a damaged snapshot gets `40001` for ever

**Found by** an independent test of disks and the store, by a model.

**How it showed.** A named snapshot lacked a file or a pack. Its queries were told to retry, and that it was too old.

**Cause.** The reader and the delta node both took any missing object of an old snapshot for garbage.

**Fix.** They report `XX001` if a fresh catalog still keeps that snapshot.

**Test.** The cases of A-353.

**Cost.** None.
