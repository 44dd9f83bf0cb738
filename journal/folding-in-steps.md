# Folding a large delta in steps

`big-delta` at its real size had every answer right, and failed in three ways. One swap held its tablet for 26 s on both replicas. Writes were refused again for 50 s
after folding had resumed, since nothing was freed before that swap. And acknowledgments stalled for 2 to 5 s about every 100 s while the delta grew.

That run needs 80 GB, and **has not been repeated**. All figures here are from optimised `dev` builds, on nine cores of a machine whose load was 35 to 130.

## What took 26 s

We suspected the freeing of keys and chunks, and that was a small part. At a tenth of the size, no swap of the old build took over 50 ms, so the cost was not linear.

With folding off a table is not split either. So when it is turned on, a split begins first, and the fold writes a file for every split range and every 256 MiB. Each row that
died meanwhile was then looked up in every file, whatever its hash range. Deaths and files both grow with the delta. Replicas do that ahead of the swap, but the runner waits only 20 s
for them, and the swap then starts again under the lock. That last step is by reading the code. The cost itself is measured, on one tablet with 32 split ranges, a fiftieth of whose rows die:

```
SILT_ROWS=48000000 cargo test -p silt-delta --lib -- --ignored --nocapture how_long_a_swap_takes
```

| best and worst of three, ms | 3 million rows | 12 million | 48 million |
|---|---|---|---|
| A swap that must look up the dead rows itself, before | 76, 112 | 930, 1,300 | **15,400, 17,800** |
| after | 34, 46 | 155, 723 | 960, 1,100 |
| A swap for which that was done ahead, before | 4.1, 4.9 | 15, 83 | 56, 79 |
| after | 0.09, 0.13 | 0.35, 0.45 | 1.5, 1.7 |
| A look-up at the LSN before the swap, before | 22, 49 | 86, 344 | 462, 956 |
| after | 0.01 | 0.01, 0.02 | 0.02, 0.04 |
| The end of the split, before | 6.0, 7.9 | 30, 138 | 128, 162 |
| after | 0.4, 0.6 | 1.2, 5.8 | 7.0, 12 |

The first two columns were run alternately, and the third one build after the other. A step has about 3 million rows of `orders`, so only the first column can now occur there.

| change | the row that it accounts for |
|---|---|
| A key is looked up only in the files of its own split range. Writes gain as much while a split lasts. | The first. |
| The tombstones are made ahead as well as found, and what a swap leaves is freed by upkeep. | The second. |
| Folded chunks keep their keys for a second, or until the horizon passes. A later look-up still searches them, but without the lock. | The third, which nobody had suspected. It follows every ordinary fold too. |
| The key map has a table for each split range, which a child takes whole. | The fourth. |

## Steps

A fold of a delta over `fold.max_fold_bytes` takes only the oldest chunks. The log's entry says how many *rows*, because replicas that have spilled differently disagree on a chunk's bytes.
An entry from before has no such field, and takes everything as it did.

The key map used to freeze the entries of a fold's chunks in a table of their own. A step's are mixed with the rest.

| option | verdict |
|---|---|
| Remove them at the swap | It is a cache miss for each row, under the lock. |
| A table for each 512 MiB | A write of a new key would miss the cache forty times in a delta of 20 GB. |
| **Ignore them by their chunk's serial, and sweep them out when they are an eighth of all** | Chosen, and the only one built. A sweep holds the tablet for a quarter of a million entries, or one of 128 shards. |

Three things would have gone wrong with the plain idea:

- **A step must take every delete marker.** A marker tells a write not to look in the files, and the step may have put a later row of that key there.
- **A split waited for a fold of everything,** and a backlog of writes refills whatever a step frees, so the tablet might never have been split. Its last step now takes exactly the chunks from before the split.
  A `CHECKPOINT` has the same trouble, and folds all that is left once writes outrun a step.
- **A split now ends with a large delta,** which the parent and its children both counted until the horizon passed. In the first run that showed 3.4 GB of a budget of 3.0.

Several steps of one tablet at once would use both runners. We did not build that, because the markers would need their swaps to be in order.

## At a tenth of the size, and what it costs

```
silt bench --size quick --run big-delta --orders 10000000 --rate 400000 --dashboards 0.5 --seed 77 --sources 200 --tables 20 --check-one-in 50 --query-nodes 1 \
    --warm-up 10 -- --delta-memory 4GiB --query-memory 3GiB
```

Nine shared cores cannot catch up at that rate, so each run was stopped early, most about a minute after folding resumed, and **no answers were replayed**. The machine's load was from 40 to 130.

| after folding resumed | before, two runs | after, four runs |
|---|---|---|
| Writes refused after the first 10 s | 625; 3,091 | 200; 0; 0; 0 |
| The longest swap was under, ms | 50; 250 | 25; 50; 10; 10 |
| The worst dashboard, s | 0.6; 0.4 | **2.4; 5.5; 1.8; 4.5** |

The first of the four had the double count above. A fifth, with no spilling and the fewest cycles of all, had 389 refusals and a dashboard of 6.4 s.

**So steps traded refused writes for slow dashboards here.** Writers with a backlog are let in as fast as steps free the budget, while the table is still one tablet, which one thread applies. When that thread gets less than a core,
it falls seconds behind, and queries wait for it: `silt_delta_read_wait_seconds` shows that, and no swap or sweep does. The old build refused those writes until it could split. One profile had a few percent in the files' indexes, and the rest in ordinary apply.
**This is not mended.** The leader should also slow a heavy table by how long its changes wait to be applied, and not only by their bytes. A `fold.max_fold_bytes` above the budget gives the old behaviour.

## The stalls of the log

Spilled chunks and key indexes were never synced. Linux begins to write such pages when they fill a tenth of its memory, or have waited for a set time, which was ten minutes here. It then queues them all, and a sync of the
log on the same disk waits behind them. Two delta nodes that each spill 50 MB a second fill 10 GB every 100 s. The indexes may explain the one stall of a `full` run, but we have not shown that.

A script wrote 2 GiB in files of 8 MiB at about 230 MB a second, beside a loop of 64 KiB and `fdatasync`. These are three alternating runs.

| the log's sync, ms | p99 | worst |
|---|---|---|
| All files written back at the end | 3.4, 0.8, 0.9 | 294, 288, 333 |
| **Each file's write-back started at once,** by `sync_file_range` | 3.6, 3.8, 4.0 | 5.2, 5.0, 4.6 |

The price is that p99, and that a spill which is deleted within seconds now reaches the disk. Spills under 256 KiB are left alone. At full size [that price was too high](write-stalls.md#writing-less-and-later).

## At the real size

The first run, of `94ee1cd8`, filled the delta for ten minutes with no dashboard over a second. From about the time that it reached its budget, every write and dashboard failed, until we stopped it 140 s later.
We had given it 79 GB of disk, and it needs about 80, so the disk was probably full. Its logs were not kept, so that is not proved.

The second, of `d9202b66`, had the store in memory. Writes were refused at the budget, and taken again once folding resumed. The backlog went on growing for about two minutes, from 66 s to 80, and then shrank, at 590,000 to 1,340,000 changes a second.
No dashboard of those three minutes took over 1.3 s, where one swap used to hold them for 29 s. Our limit of 850 s ended the run with 36 s of backlog left, so no answer was checked, and the longest swap was not read.
