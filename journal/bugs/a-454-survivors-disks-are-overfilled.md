# A-454: A lost delta node's tablets overfill the others' disks

**Found by** an independent test of the fixes of checkpoints and budgets, by a model.

**How it showed.** Key indexes took three quarters of each of three disks. After one node had been away, all three stayed `starting`, and no checkpoint finished.

**Cause.** Placement asked about memory and never about the disk. Nothing took a move back, and a node waited for a tablet's key indexes even after the tablet had left it.

**Fix.** Each node reports how many bytes of key indexes [its disk could hold](../../crates/delta/src/node/disk_room.rs), and [moves](../../crates/fold/src/plan/placement.rs) fill at most nine tenths of that.

That is only a forecast. Another process may fill the disk, and a rebuild needs the files of the last checkpoint, which may be larger than today's. So if a disk refuses an index, the moves that are on their way to it are taken back,
and it is given none for 30 s. The node then stops waiting for those tablets.

**Cost.** A tablet that fits nowhere keeps one replica, and a retiring node keeps serving it. The log's leader warns of that.

**Tests.** The cases of A-454, and two tests of the planner.
