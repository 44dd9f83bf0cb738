# F-41: Replicas whose disks are all too small never come back

**How it showed.** Both delta nodes had disks of 100 MB, and were paused while 800 MB were written. Afterwards neither could apply the log, so nothing could be folded, read or dropped.

**Cause.** While replicas are away, writers go by their budgets, and `delta.budget_bytes` took no account of the disk. [A-21](a-21-a-disk-that-its-own-chunks-fill.md)'s fix needs one replica that works.

**Fix.** A node's budget is no more than its disk's size, less the headroom, plus the memory that it has for chunks and keys.

**Test.** `audit.replicas_that_all_have_small_disks_come_back_from_what_was_written_while_they_were_away`.

**Cost.** On a small disk writers are slowed sooner, and a transaction that could never fit gets `54000`. The size is read at the start. If other files, key indexes among them, take much of every
replica's disk, one of the disks must still be given room.
