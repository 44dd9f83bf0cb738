# Fewer bytes to the disk, and gentler ones

## The problem

A `full` run of `89f9c351` did not count. Its one disk took 930 bytes for each change, and stalled the log. Of those, 245 were the logs', 204 copies of files, 179 the disk cache,
157 compactions, 66 folds and 48 packs. The aim is 400.

## Measuring

The report used each process's `write_bytes`, which gave about 4,000. It now reads the device's own counters, and lists the writers by theirs. It also lists each second in which a write stalled, with what the disk was doing.

A dashboard's CPU had a negative part for the delta nodes, since 30 s of the stream alone have a compaction or do not. Jobs have threads of their own, so their CPU now comes from the measured time.
That part was −75 ms in the old run below, and 11 in the first new one.

## Runs

These are a sixteenth of the benchmark, on four cores of a machine whose load was about 80, with optimised `dev` builds and the folders in memory. So only the writers' counters mean anything.
**Each column is one run, and none is of the full size.** Every replayed answer was right.

```
silt bench --size quick --orders 6250000 --rate 25000 --sources 50 --tables 125 --dashboards 1 --warm-up 100 --measure 240 --check-one-in 20 --compare-one-in 20 \
    --query-nodes 2 -- --query-memory 1536MiB --delta-memory 2GiB --set fold.max_tablets=1,fold.min_file_bytes=32MiB,fold.min_fold_bytes=8MiB,\
fold.immediate_fold_bytes=52MiB,cache.memory_bytes=320MiB,cache.disk_bytes=320MiB,cache.copy_bytes=960MiB
```

| bytes for a change | before | files, packs and the cache's three faults | also young files, a fan-in of 12 and a dead share of 0.5 |
|---|---|---|---|
| seed | 2871672183 | 2358857749 | 3511676404 |
| logs | 318 | 319 | 315 |
| folds | 65 | 44 | 44 |
| compactions, and their rows | 269; 2.95 | 65; 1.06 | 39; 0.64 |
| packs | 51 | 27 | 30 |
| key indexes | 28 | 13 | 11 |
| copies | 321 | 103 | 76 |
| disk cache, and its evictions | 398 | 183; 2 | 64; 53 |
| all | 1,449 | 754 | 579 |

The second column has `cache.young_age=0s` and `cache.copy_memory_ratio=0`. The third has an eighth of `cache.young_bytes_per_second`, to keep it in scale.
Four minutes are too few for compactions to settle, so their fall is overstated, and that of copies with it: the model below expects a third fewer rows. Folds and packs are steady.

**The first way of keeping copies in memory failed.** It kept the newest files, and moved the ones that they crowded out to the disk. With a fan-in of 12 a file outlives that window, so 76 of the 78 bytes copied were
written all the same, and the memory that it borrowed caused the evictions. Now only folds' files are kept, and none is crowded out. At full size those should need a tenth of the caches' memory, and save their 44 bytes.
That is arithmetic. One run of `smoke`, at 2,000 changes a second with a fold every 3 s and ample memory, wrote 19 of the 80 bytes that it copied.

## Files

pyarrow wrote one real file of 262,144 orders in several ways. These are bytes for a row.

| | LZ4, as it was | Zstandard 1 | and `DELTA_LENGTH_BYTE_ARRAY` | at level 3 | and `BYTE_STREAM_SPLIT` for integers, at level 1 |
|---|---|---|---|---|---|
| an address | 26.2 | 16.4 | 16.2 | 15.8 | 16.2 |
| a digest | 36.0 | 17.1 | 16.3 | 18.1 | 16.3 |
| the other 17 columns | 25.0 | 24.6 | 24.6 | 24.5 | 23.3 |

All the gain is in long texts. So **only those use Zstandard,** and a scan of integers or dictionaries decodes what it did before. Splitting integers gains 5% of them, and not every reader has it.

The example `encodings` of `silt-part` writes that file in both versions, and reads it back. Five alternating rounds on the busy machine gave these, for all 19 columns.

| for a row | version 17 | version 18 |
|---|---|---|
| bytes | 87.3 | 57.7 |
| ns to write | 731, 890, 741, 565, 544 | 810, 1,155, 842, 745, 1,361 |
| ns to read | 347, 553, 347, 251, 240 | 376, 482, 343, 325, 541 |

So writing costs about 150 ns more, and reading perhaps 50. Version 17 came out byte for byte as the old build had written it, which remaking a lost file needs.

## Packs

Checkpoints every 90 s would cut packs to 19 bytes. But a snapshot every 30 s is promised, and so is losing only about a minute with the log. So the interval stays, and large spans are compressed.

## Compaction

This is a model of one tablet for 30 minutes, by cohorts of a business hour, with rows of 64 bytes. "Read" is the rows that a scan cannot skip, for each live one.

| dead share | fan-in | other rule | rows compacted for a change | read: day | week | all |
|---|---|---|---|---|---|---|
| 0.4 | 6 | | 1.88 | 1.84 | 1.28 | 1.10 |
| 0.7 | 6 | | 1.56 | 1.88 | 1.40 | 1.18 |
| 0.5 | 8 | | 1.47 | 1.98 | 1.32 | 1.12 |
| **0.4** | **12** | | **1.31** | **2.21** | **1.36** | **1.15** |
| 0.5 | 12 | | 1.15 | 2.16 | 1.40 | 1.14 |
| 0.7 | 12 | | 0.89 | 2.07 | 1.47 | 1.21 |
| 0.4 | 6 | no file under 120 s old | 1.10 | 2.30 | 1.54 | 1.14 |
| 0.4 | 6 | no file under 300 s old | 0.34 | 2.30 | 2.14 | 1.27 |
| 0.7 | 6 | only files that have stopped dying are merged | 0.49 | 2.30 | 2.09 | 1.26 |

We expected that leaving young files alone would beat the plain settings. It does not: for the same writes, scans read more. Only the fan-in changed. The dead share also bounds what every
table stores, however slowly it changes, and says when a delete frees a full disk. Where the disk is the limit, `fold.max_dead_ratio=0.7` saves another third of the compactions.

## The disk cache

Reading the cache's library showed three faults beside the want of limits.

- A full cache puts a new value in a queue of 3% of its size, and evicts it unless it is read there. A new file's blocks are loaded before anyone can read them. So *they* were written out, and old blocks that nobody read stayed. They now count as read once.
- Giving a value another form, as trimming tombstones does, counted as evicting the old one.
- Retired parts stayed on the disk, and segments were overwritten oldest first. So the blocks that last were lost, and written again.

A fixed limit on evictions was rejected: a table larger than memory needs every one. So what is read back earns its own write.
A plain minimum age for saving was rejected too, since a quiet node would restart cold for five minutes after each load. Young files have a small allowance instead.

## Stalls

A program synced 64 KB every 5 ms on the machine's disk, which is ext4 with `discard`, beside other work. These are its worst waits in two rounds, in ms.

| beside it | |
|---|---|
| nothing | 15, 9 |
| ten files of 64 MB, each synced at its end | **403, 421** |
| the same, synced every 8 MB | 84, 59 |
| the same, one file at a time | 14, 15 |
| deleting them | 35 at most |

So a sync waits for all that the device has been given, and 640 MB at once make a stall of the size that was seen. A checkpoint's packs were about that much. Discards, which we had suspected, cost little.
The emulator now syncs one large piece at a time. While it completed ten uploads of 64 MB, that program's worst wait was 29, 18 and 18 ms, against 63, 58 and 82, and its median 3 or 4 against 18 to 39.
The uploads took about 1.1 s in place of 0.55. This gain is only for a store that shares the log's disk.

**That does not prove the cause in a real run,** where the disk may also be slower. The report's list of stalls is there to settle it.
