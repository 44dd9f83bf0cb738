# The log at a million changes a second

## Bytes

On one machine the three log nodes wrote 145 MB/s at 400,000 changes a second, to a disk that saturates near 480. We first compressed 750 made-up orders, of 177 bytes each, in a script:

| | bytes a row |
|---|---|
| LZ4 | 123 |
| Zstandard, at levels 1 and 3 | 95 and 92 |
| Zstandard at level 1, one block for each column | 72 |
| Their entropy, roughly | 50 |

So a table that has 256 changes in a proposal is now compressed by column. With fewer, making twenty sets of codes costs more than the rest: 2 µs a row for 125 rows, against 0.6 for 750.

These are one run each of the stream alone, with two million orders, on six cores of an overloaded machine:

| | the log writes, MB/s | the feed, MB/s | cores: log, delta, query | all |
|---|---|---|---|---|
| LZ4 | 127 | 84 | 1.5, 1.9, 2.0 | 5.5 |
| by column, in three runs with other switches | 84 to 86 | 56 to 57 | 1.2 to 1.4, 2.0 to 2.2, 2.1 to 2.2 | 5.4 to 5.6 |

By the profile, the columns cost the query and delta nodes about 0.4 cores, and there the log nodes got most of that back. [On a quiet machine](one-wait-for-a-commit.md#on-a-quiet-machine) the total rose. Longer matches, a smaller hash table and a faster search
saved a tenth of the compressor's time for 4% more bytes, and were not kept. Nearly no search at all gave 110 bytes.

## At full rate

These are one run each of release builds on a quiet machine, where all nodes and the store share one disk. "After" also has [the other changes to commits](one-wait-for-a-commit.md). Waits are p50 / p99 in ms.

| changes a second | before | after |
|---|---|---|
| 1,000,000 with analysts; 40 million orders, 5 + 40 s | dashboards 303 / 3,854; acknowledgments 3,419 / 6,607; 72 GB written | 107 / 341; 16 / 1,461; 55 GB. It held for 35 s, and then stalled. |
| 2,000,000 alone; 20 million orders, 5 + 20 s | held for 5 s, and then took about 840,000 | held for 5 s, and then took about 1,220,000 |
| 1,000,000 alone, with random keys | 36 / 5,038, with one stall | 46 / 4,278, with one stall |

**None of these rates is held.** The nodes took at most 15 of their 24 cores. The likely limit is the disk, which takes 1 GB/s in bursts and then about 450 MB/s: at two million, the three logs alone would write 440.
That is why the columns stay, although they cost CPU. Separate disks have not been tried.

**Why 35 s?** One guess is that the delta then outgrows `delta.chunk_memory_bytes`, which is at most 2 GiB however large the node. With the disks in memory, nine cores held 600,000 changes a second for 45 s, on 6.2 cores
with 64 MiB for chunks and on 6.5 with 1 GiB, once each. So spilling costs no CPU to speak of. But past the limit each replica spilled 80 MB a second, as much as with no memory at all. At a million that is about 270 MB a second more,
on a disk that is already near its limit. That fits the stall, but does not prove it. Not built: letting chunks borrow what `delta.unspillable_bytes` leaves unused.

**The feed** fetched a page and unpacked it in turn, which between VMs took 50 and 30 ms, and held a load to 1.2 million rows a second. The next page is now fetched first, and a large one is unpacked on four threads. That was not timed by itself.

## Slow updates

At two million changes a second, the state machine's 32 MiB of keys cover under two seconds. A slower `UPDATE` redid all its rows, or read the log since its snapshot: gigabytes, through one query node.

| option | what became of it |
|---|---|
| A ring of 30 s in the state machine | Not built. Each checkpoint would write 500 MB to every log node's disk, and all commits would wait while 20 million hashes were searched. |
| **The same hashes beside the state machine** | Chosen. They are only in memory, and are searched on another thread. The ring still validates the commit, from the LSN up to which they were searched. |

A transaction updated rows of `orders` that the stream leaves alone, waited ten seconds and committed. The stream had 600,000 changes a second, which was all that nine busy cores could take, and the log was in memory. One run each:

| the commit, in seconds | before | after |
|---|---|---|
| 1,900 rows | 0.27 | 0.16 |
| 95,000 rows | 4.96 | 0.40 |

The larger one still ends under a table lock, since its read set is the whole table. The stream's worst p99 in 5 s was 104 ms before and 218 after, which that machine's noise could explain.

## A filtered feed

| option | what became of it |
|---|---|
| Bodies that are compressed by hash range, which a log node could cut without opening them | Not built. Sixteen slices of a proposal have some fifty rows each, which is too few to compress by column. |
| The delta node sends its ranges | With 2,000 tables, each request would have kilobytes, and its ranges would be wrong for a page in which a tablet moves. |
| **The log node opens the body, and goes by its own catalog** | Chosen. It decompresses an entry once for all readers, and compresses each reader's page again. So it is done only from four delta nodes on. |

Staged rows still go to every node, since a tablet may move between a staging and its commit.
