# A-803: One lost mark and one lost file stop every fold

**It is open.** The fix of [R-5](r-5-an-old-copy-with-no-marks.md) caused it, and is kept, because R-5 lost rows and this only waits.

**How it showed.** An independent test of that fix, by a model, removed the older of a stopped cluster's two marks, and the file of a dropped table. `CHECKPOINT` then got `40001`.

**Cause.** A store with one mark shows no age, so it must be whole before a second is put.

**No fix was built.** Keeping three marks would make one loss harmless again. That changes what every listing and every check of the line sees, and there was no time to attack it.

**Test.** The case of A-803 is expected to fail.

**A lead, by reading.** Only a new leader that found no marks deletes `line/incomplete`. One that is put in another way than the manual says stays, and covers later copies too.
