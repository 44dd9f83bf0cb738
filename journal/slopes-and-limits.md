# Slopes and limits

Two faults of backpressure. Writers went from full speed straight to `53000`, and delta nodes ignored their `--memory`. Every figure
here is from one run of a development build at `opt-level = 1`.

## Slowing writers gradually

In `big-delta` at its real size, writes went from 29 ms straight to being refused, and stayed refused for a minute after folding had resumed.

**On the way in,** each write was delayed by its own size, which came to about 15 ms. But 800 sources each send four times a second, so they all waited at once, and
nobody was slowed. Slowed writes now also take turns, at the rate at which the room that is left would last 30 s. We rejected a longer delay for each write, because it would have to
know the number of writers. We also rejected refusing a write whose turn is over a second away: the budget would then never quite fill, and old snapshots are ended only when it does.

**On the way out,** nothing is freed until the folds have been swapped in and the horizon has passed the start of every job that is still open. Releasing each tablet by its own
jobs would shorten that, but it changes what the horizon means, and we did not build it. Instead a heavy table may use half of the last tenth of the budget while it is being folded.
The price is that other tables are left a twentieth meanwhile. It also does not help after an outage of the store, because folds are open throughout one, and that room is then already used.

```
silt bench --size quick --run big-delta --orders 12000000 --rate 200000 --dashboards 0.2 --seed 77 --check-one-in 50 --query-nodes 1
```

That is a budget of 3.6 GB, on a VM of 8 cores. The run passed every rule. It has not been repeated at the real size of 30 GB.

| second | 125 | 130 | 135 | 140 | 150 | 172 | 192 | 200 | 210 | 255 |
|---|---|---|---|---|---|---|---|---|---|---|
| thousands of changes a second | 188 | 151 | 94 | 67 | 48 | refused | folding resumes | 49 | 581 | 200 |

No write was refused after second 195. The plateau at 48 is where every write waits the full second.

## The memory of delta nodes

The caches of a delta node already followed its limit. Three things did not.

| what | now | why not otherwise |
|---|---|---|
| The keys of unfolded rows, and their index | They are a second budget, which the leader treats like the first. | Spilling them would put a read of the disk into every write. |
| Folds and compactions, up to 48 at once | Each reserves an estimate first, and files are smaller on a small node. | A runner that made small files on its own would have them merged again for ever, so the scheduler plans by the same sizes. |
| Chunks that a large commit makes faster than they spill | Applying pauses. | |

`cargo test --workspace --test cluster delta_memory -- --nocapture` gives delta nodes 1 GiB. The old build passed that within twelve seconds in both tests, which
stopped it at 1,052 and 1,221 MiB. The new one peaked at 837 and 820 MiB, and its log nodes at 329.

The price is that a transaction must fit its keys in that budget. On a node of 1 GiB, one of over six million rows now fails with `54000`.

## What grows over a long run

```
silt bench --size quick --orders 10000000 --rate 100000 --dashboards 0.3 --sources 100 --warm-up 10 --measure 1080 --check-one-in 1000 --query-nodes 1 -- --delta-memory 1GiB
```

On a VM of 6 cores we read each node's live allocations and resident size once a minute. They are in MiB.

| minute | 1 | 5 | 10 | 14 | 18 |
|---|---|---|---|---|---|
| a log node: live; resident | 172; 436 | 197; 469 | 230; 590 | 241; 612 | 248; 621 |
| a delta node: live; resident | 319; 671 | 309; 651 | 333; 706 | 366; 790 | 346; 805 |

We found no leak, but eighteen minutes cannot rule out a slow one. [A longer run](loose-ends.md#log-nodes-that-gained-2-mib-a-minute) levelled off. A log node grows by 7 MiB a minute for ten minutes, and then by about two. That fits its remembered replies,
which are kept for five to ten minutes, although we did not confirm it with a profile. A delta node's caches of index pages and dead rows were full after the first minute here, but on a large node
they take 1.25 GiB and fill as the table grows. **More than half of the resident size is not live,** and is mostly freed memory that the allocator keeps until the node is near its limit.

The two delta nodes peaked at 978 and 985 MiB. That is within the limit, but with little to spare.
