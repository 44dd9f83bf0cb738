# A-454: A lost delta node's tablets overfill the others' disks

**Found by** an independent test of the fixes of checkpoints and budgets, by a model.

**How it showed.** Key indexes took three quarters of each of three disks. After one node had been away, all three stayed `starting`, and no checkpoint finished.

**Cause.** By reading, placement asks about memory and never about the disk, and nothing takes the move back.

**Open.** No fix has been tried.

**Tests.** The cases of A-454.
