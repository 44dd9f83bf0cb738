# The first load

## The problem

A load is to run at a million rows a second, folding included. The [baseline](baseline.md) took 100 million `orders` at
half that, and stood still for a minute at 39 million. We guessed that one fold used too few cores and connections, and
set out to sort several slices of a job at once.

## Where the time went

```
SILT_LOG=info,silt_fold=debug silt bench --size quick --orders 20000000 --tables 200 --load-only
```

**The machine was busy throughout** (32 cores, load 60 to 85), and each figure is one run.

The log showed no slow fold during the load. It showed no fold of `orders` at all. The last row was acknowledged after
21 s, and the steward began the split about 10 s after that. Then one job folded 3.7 GB in 36 s, on less than two cores.

We read it so. Eight `COPY`s of a million rows commit almost together, onto one tablet, which applies on one core. The
steward asks for figures at the log's end, a replica answers once it has applied that far, and so the steward hears
nothing until the load stops. Hearing sooner would not have been enough. A split ends only after a fold, and everything
committed before it ends is still that one tablet's to apply.

## What we chose

The gateway knows of a load seconds before the log does, because it holds a transaction's rows until the commit. So
heartbeats now carry the changes that open transactions hold. At 1.6 million for a table of one tablet, which is what
would earn the boldest split anyway, the steward splits it in eight. The table is still empty, so that split's fold took
0.2 s and read nothing. A smaller load is left to the measured rate, and a table of a million rows gets four tablets as
before.

Two smaller changes go with it. After the first split, four rows with new keys count as one change: otherwise a load of
over 1.1 million rows a second would split again, and rewrite itself. And a `CHECKPOINT` that waits for a compaction no
longer leaves a big delta unfolded meanwhile. Neither was measured alone.

| 20 million orders | load | `CHECKPOINT` | together | folds |
|---|---|---|---|---|
| before | 20.7 s | 48.2 s | 68.9 s | one, of 3.7 GB |
| after | 16.0 s | 20.6 s | 36.6 s | six at once, then two; about 0.4 GB each |

The six wrote about 13 million rows in 12.6 s, hand-over included. That is a million a second, on the busy machine. Jobs
were not made wider, so they take no more of the queries' cores than they did.

**With 100 million,** on an idle machine of 32 cores at `b0eb65b`, two loads ran at 784,000 and 848,000 rows a second
(`silt bench --size quick`, seeds 3 and 4). The `CHECKPOINT` after them took 15.4 and 12.5 s, and the nodes peaked at
21 GiB. **That misses the million.** The nodes used under 10 cores, and both loads all but stopped for 20 s or more at
about 25 million rows. We suspect the delta's budget, filled before the first folds end, but have not shown it. Next:
fold sooner during a load, or let a load into an empty table write files itself.

## A delta node's memory

It is the sum of several bounds, of which the budget is only one. In the first run a node with a delta of 3.4 GiB held
4.1 GiB, and the one that folded it up to 5.6 GiB. In the second, with three folds each, they peaked at 6.2 and 7.1 GiB.
So a big job costs most of a GiB, and `big_jobs_per_runner` is the knob. None of these grows with the table.

**At the budget.** `big-delta` had failed "memory stops growing" twice, by 6 to 8%. We suspected the key map and the
allocator. With `--orders 6000000`, and samples every 1.5 s, memory was flat at the budget, except while a node wrote a
checkpoint's packs. That added about 500 MiB, or 9% of both nodes together, and checkpoints come every 30 s while the rule
watches for 15. Eight packs were in flight, in buffers that had grown by doubling. With four, of exact size, it adds about
300 MiB, and writes about 190 MiB a second instead of 270. At that small size this is 5%, so the rule may still fail when a checkpoint
falls inside its window.

**The floor.** A node also holds about 1.1 GiB more than its delta before any fold, and after minutes of overload we saw 4
to 5 GiB around a delta of 0.3. Some of that is the allocator's. With `--orders 2000000 --dashboards 0 --rate 200000`:

| mimalloc | both delta nodes, at most | their cores |
|---|---|---|
| as it comes | 5.5 GiB | 1.35 |
| `MIMALLOC_ALLOW_THP=0` | 4.5 GiB | 1.64 |
| `MIMALLOC_PURGE_DELAY=0` | 4.0 GiB | 1.62 |

Both trade cores for memory, so we took neither. The rest is not explained. The overloaded node had 148 threads, each
with its own heap, which is the next thing to look at.

## What is left

- A table that is created by the transaction that loads it cannot be split beforehand, and takes the slow path.
- A large load that is rolled back leaves its table in eight tablets.
- While one tablet is seconds behind, the steward gets no new figures for any tablet.

## The stall, explained

It was the budget, but not for want of folds. After [apply and folds had become cheaper](apply-in-bulk.md), 100 million orders
loaded at **1,372,000 rows a second** (one run, 24 cores, data on a memory disk), and still stood at 33 million for over 10 s.
The metrics showed 75 refused writes, 18 GB of packs, and six checkpoints that took 68 s between them.

A load fills a quarter of the log within seconds, so a checkpoint is nearly always open. It must pack all that the delta held at
its cut, and until it has, the chunks that were folded meanwhile still count against the budget. Folds empty 4 GB in a few
seconds, and packing them takes twenty. Three faults made that worse, and were mended before that run:

- After 8 s of silence the request for packs was sent again, so every pack of a long checkpoint was written twice.
- One replica wrote all the packs. Now the tablets of split tables are shared between two requests.
- Each of eight tablets read back and checked every spilled piece of a `COPY`. Now the first reads it for all.

After it came the mend for the stall itself (`dc9fd33`): when the delta is 85% full and its heaviest table has been folded past the
open cut, a later cut replaces it, though never twice in a row. Folds also begin at 104 MiB, not 192, and eight can run at once.
The next load, taken the same way, ran at **1,651,000 rows a second.** Two cuts gave way, and 26 writes were refused. It still
slowed to a fifth for about ten seconds at 34 million: a load that arrives faster than it is folded must meet the budget
somewhere. A third load, on a quieter machine, ran at 1,911,000. All three are single runs. All of a load is still packed about once as well as folded, which only
a load that writes its own files would avoid.
