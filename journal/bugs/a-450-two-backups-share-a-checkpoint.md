# A-450: A weekly backup is refused once it has begun together with an hourly one

**Found by** an independent test of the fixes of checkpoints and backups, by a model.

**How it showed.** After 32 more hourly backups, the weekly place was said to be another copy's.

**Cause.** The fix of A-323 recorded a checkpoint under one name, so it counted among the hourly place's 32.

**Fix.** A shared checkpoint is recorded under both names together, which have 32 of their own.

**Tests.** The cases of A-450.

**Cost.** None.
