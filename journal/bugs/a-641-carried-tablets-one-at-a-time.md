# A-641: Many damaged tables slow the restart of a delta node

**Found by** an independent test of the fix of [C-21](c-21-a-damaged-table-stops-checkpoints.md), which had caused it, by a model.

**How it showed.** With one lost pack of 400 small tables, and a store that took 50 ms, a sound table could not be read for 41 s after a restart. The checkpoint took 64 s.

**Cause.** Carried tablets were saved and restored one at a time.

**Fix.** Small ones are restored 64 at a time, and the steps of 32 tables are put at once. In one run, the restart then took 1 s, and the checkpoint 12 s.

**Cost.** Large ones still take turns, and so does the copying of spans after a vacuum.

**Tests.** The case of A-641.
