# OP-5: `silt check` passes over dropped tables and most snapshots

**How it showed.** An independent test, by a model, was told that nothing was damaged, while `UNDROP` and a snapshot `FOR 1 HOUR` gave `XX001`. The search for the same mistake found two more: it passed a damaged column that had been dropped since a snapshot, and a damaged part of a pack that only a snapshot needs.

**Cause.** It read only named snapshots with two hours to live, since any other might be deleted meanwhile and look damaged. And it took an object for read if the present used any part of it.

**Fix.** It reads every kept manifest, and reports what one lacks only if the last mark [still spares it](../what-a-mark-spares.md). It verifies each file whole, and remembers soundness for each part of a pack.

**Cost.** A check reads all of the history, and the present's packs twice. Damage that only the past needs fails it until that past ends.

**Test.** The four cases under OP-5 in `tests/bugs/history/check_verdicts.py`.
