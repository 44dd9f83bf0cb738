# A warm restart

A query node emptied its disk cache when it started. In a fleet of three with room for one copy, and a store held to 20 reads a second, no query was then in time for 65 s. A node with 35,000 files took 55 s to be ready.
Keeping the folder would not have been enough, because the disk had only what memory had thrown out.

## Getting memory onto the disk

| option | verdict |
|---|---|
| Write it all when the process stops | A crash is the case that matters. |
| Write each value as it is inserted | The disk is reclaimed oldest first, and folds replace files all day. So the copies of the files that stay would be overwritten, and never written again. Warming would also outrun the queue. |
| A second area on disk, for copies alone | The simplest, but `--cache-size` would no longer bound the disk. |
| **A pass every two seconds that writes whatever memory has and the disk lacks** | Chosen, and the only one built. It also makes up for failed writes and for copies that were overwritten. |

Copies must not cost capacity where the disk is needed for evicted values. So a segment from which a value was read or evicted in the last two minutes is reclaimed last, and never for a copy.
By default the disk is as large as the memory, and copies get three quarters of it. A `--cache-size` that fits in memory leaves no disk, and such a node still restarts cold.

A node that follows the delta never reads a delete bitmap, so after a restart it would have asked the store for one for each file. Top-ups now save each hot file's tombstones as of its bitmap.
Nothing is loaded back into memory before the node is ready. With one copy, others are waiting for it, and a read from its disk is quicker than that.

## What is believed

A record has a checksum over its key and value, and its key has the data and protocol versions and the epoch. We first thought that enough, since no id is reused within an epoch. But a cluster whose log and bucket are both put back
to an earlier copy reuses them all. So a key also has the checksum of its file's footer, or a hash of its bitmap's name, which has a random part. Chunks and their tombstones have no such name, and are not kept.

## Why not foyer

It can recover its folder. But it [did not survive a failed write](bugs/a-113-the-disk-cache-after-failed-writes.md), and its I/O engine cannot be replaced from outside. It also drops a write without saying so, where a pass must know. The tier is now about 500 lines of our own.

## What a file cost a scan

A query node seemed to hold 40 kB for each file, and we suspected the catalog and the footers. They are 4 kB each, and the footers were already counted in the cache. The rest was not held at all.
A scan made a future for each file's footer, each with room for a whole fetch from the store or a peer, even when the footer was in memory. The allocator then kept those pages. With 26,000 files,
a plain `sum` failed on a node of 2 GiB, having taken 605 MiB. The fetch is now boxed, as is that of a bitmap, and a scan has 1,024 under way at most.

## Results

These are optimised `dev` builds on a machine whose load was 40 to 100, so the times are rough. The table has 256 tablets and files of about 47 rows, and the nodes have 2 GiB.

| | before | after |
|---|---|---|
| A killed query node is ready, by the saved copies | 31.8 s with 33,000 files, in one run | 2.8, 2.8 and 3.6 s with 35,000, and no rows read from the store |
| Resident after scans of 16,000 files, by the boxing alone | 1,339 MiB | 542 MiB |
| The same with 35,000 | a query failed at 26,000 | 780 MiB, of which 339 were live and 151 were cache |

The fleet of three was run once, with 400 MB of `cache.disk_bytes` on each node, at 70% of its capacity. The killed node was ready 10 s after its start. No query was in time for 10 s, in place of 65, and all were from 20 s after the kill.
We did not find what those 10 s went to. A node that has lost its disk is as slow as before, and the catalog's list of files [still has no budget](bugs/f-37-wide-files-fill-the-catalog.md).
