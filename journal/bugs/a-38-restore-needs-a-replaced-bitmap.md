# A-38: A restore needs a damaged bitmap that a fold has replaced

**How it showed.** `a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good` failed in about one run of eight. It damages a bitmap, has a fold replace it, and restarts the cluster. Both
delta nodes then gave the tablet up again and again, and `CHECKPOINT` never succeeded.

**Cause.** A restore begins at the last manifest, and reads the bitmaps that it names. If no checkpoint has been written since the fold, those include the damaged one, although no present snapshot needs it.
So the table looked healed, and the next restart lost it. This is part of what [D-7](d-7-damaged-object.md) left.

**Fix.** The replay must know exactly which rows were dead, so the restore gets the old bitmap's rows from elsewhere, and checks their count.

- A job that meets a damaged bitmap makes it again, from the replicas' dead rows less the later tombstones, and stores it beside the original as a *repair*. That also serves if the job rewrites the file.
  The collector keeps a repair for as long as the original.
- Otherwise the restore takes the file's present bitmap, less the checkpoint's tombstones. If the count is right, no other row has died, and those are the rows.

**Considered.** A checkpoint straight after the fold only narrows the window. Restoring from the swap would give chunks other names and positions than the other replica's. Replaying without the bitmap cannot
tell whether a partial update found a live row.

**Tests.** The case of A-38, and two more in `damaged_objects::` of the simulation.

**Cost.** A new kind of object, written only after damage. An earlier release takes it for an orphan.

**What is left.** As in D-7, a restore still fails with `XX001` on a key index that the last checkpoint names, even if its file has since been rewritten. So it does on a bitmap that was damaged only after it was replaced,
if more rows of its file had died or the file is gone. No job has claimed to heal those, and the next checkpoint ends the need. They are open as [L-114](l-114-a-restore-needs-replaced-objects.md).
