# The slowest dashboards

The benchmark's number is a p99, and at full size it was four times the median: 859 ms against 200, with reuse off. This page is
about where that tail came from. Unless it says otherwise, a figure is one run of 30 s + 90 or 100 s, with 100 million orders and the
whole stream on 24 cores, and with the nodes' disks in memory. Other work shared the machine, so only large differences mean much.

## What it was made of

We sampled every thread's CPU and run-queue time, and laid them beside each dashboard's wait.

- **All eight tablets of `orders` folded at once.** The delta nodes went from 3.3 cores to between 10 and 14. Of those, 3 to 6 were
  page faults: the allocator gave memory back after a second, and each fold asked for it again.
- **Dashboards bunch.** Whichever arrived during a fold queued for cores.
- **Acknowledgments queued behind both,** for cores and not for the disk. See [where an acknowledgment waits](acknowledgment.md).

So the tail was contention, and no tile was slow by itself. Folds are now staggered and cheaper ([apply in bulk](apply-in-bulk.md)).
The rest is below.

## Keeping freed memory

With mimalloc's purge delay at 30 s, p50 / p99 went from 200 / 859 to 168 / 635 ms, for 5 GiB more. That was one run, so we repeated it
at a quarter of the size on an idle 8-core VM, in alternating rounds:

| purge delay | dashboard p99, ms | delta nodes, GiB |
|---|---|---|
| 1 s | 240, 724, 476 | 3.1 to 3.9 |
| **30 s** | 343, 407 | 4.7 to 5.9 |
| never | 271, 405 | 14.5 |

**This does not show a gain:** the spread of the first row covers the others. We kept 30 s for the page faults that it removes at full
size. Never purging costs too much.

## Who goes first

Three alternating rounds on an 8-core VM, at a quarter of the size:

| queries and folds run at | acknowledgment p99, ms | dashboards |
|---|---|---|
| the same priority as the write path | 79, 71, 58 | |
| **nice 5 and 10** | 40, 45, 40 | unchanged |
| `SCHED_IDLE` | 27, 38, 18 | 2 to 4 times slower |

Longer time slices were no better. Linux compares nice values only within a session, so `silt up` now starts its nodes in one session
and not in one each. That has a cost: against other busy sessions on the machine, the whole cluster gets one share.

## Less work for each query

- **Masks are made for the blocks that are read.** Every new tombstone used to bring a whole part's mask up to date, though a tile of
  one hour reads a block or two of it. A test caught our first version changing an entry's weight while the cache held it.
- **A growing chunk's vector is extended by copying its codes,** where they fit, and not encoded again.
- **Open chunks are fetched beside the tombstones,** and not after them, which saves a round trip in each query.
- **Blocks that a look-up of one key reads are cached on trial** (`reader/probation.rs`), so that they do not push out what scans need.

These landed among other changes, and were not timed one by one.

## Where it stands

| | dashboard p50 / p99, ms | acknowledgment p99 |
|---|---|---|
| before, reuse off | 200 / 859 | |
| with the above and [sums on codes](sums-on-codes.md), reuse off | 93 / 336 | 32 |
| later, with the defaults | 79 / 262, and 89 / 262 | 30 |

[Another page](earlier-benchmarks.md) has the alternating runs, which are the ones to quote.

Two tiles now set the tail. `top_players` over a day is a long serial chain: one partition on each node, and then one merger.
`one_order` takes about 110 ms even at rest, because it reads whole blocks of cold columns from the store. Smaller pieces would mean
more requests for every scan, so the next idea is to read single Parquet pages for a look-up.
