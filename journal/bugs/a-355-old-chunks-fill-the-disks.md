# A-355: One query of the past fills the delta nodes' disks

**How it showed.** An independent test of disks, by a model, read a snapshot that had a large delta. Writes were refused, and both delta nodes went down.

**Cause.** Rehydrated tablets may take another whole budget of the disk, and stayed for five minutes even when the live tablets could not spill.

**Fix.** While chunks cannot spill, only those that were read in the last second stay. None does once the node is out of memory.

**Test.** The cases of A-355.

**Cost.** On such a disk, a query of the past is slow or gets `40001`, and writers may be refused while it runs.
