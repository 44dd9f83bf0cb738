# K-200: Deleting most rows does not free full delta disks

**Found by** an independent test of disks, by a model, as a lead with no case.

**How it showed.** Key indexes had filled the disks, so folds failed. Three quarters of the rows were deleted, and `CHECKPOINT` went on failing. If only one replica was full, that one stayed down.

**Causes and fixes.** Only a compaction makes the indexes smaller.

| cause | fix |
|---|---|
| A tablet for which a `CHECKPOINT` or a `VACUUM FULL` had waited got no compaction until its fold had succeeded. | It may be compacted between failed folds. |
| Folds could fill the disk to the last byte, and a compaction stores its output before it frees its inputs. | A job whose indexes grow leaves a tenth of the room, and at most 1 GiB. |
| A compaction takes many files at once. | After a failure it takes only the one whose output is smallest. |
| A replica that was down stood at an old swap, waiting for indexes that had long been replaced. | It gives that tablet up once there is a later checkpoint, and rebuilds it from there. |

**Cost.** Folds stop a little before the disk is full.

**Tests.** The cases of K-200.
