# A small fleet that loses a node, or is offered too much

Eight machines with one copy of the working set [never recovered from one kill](morning-rush.md). On one machine, with the store held to 20 reads a second, 85% of all large queries were refused,
whether or not they needed the lost blocks. Offered twice its capacity, the same fleet answered only 65% of that capacity within 3 s.

## Admission

**A query that waited for the store kept a permit.** It now exchanges it for one of a separate kind. The question was how to know that it is cold.

| option | why, or why not |
|---|---|
| Predict it from the rosters. | The coordinator knows that an owner is absent, but not what its heirs have, nor of a column that was never loaded. |
| Infer it from idle cores. | That was the old rule. It cannot tell which of the running queries is the cold one. |
| **Ask the tree of waits.** | It already recorded each read of the store, shared ones included, for the log of stalled statements. A worker says in its heartbeat whether one has lasted 150 ms. |

That takes up to 300 ms to find out, in which a cold query would keep a core idle. So while any query is cold, the others leave their first permit after 50 ms if the cores have room.
A cold query is refused only if the cold permits are all taken *and* one of their holders has waited 2 s, so a healthy store refuses nobody.

**A queue was refused only once its head had waited 2 s.** At twice the capacity, its tail then waits 4. The wait is now predicted from the queue's length, and from how many have left it
since its head arrived. A remembered rate would be simpler, but one slow spell would make it refuse the next burst of quick tiles. Workers also say whether their own cores are saturated.

## A second copy on disk

Each block's second holder fetches it from its owner, straight onto its disk.

- It comes before the copy of the node's own memory, where the disk has no room for both. It serves after the loss of a disk too, and while the owner is down.
- It does not count as warm for hedging. A pause of 30 ms would otherwise pull a whole share through the heirs' memory.
- No roster says that it exists. A coordinator that has its own takes the others to have theirs, which also tells whether they have had time to load it.
- **A mistake:** the first version kept those files' footers in memory. A small file comes whole with its footer, so a joiner fetched 1.26 times what it held, and an existing test failed. They now go to the disk too.
- It has no tombstones of a file in which the node owns no block, so that bitmap still comes from the store.
- It costs up to 256 MiB of writes to the disk every ten seconds on each node, and as much lending.

## Results

These are from `tests/stress/small_fleet.py`, with optimised builds, on a machine whose load was about 150. The surge has three runs of the new build, and **every other figure is one run, not five**. Admission and the disk's copy were not measured apart.

| | before | after |
|---|---|---|
| Offered twice its capacity: the part of that capacity which is answered within 3 s | 31% | 111%, 94% and 101% |
| the slowest answer, and the slowest refusal, in s | 19.1; 0.01 | 3.5; 0.02 |
| A node restarts with its disk: scans and local queries that are in time | | 93%; 93% |
| It comes back without its disk | 82%; 90% | The one run did not end, on a build with the deadlock below. |

Capacity is measured for 10 s just before each, and the machine's load moves it, which is how a run can pass 100%. The old build's restart is left out, because it found a capacity of 0.6 queries a second in place of 17.

## For the next run on many machines

Two more changes are for `elastic`. A node lends less as its queries near 70% of its cores, and joiners turn to the store once their peers are 5 s behind. And a wave of joiners checks the bucket in turns of 400 ms,
if the leader has the same address for it. Making each wait for its check before it served would have added a minute to a wave of 143.

**The first `elastic` run on one machine found a deadlock in that work.** The test for being 5 s behind locks the queue of runs, and was called with it locked whenever a lender said that it was busy.
Three of six joiners stopped answering. No test of warming had a busy lender, and now one has.

**With that mended, `elastic` on one machine still fails, in its last phase.** This is one run with phases of 90 s, half of those defined, on nine cores of a busy machine. The 3,056 answers that were replayed were right.

```
silt bench --orders 8000000 --rate 8000 --sources 16 --tables 20 --run elastic --seed 3970398740 --warm-up 10 --measure 360 --check-one-in 5 \
    -- --query-memory 1GiB --delta-memory 2GiB
```

| query nodes | 8 | 24 | 2 again |
|---|---|---|---|
| The change took, s | 6.2 | 5.0 | 4.9 |
| Dashboard p99, with a kill and a pause, ms | 243 | 375 | **timed out** |
| Its middle third against its last | **349; 114** | 362; 407 | **timed out; 39,841** |

One of the two was killed 2 s after the shrink, and was ready only 64 s later. Meanwhile nearly every dashboard was refused for want of the store, which gave its 50 reads a second. The stream then fell short in four periods.
We read no metrics, and did not run the old build, so this cause is only inferred. A shrink waits for the new shares, but not for any copy of them on disk, and the first pass for second copies comes up to 10 s later.
So half of the blocks were in no cache. Queries then fetch a few columns at a time, ahead of the paced loader. Two things to try:

1. Load the second copies under the *next* roster, before it is promoted, while the leavers can still lend them.
2. While the store throttles, have a query that misses a hot block fetch all of its hot columns.

[A later page](calls-of-a-large-fleet.md#the-next-run) has the questions and the steps for many machines.
