# jemalloc in place of mimalloc

## The problem

In a `full` run, the query nodes were resident in 28 GB with 11 to 14 allocated, and the delta nodes in 9 to 12 with 4 to 5. So a query node lived at its governor's mark, gave all
its free pages back, and faulted them in again. On that virtual machine a cold megabyte took about 12 ms. Faults took 0.75 cores on average, and 7 in bursts.

Of the four longest busy spells in 20 s of profile, one was 130 ms of zeroing pages, and one 280 ms of compacting memory for huge pages. Apply stood still for 25 ms or more about once a second.
And 44% of the memory was no longer in huge pages, which apply's random reads need.

[The cause was known](threads-and-memory.md): mimalloc starts each thread's search for free memory at a different place, and a query node has 150 threads.

## What we tried

One binary had both allocators, and the nodes of one cluster ran with either, so they had the same traffic at the same time. That was `silt bench --size quick --orders 12000000 --rate 150000 --sources 300 --warm-up 25 --measure 45`
(seed 885839930), once, with an optimised `dev` build on nine cores of a very busy machine.

| | mimalloc | jemalloc |
|---|---|---|
| a query node with 0.5 GB allocated: resident GB | 2.1, 2.3 | 0.96, 0.89 |
| its page faults a second | 660, 595 | 78, 26 |
| its cores | 0.58, 0.59 | 0.62, 0.58 |
| of its large queries' samples, % in the allocator or zeroing pages | 18, 14 | 6, 3 |
| a delta node: resident GB, and cores | 2.2, 0.73 | 1.1, 0.72 |
| a follower of the log: the same | 0.50, 0.33 | 0.40, 0.33 |

The first node with mimalloc ran an earlier build, and the second with jemalloc had two async threads in place of nine. The mean CPU did not change: cache misses that had been mimalloc's moved to whoever first writes the block.

| not chosen | why |
|---|---|
| A longer or shorter delay before mimalloc purges | Either the slack or the faults remain. [Both were measured](threads-and-memory.md). |
| Fewer threads | It halved a delta node's slack, but a query node needs a pool for each priority. |

## What we chose

jemalloc with four arenas, huge pages, and free pages that decay over a minute. Only the number of arenas was varied. The build now needs `make`.

**What it might cost.** In [three pairs of runs](the-tail.md#at-full-size) the load was slower each time: 1.09, 1.60 and 0.96 million rows a second, against 1.52, 1.91 and 1.66. Each took only seconds, on a busy machine, and the newer build had assertions on.
A plain `COPY` of 4.8 million rows on eight connections then showed no steady difference:

| | ms, alternately |
|---|---|
| mimalloc | 1,627, 1,563, 1,354 |
| jemalloc | 2,270, 1,391, 1,351 |
| the same with 16 arenas | 1,510, 1,395, 3,297 |

The two slow runs lost their time in the delta nodes' kernel, probably on cold pages. Large joins, sorts, aggregates and look-ups did not differ beyond a wide noise, in two or three runs each. None of this had more than nine cores.
