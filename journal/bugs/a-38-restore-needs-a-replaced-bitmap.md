# A-38: A restore needs a damaged bitmap that a fold has replaced (open)

**How it showed.** `a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good` failed in one run of the tests. It damages a bitmap, has a fold replace it, and restarts the cluster. Both
delta nodes then gave the tablet up again and again, and `CHECKPOINT` never succeeded.

**Cause.** A restore begins at the last manifest, and reads the bitmaps that it names. If no checkpoint has been written since the fold, those include the damaged one, although no present snapshot needs it.
This is part of what [D-7](d-7-damaged-object.md) left.

**Tried.** Nothing yet. A fold that does without a bad bitmap could ask for a checkpoint at once, but that only narrows the window. A restore could instead do without a bitmap that a later swap replaces.

**Tests.** The case of A-38, which holds checkpoints off. The test above meets the bug only by a race.
