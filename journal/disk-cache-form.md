# Should the disk cache hold vectors or Parquet?

A query node's memory holds vectors, and what memory evicts goes to the local disk in the same form. The disk could instead
hold the compressed Parquet column chunks, as they came from the store. More of a table would then fit, but every hit would
have to be decoded again. We built both, and **kept vectors**.

## What was built

The commit "Try a disk cache of Parquet column chunks, behind a setting" has both, chosen by `cache.parquet_on_disk`. With
Parquet, a column chunk is written to the disk when it arrives from the store, and a file's vector is dropped when it is evicted.
A miss in memory reads the chunk, checks it and decodes it, before any peer or the store is asked. Footers, tombstones and the
delta's vectors have no Parquet form, so they go to the disk on eviction in both variants. The commit "Keep the disk cache of
vectors, and remove the one of Parquet" took the variant out again.

## How it was measured

Two query nodes served 20 million orders from the emulator. The columns that the dashboards read were 426 MB in the store and
565 MB as vectors, so **vectors are only a third larger than Parquet**: they are already narrow codes.

```sh
silt up --dir D --store emulator --query-nodes 2 --query-memory 4GiB \
    --set cache.memory_bytes=64MiB --set cache.disk_bytes=2GiB --set cache.parquet_on_disk=1
silt bench --size quick --orders 20000000 --rate 5000 --dashboards 3 --sources 50 --tables 20 --reuse off --seed 4711 \
    --connect NODES --emulator URL --warm-up 15 --measure 25 --skip-load --skip-tables
silt down --dir D
```

The variants took turns on one loaded database, and each run began with empty caches. A run takes up the stream where the last
one left it, so the runs had different dashboards, from 56 to 82 of them. Every answer was replayed and was right. The tables
were not compared at the end, because reading them back makes every column hot for the next run.

Each cell has two runs. The figures are for both nodes together, over the measured 25 s, except that what was written to the
disk is for the whole 40 s. The binary was of the `dev` profile. The machine's load average was 52 to 115 on 32 cores, so **the waits are
noisy**, and even CPU time is only a rough guide. The disk's files probably stayed in the kernel's page cache.

**A disk that holds either form.** Each node has 64 MiB of memory and 2 GiB of disk, and the stream is 5,000 changes a second.

| | vectors | Parquet |
|---|---|---|
| query nodes' CPU for a dashboard | **370, 366 ms** | 472, 506 ms |
| disk hits | 65,430, 82,713 | 77,860, 72,604 |
| read from the disk | 10.5, 13.3 GB | 7.6, 7.1 GB |
| written to the disk | 2,260, 1,703 MB | 1,009, 1,290 MB |
| store requests | 151, 268 | 194, 193 |
| read from the store | 13, 33 MB | 16, 15 MB |
| dashboard p50 | 158, 104 ms | 221, 253 ms |
| dashboard p99 | 676, 377 ms | 742, 1,888 ms |

An earlier pair, with 24 MiB of memory and 1 GiB of disk, took 361 ms of CPU with vectors and 673 ms with Parquet. Its run with
vectors came straight after the load, without a restart.

**A disk that holds only Parquet.** Each node has 32 MiB of memory and 256 MiB of disk. The table is nearly still, at
10 changes a second, and was loaded anew.

| | vectors | Parquet |
|---|---|---|
| query nodes' CPU for a dashboard | 425, 482 ms | 512, 495 ms |
| space used on the disks | 536 MB, which is full | 391, 409 MB |
| disk hits | 59,541, 73,111 | 73,924, 86,792 |
| read from the disk | 10.1, 12.4 GB | 6.9, 8.0 GB |
| written to the disk | 3,538, 4,238 MB | 369, 386 MB |
| store requests | 7,693, 8,630 | **92, 197** |
| read from the store | 1,106, 1,251 MB | **8, 17 MB** |
| dashboard p50 | 259, 248 ms | 233, 101 ms |
| dashboard p99 | 601, 606 ms | 1,474, 545 ms |

**The same small disk, with the stream** of 5,000 changes a second.

| | vectors | Parquet |
|---|---|---|
| query nodes' CPU for a dashboard | 619, 654 ms | 831, 873 ms |
| disk hits | 91,579, 88,453 | 101,654, 75,646 |
| read from the disk | 13.9, 13.9 GB | 8.9, 6.7 GB |
| written to the disk | 9,734, 8,735 MB | 5,075, 3,260 MB |
| store requests | 21,164, 17,561 | 13,037, 8,749 |
| read from the store | 3,252, 2,792 MB | 1,787, 1,289 MB |
| dashboard p50 | 535, 434 ms | 509, 251 ms |
| dashboard p99 | 1,344, 1,335 ms | 928, 993 ms |

## Why vectors

Neither wins everywhere. Parquet wins clearly on store traffic when the disk is too small for the vectors. On a still table that it
just fits, it needs almost nothing from the store. With the stream, it about halves the requests and the bytes, and its p99 was lower in both runs.

But it cost about a third more CPU when both forms fit, and it saved none even where it spared the store. A node that is short of disk can have
Parquet's gain from a disk that is a third to a half larger, with `--cache-size`. Nothing so cheap gives the CPU back, and CPU is what
sets the size of a fleet. Vectors are also the simpler design, with one form for memory, the disk and peers. With Parquet, a
vector that was borrowed from a peer has no chunk to write, and a lender must decode what it lends from its disk.

The choice could be different for a table of long texts, which may compress far better than these columns do, or for a slow
disk. Neither was measured, and nor was compressing the vectors on their way to the disk.

## A wrong guess, and what it found

We expected the small disk to hold the Parquet under the stream too, and it did not. The first table shows why: with 426 MB of
Parquet to keep, that variant wrote 1,009 and 1,290 MB in 40 s. On the nearly still table, it wrote under 390 MB.

By our reading of the code, the excess is values that grow. Each new length of a part's tombstones, or of a chunk's vector, has a
key of its own. A memory this small evicts it to the disk before the next length replaces it, and it is never removed from there. The disk
is reclaimed oldest first, so these dead values push out vectors that are still wanted. This was [fixed much later](riding-out-a-loss.md#why-elastic-failed), and both variants
had it. We saw it with 64 MiB of memory or less, and did not measure how much of it remains with a memory of the usual size.
`silt_cache_disk_written_bytes_total` shows it, when it rises much faster than `silt_cache_loaded_bytes_total`.
