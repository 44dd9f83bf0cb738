# Reusing aggregates

## The problem

A dashboard rescans rows that it scanned four seconds ago, and parts never change. But no two queries have the same text
or snapshot. Three quarters of the benchmark's have a filter, most often one that is new. The joined tables change. And
in the benchmark, 1 to 2% of the week's rows die between one query of a shape and the next.

One summary for each part was built, and [has since been replaced](one-way-to-reuse.md). This page says why it was, and what it gave: **whole-table tiles
cost less than half, week tiles a little less, and the benchmark as a whole hardly less. `calm` does not pass.**

All figures are from 8-core VMs that also ran the rest of the cluster, with four query nodes, at a quarter of the
benchmark's size and rate.

## Knowing what changed

| option | against |
|---|---|
| A count of tombstones in each summary; subtract those that came after | Tombstones lose their order when a bitmap is published. Older snapshots, growing chunks, sliding windows and routing each need a rule of their own. |
| The masks that it counted; take the difference | It holds 8 KB a block, often shared, and compares them. |

These were weighed on paper, and we took the second. Comparing masks is 5% of a reused tile's CPU.

## Part or block, exact or cube, gathered or not

All were built, in `68677bf` ("Try summaries by block, without cubes, with only cubes, and gathering the changed rows"),
and the losers removed in `1845c80` ("Keep summaries by part, with cubes, and without gathering"). They were measured
before the cost model and the layers below were mended. Each was forced on, whatever it cost, on 39 million rows under
the stream. Each tile came every 4 s, in all five forms in a random order. The figures are ms of the query threads' CPU,
the mean of seven.

| tile | off | by part | by part, changed rows gathered | by block | by part, cube |
|---|---|---|---|---|---|
| `totals`, all | 109 | 64 | 64 | 65 | |
| `by_status`, all | 149 | 62 | 63 | 73 | |
| `totals`, week | 51 | 52 | 54 | 43 | |
| `timeline`, week | 68 | 61 | 63 | 68 | 68 |
| `top_games`, week | 78 | 59 | 63 | 62 | |
| `by_category`, week | 92 | 155 | 157 | 191 | |
| `by_market`, day | 30 | 44 | 43 | 37 | |
| `by_status`, all, a drawn game | 55 | 61 | 61 | 74 | 94 |
| `by_status`, all, drawn countries | 92 | 104 | 105 | 109 | 96 |
| `totals`, all, a drawn platform and least amount | 96 | 105 | 112 | 107 | **1,611** |

- **Part beat block** in eight rows of ten, and by little. Routing cuts a file among the nodes, so a node's share of a part
  was only 2.4 blocks. Blocks won where the window slid past one, which a part must then take back.
- **Neither exact nor cube wins.** An exact summary of a filter that never returns is pure loss, and a cube on a column
  with many values is a disaster. So both are candidates, and each part chooses.
- **Gathering gained nothing.** We expected the dead rows' cache misses to dominate. But all the kernels together, chunks
  included, were about a fifth of a reused tile. The rest is flat: masks, footers, look-ups in the cache and setting up,
  for 640 blocks in 270 pieces. For that reason we did not go on to gather dead values once for all queries.

## Choosing

**The first cost model made things worse.** In one pair of runs the query nodes took 2.28 cores with reuse and 2.04
without. It made 28,300 summaries and used them 38,900 times.

| wrong guess | now |
|---|---|
| A new part of a popular shape deserves a summary at once. Most are folded or compacted within a minute. | A part earns credit only from its second query, when its rate of death is known. |
| A scan can be timed by the clock. A thread that lost its core made scans look dear, and so did counting the chunks' fetches. | The median over blocks, of sifting and summing alone. |
| Reading a group costs 3 ns, visiting a block 6 µs. | 15 ns and 15 µs, since nothing is in the processor's cache. |
| A cube costs 4 ns a row until shown otherwise. One cost 40, and a query could have planned many. | A shape's first summary is a trial, of one part. |
| A small summary may as well absorb each correction. | Corrections are layers, flattened when reading them has cost as much. |

The same trial with the model choosing, on 27 million rows, the mean of eleven after twelve rounds of learning:

| tile | off | on | | tile | off | on |
|---|---|---|---|---|---|---|
| `totals`, all | 78 | **36** | | `by_status`, all, drawn countries | 59 | **49** |
| `by_status`, all | 96 | **38** | | `by_status`, all, a drawn game | 33 | 35 |
| `totals`, week | 38 | **28** | | `totals`, all, a drawn least amount | 59 | 60 |
| `top_games`, week | 59 | **41** | | `by_category`, week | 67 | 69 |
| `by_market`, week | 71 | **58** | | `top_players`, day | 313 | 325 |
| `by_market`, day | 18 | 20 | | | | |

**With no repeats** it costs nothing that we could see on a scan of any size: a query with a new expression each time
took 119.4 ms off and 118.8 on over everything, and 17.8 and 17.5 over a day. Over an hour it was 8.8 and 9.5.

## On the benchmark

At `531def3`, on one cluster whose stream was resumed for each run, alternately on and off, so that off always had a
slightly larger table. One answer in 40 was replayed, and all were right. Each rate had a VM of its own.

```
silt bench --size quick --seed 1 --orders 25000000 --rate 100000 --sources 200 --tables 100 --connect … --skip-load \
  --skip-tables --check-one-in 40 --reuse on --warm-up 30 --measure 60     # or --dashboards 20 --warm-up 20 --measure 45
```

| dashboards a second | reuse | p50, ms | p99, ms | query nodes' cores |
|---|---|---|---|---|
| 5 | on | 40, 42, 46 | 250, 255, **354** | 1.42, 1.52, 1.56 |
| | off | 42, 44, 43 | 240, 277, 260 | 1.47, 1.58, 1.53 |
| 20 | on | 46, 45, 71 | 344, 380, 580 | 3.18, 3.14, 3.69 |
| | off | 52, 67, 80 | 470, 598, 655 | 3.30, 3.75, 3.91 |

At five a second there is no difference beyond the noise, and the worst p99 was with reuse on. At twenty, where fewer
rows die between queries, it was ahead in each pair, by 4 to 16% of the CPU. The tiles that it cannot help, with a group
for each player, cost far more than those that it can. These runs came before those tiles were made faster.

## Why `calm` fails

`silt bench --size quick --run calm --orders 25000000 --tables 20 --warm-up 100 --measure 80` took 28.6, 30.7 and 30.6
ms a tile with reuse, and 47.7, 47.0 and 44.1 without. That is two thirds, where a tenth is wanted. About half of the
rows were answered from summaries. It was not run at full size.

- A quarter of the tiles filter on `amount_cents >= A`, with a new `A` each time. A piece of 150,000 rows has too many
  amounts for a cube to pay, so those tiles are scanned, at three quarters of an unfiltered one's cost. That alone is more
  than a tenth.
- The scan became much faster while this was built, and a query's fixed cost and the idle nodes' are charged to
  both sides.

What would help, and was not built: **one summary for all the quiet parts of a node.** It would have fifty times the
rows or more for the same groups, so cubes on amounts or on 20,000 items should pay, and the cost for each piece would
go. But when one of its parts retires, that part's rows must still be readable to be taken back, or all of it is lost.

## The test

`tests/cluster/reuse.rs` asks random queries with reuse on and off in one snapshot, while rows are written, deleted,
folded and compacted, columns are dropped, added, renamed and widened, and the table is truncated. Analysts keep old
snapshots, change time zone, and run on one node or two. It fails unless hundreds of summaries were reused. It found no
wrong answer.

Ten bugs were planted: rows of a block that left not taken back, revived rows not added, a dead extreme kept, the time
zone or a filter left out of a shape's name, columns named by name, an emptied sum not null, an emptied group kept, a
window's edge summarised, and a function of the catalog kept. The test's first form missed the emptied group, because
its files were compacted too soon for much to be reused. Its second missed the function, whose query had no key and so
never ran inside the scan. Now each of the ten fails it, and 17 other seeds pass.

## Whether rollups have made them needless

That is not settled. In 15 minutes of the headline at full size, summaries answered 163 billion rows, and 1.9 billion were read to correct them. The tiles' windows held about 760 billion. At 1 to 1.5 ns for
such a row, that is 3 to 5% of the query nodes' CPU, less the cost of a million look-ups. The same run with reuse off hung, so there is no timing to compare.

If one shows no gain, apply `944324e3` ("Delete the summaries of parts"), which the next commit reverted. It removes 2,100 lines, and leaves a heading here for that measurement.
