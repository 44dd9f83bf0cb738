# L-70: A node whose link to the store is slow is never allowed to write

**How it showed.** The store's replies to the delta nodes were delayed by 4.5 s, under steady writes. A `CHECKPOINT` had taken 18 s. After [K-30's fix](k-30-leader-on-a-copy.md), none ended.

**Cause.** A write needed a listing that showed one of the log's last two marks. The leader made two more while the reply was on its way, so each permit had lapsed when it was granted.

**Fix.** A write keeps the mark that the log had when it began to wait. That is as safe, since a node could always be paused between the check and the write.

**Test.** The case of L-70.

**Cost.** None.
