# A merged key index

## The problem

A key was sought in every file of its tablet whose range of keys held it. With rising keys that is about sixteen files, and the filters
in use are few. A random key is in the range of all 1,350 files that a tablet has at 100 billion rows, and a twentieth of their filters fit in memory.
Each of the others is a read of 13 kB. The test below counted 970 reads for one insert among 1,000 files.

## The options

Only the last was built. The others' figures are estimates for a tablet of three billion keys.

| option | for | against |
|---|---|---|
| All filters in memory | No new structure. | 37 GB a node, and still 1,350 tests for each key. |
| One index sorted by key, in the format of a file's | Rising keys keep their locality, and it needs no confirming. | 20 bytes a key again, two reads a level, and merges that compare keys. |
| A hash table on disk, updated in place from a buffer | One read. | Every compaction repoints its keys, and each flush of a small buffer rewrites the table: about 70 times. |
| Hashes with positions, never confirmed | No read of the file's index. | Two keys can share a hash, and one of them would lose its row. |
| Hashes in levels that grow sixfold | Each entry is written 11 times. | One read at 16 files and three or four at 1,000. |
| **Hashes and file numbers, in at most two levels** | Two reads at any size, of 1 KiB each. About 5 bytes a key. | Each entry is written about 18 times. |

It only says which files to ask, and has dead rows and markers too. So it is a function of indexes that never change. No write touches it, a swap
cannot outdate it, and replicas need not have the same one. Leaving dead rows out would have made it smaller, but their versions decide later writes.

It is not kept across a restart, so it has no stored format at all. A restart reads every index anyway, to check it. The price is that a large
tablet is slow until it has been merged again.

**When to merge** is the ski-rental rule, twice. Unmerged files go into the small level once searching them has cost what that would. The small level goes
into the large one once its rewrites add up to the large one's size. We first meant to decide by the tablet, with a switch that stays on. But one backfill of old keys
would then have made every later write of a recent key read the disk. So each key first tries the filters that are in memory, and uses the levels only if one is not.

A hash of an erased key can confirm a guess. An hourly rewrite would have broken the promise of ten minutes, and one every ten minutes would write 200 MB/s on a
full node. So levels are purged when a `VACUUM FULL` ends.

## The figures

Counted, with the share of the indexes in memory that 1 GiB is on a node with 14 billion keys. Files have 8,192 keys and batches two, in the
proportion of real ones. The small tablet is at its best, with one level, and the large one at its worst.

```
cargo test -p silt-delta --lib merged -- --include-ignored --nocapture
```

| reads, and kB, for a change | 16 files: before | after | 1,000 files: before | after |
|---|---|---|---|---|
| insert | 8.3, 102 | 1.0, 1.0 | 970, 6,148 | 2.0, 2.0 |
| update | 7.1, 76 | 3.8, 22 | 806, 5,108 | 5.7, 24 |

So an update's reads grow by half. An insert's just double, from one level to two.

On a real delta node with 20 million UUIDs in one tablet and the same share in memory, in batches of 512 of which half were updates. The page cache had
everything, the build was the `dev` profile, and the machine was overloaded. "Before" is the same binary with `delta.merge_indexes_ratio` at a billion, and the runs alternated.

| the node's CPU for a change, µs | before | after | reads: before | after |
|---|---|---|---|---|
| 16 files | 31.9, 33.2, 32.5 | 12.2, 13.1, 11.9 | 4.9 | 2.1 |
| 310 files | 68.1, 74.3, 70.0 | 13.6, 13.6, 14.3 | 6.9 | 2.1 |

The merged index was in use 6 to 12 s after each restart, and had written 10 to 13 bytes a key, half of them temporary. The 310 files are small, so a batch shared many
of its reads, which flatters "before".

## A disk that is not in the page cache

A full node has hundreds of gigabytes of indexes, and five reads of a device in a row would hold a tablet to 2,000 changes a second. So a batch announces all its reads of one level with
`posix_fadvise` before it waits for any. That costs a second call for each and a second read of each branch, so it is done only while `getrusage` shows that the process is reading the device.
Timing the reads instead would have switched it off as soon as it worked.

500 cold reads of 1 KiB took 144, 206 and 42 µs each in a row, and 53, 36 and 7 once announced, alternately on a shared disk. A test checks that no read of a batch is unannounced.
A comparison on real nodes was lost in the machine's noise. Pages of dead rows are still read one by one.

## What is left

- An update still reads its file's branch, of which it needs a few bytes. An entry could name the leaf instead, for 13 more bits and a table of offsets in memory.
- Nothing was run with more than 20 million keys.
