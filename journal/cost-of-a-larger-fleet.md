# The cost of a larger fleet

A query's cost should follow its rows, so that more nodes add throughput. The aim is that no kind of tile costs more than
twice the CPU on a large fleet that it costs on 8 nodes. A query runs in one replica group, of 24 nodes by default, so that is
the size to compare.

**On 24 nodes, 26 of the 28 tiles below cost at most 1.7 times what they cost on 8. `buyers/day` is at 2.0, and `stuck/week` at
2.3.** The tiles together went from 1.5 times to 1.3. What still grows is a fixed cost of about a millisecond for each task, and
each worker's own partial groups.

## How it was measured

```
silt bench --load-only --orders 80000000 --tables 50 --seed 7 --dir cluster
silt up --dir cluster --calm --set engine.threads=2
tools/bench/tile_cpu.py --dir cluster --fleets 4,5,8,24,44
```

All nodes ran on one idle VM of 8 cores, in the optimised dev profile. The load filled the VM's memory disk and stopped at 24.9
million orders, and we measured those. So a day is 4.7 million rows and an hour 196,000, and a week is the whole table. **A day
here is nearer in size to an hour of a billion orders than to a day of them.** Larger windows spread the fixed costs over more rows.

The 40 tiles of the dashboards are 30 different ones. Each ran alone, warm, with reuse off and no filter but its window. There was
no stream, but 200 players were updated before each `by_tier`. The figures are the CPU of all query nodes together in milliseconds,
as the median of nine queries in one run. Two runs of one build differed by about a tenth, and by up to a quarter for the cheap tiles.
`one_order` and `small_table` run on one node and are left out. The second took 1 to 5 ms. The first took from 2 to 74 with no
pattern, and we did not find out why.

| tile | before: 4 | 5 | 8 | 24 | 44 | after: 4 | 5 | 8 | 24 | 44 | after, 24 ÷ 8 | 44 ÷ 8 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `buyers/day` | 102 | 148 | 216 | 460 | 531 | 101 | 111 | 168 | 336 | 415 | 2.0 | 2.5 |
| `buyers/hour` | 28 | 46 | 52 | 65 | 72 | 30 | 33 | 49 | 51 | 45 | 1.0 | 0.9 |
| `by_category/day` | 43 | 50 | 61 | 84 | 100 | 51 | 53 | 56 | 76 | 86 | 1.4 | 1.5 |
| `by_category/week` | 193 | 207 | 213 | 244 | 265 | 209 | 214 | 213 | 240 | 262 | 1.1 | 1.2 |
| `by_market/day` | 45 | 51 | 57 | 82 | 104 | 55 | 52 | 59 | 83 | 90 | 1.4 | 1.5 |
| `by_market/week` | 206 | 219 | 229 | 260 | 280 | 227 | 218 | 233 | 254 | 286 | 1.1 | 1.2 |
| `by_status/all` | 125 | 137 | 142 | 168 | 173 | 137 | 137 | 145 | 158 | 178 | 1.1 | 1.2 |
| `by_status/day` | 32 | 35 | 41 | 59 | 69 | 36 | 34 | 41 | 59 | 82 | 1.5 | 2.0 |
| `by_status/hour` | 8 | 11 | 16 | 30 | 37 | 12 | 12 | 15 | 20 | 18 | 1.3 | 1.2 |
| `by_tier/day` | 84 | 98 | 143 | 390 | 587 | 69 | 68 | 99 | 157 | 211 | 1.6 | 2.1 |
| `coupons/day` | 17 | 20 | 27 | 48 | 62 | 21 | 21 | 28 | 47 | 59 | 1.7 | 2.1 |
| `latest/hour` | 8 | 10 | 14 | 27 | 35 | 11 | 10 | 15 | 19 | 19 | 1.2 | 1.3 |
| `one_player/week` | 25 | 28 | 35 | 56 | 75 | 31 | 34 | 41 | 62 | 80 | 1.5 | 1.9 |
| `refunds/day` | 46 | 51 | 57 | 75 | 97 | 53 | 50 | 61 | 77 | 100 | 1.3 | 1.6 |
| `refunds/week` | 209 | 221 | 232 | 251 | 276 | 230 | 222 | 238 | 267 | 296 | 1.1 | 1.2 |
| `stuck/week` | 13 | 16 | 20 | 37 | 55 | 17 | 16 | 18 | 41 | 59 | 2.3 | 3.3 |
| `timeline/day` | 22 | 26 | 31 | 51 | 69 | 26 | 25 | 31 | 50 | 68 | 1.6 | 2.2 |
| `timeline/hour` | 8 | 11 | 16 | 28 | 34 | 12 | 11 | 15 | 21 | 21 | 1.4 | 1.4 |
| `timeline/week` | 77 | 81 | 95 | 118 | 134 | 93 | 87 | 93 | 124 | 140 | 1.3 | 1.5 |
| `top_games/day` | 39 | 42 | 49 | 73 | 92 | 45 | 42 | 48 | 73 | 90 | 1.5 | 1.9 |
| `top_games/hour` | 10 | 12 | 18 | 33 | 34 | 13 | 14 | 18 | 25 | 24 | 1.4 | 1.3 |
| `top_games/week` | 161 | 174 | 180 | 208 | 226 | 177 | 179 | 181 | 210 | 232 | 1.2 | 1.3 |
| `top_players/day` | 337 | 502 | 620 | 1019 | 1212 | 264 | 276 | 381 | 606 | 829 | 1.6 | 2.2 |
| `top_players/hour` | 41 | 51 | 54 | 70 | 72 | 52 | 56 | 62 | 80 | 81 | 1.3 | 1.3 |
| `totals/all` | 81 | 90 | 100 | 106 | 138 | 91 | 92 | 96 | 112 | 124 | 1.2 | 1.3 |
| `totals/day` | 22 | 27 | 32 | 45 | 70 | 28 | 30 | 32 | 48 | 64 | 1.5 | 2.0 |
| `totals/hour` | 7 | 11 | 14 | 27 | 31 | 11 | 11 | 15 | 19 | 19 | 1.3 | 1.3 |
| `totals/week` | 84 | 93 | 102 | 110 | 135 | 95 | 97 | 101 | 119 | 139 | 1.2 | 1.4 |
| all of them | 2075 | 2470 | 2869 | 4226 | 5066 | 2196 | 2205 | 2553 | 3435 | 4118 | 1.3 | 1.6 |

The later build also has the node's memory budget and the first version of the rosters. With our three settings off, it gave totals of
2,372, 2,910, 4,295 and 5,142 on 4, 8, 24 and 44 nodes. So the gains are from these changes. The first column is lower than that
for nearly every tile, and the second is not. Its nodes were still those that had loaded the data, with the default number of threads.

## The small table of a join

Every worker laid out the million players for every query, which took about 12 ms each.

| option | against |
|---|---|
| Lay it out once, and broadcast it | A megabyte or more goes to each worker for each query. |
| Keep it for one snapshot | The table changes all the time, so nearly every query has a snapshot of its own. |
| Follow the table's changes in the background | An idle node pays for it, and a pinned snapshot needs the old values. |
| **Keep the last layout, with the masks that it was made from** | A query copies each column that has changed. |

We built only the last. The difference of two masks covers a later snapshot, an earlier one, a fold and a compaction with one rule,
as it does for [reused aggregates](../docs/architecture/reuse.md). A row that has gone may be in a retired part, which must never be read, so the
layout keeps each block's keys. The players' tiers take 9.4 MB in all. The layout is kept unfiltered, so queries with different filters share it.

Each further worker now adds about 3 ms to `by_tier`, where a tile with no join pays 1. Most of the profile is in reading the
tiers at random, from a megabyte that is cold in the processor's cache.

## The top groups

From five nodes on, `top_players` was a shuffle from every node to a few mergers, so the library was already used as we had planned.
Its cost was the partial sums themselves, since every node has one for most of the players that it saw.

| option | against |
|---|---|
| Stay gathered, and merge in an array | All the partial groups cross one node's link. |
| Ask for each node's top groups, and scan again if they do not settle it | Uniform data always pays for two scans. |
| **Send the top groups as the first page, and the rest as later pages** | Each worker merges its own groups first, and holds them until the coordinator has decided. |

The last needs no new message. It settled all 67 queries that we counted on 24 nodes, because half of the orders are Zipf. On uniform
data it does not settle, and the coordinator then merges everything, for up to 4 million groups. We have not measured what that costs
against the shuffle.

**We expected more.** The tile fell by two fifths, and still grows with the fleet. A worker with 200,000 rows clears, fills and reads
out an array of a million buckets, and then merges the result. `top_players/hour` gained nothing.

## Distinct counts

Each node sends up to 94,000 words of bitmaps, which the coordinator hashed. Group arrays now emit their groups with the widest key
varying fastest, and the coordinator merges them in an array for each platform. That saved a quarter. Much of what is left is
copying: a word travels as 32 bytes with its keys. Narrow pages came later, and are described next.

## Both again, after the run on 200 VMs

With a billion orders, [`top_players` cost 3,227 ms on 8 nodes and 6,467 on 200, and `buyers` 1,453 and 3,363](morning-rush.md). So each
further node of a replica group cost over 100 ms. A worker's fixed work was to clear two arrays of a million buckets, hash its first
block, make batches of all its groups, and merge those again to make each key unique. That touched about 100 MB. For `buyers`, each
worker sent 3 MB to the one coordinator.

| option | against |
|---|---|
| Give a large grouping fewer workers, or make replica groups smaller | The fewer workers do not have the rows cached, and each further group fetches the delta again. |
| Keep bounds in a small sketch, and scan again for the groups that might be on top | Every query scans twice. |
| Keep a pool of cleared arrays | It saves only the clearing, which was under a tenth of a worker's profile. |
| **Take the head from the array itself, and send narrow columns** | Uniform data still sends every partial group. |

We built only the last. It has five parts.

- A partial aggregate defers its first blocks until their rows pay for an array, so that nothing is hashed and no key comes twice.
- It hands over the array or hash table as it is, and batches are made only of the groups that are read. A worker with several such
  lists sends a head for each, which the coordinator's test already allowed for.
- An array keeps a bit for each bucket in place of a count, unless an aggregate needs the count. A large one is prefetched.
- A top-k by a text had no heads at all, because its groups were estimated to be few. Now it has.
- A page has narrow integers and runs of text, so a word of a bitmap travels as 10 bytes and not 32, and a partial sum as about 8 and not 24.

These are milliseconds of CPU for all query nodes, over a table of 32 million rows of five columns, which is half of that run's day. Half
of the rows have a Zipf key among a million. The text key has 6 million values, and reads half of the table. All nodes were on one busy
machine, with `engine.threads=2`, and each figure is a median of five to seven queries. Each cell has two runs, the second with the nodes
pinned to eight cores. **The machine's other work changed some figures by a factor of two,** so only the large differences mean anything.

| query | before, 8 nodes | 25 | after, 8 nodes | 25 |
|---|---|---|---|---|
| sums by six platforms | 136, 133 | 183, 170 | 118, 151 | 180, 136 |
| the top 20 sums by the Zipf key | 661, 841 | 1370, 1283 | 287, 313 | 649, 406 |
| the same by a uniform key | 968, 1481 | 2517, 2573 | 532, 646 | 1595, 899 |
| the same by a text | 6572, 6506 | 7267, 7901 | 2041, 1987 | 2697, 3290 |
| the top 20 averages, which is a shuffle | 1371, 1605 | 2887, 2178 | 1368, 1002 | 2734, 2942 |
| distinct keys by platform | 178, 343 | 452, 406 | 204, 168 | 291, 522 |

A worker's profile for the top sums is now about four fifths work on rows. **A top-k that the heads cannot settle still costs two to three times
as much on 25 nodes as on 8,** at this size, since nearly every row is then a partial group of its own.

## Waking fewer nodes

With 10 million orders, a day's window of about 625,000 rows was planned as five times as many, on nearly all of 24 nodes. Only workers pruned
blocks, so the coordinator woke the owners of every block of a file that the window touched.

| option | against |
|---|---|
| Keep each block's bounds of the sort key in the catalog | It makes every file's entry larger, on every node. |
| Guess the blocks from the file's bounds | A fresh file has a few late updates from all of history, so the guess is wrong where it matters. |
| Fetch the footers | A coordinator waits for the store for each new file. |
| **Use the footers that are cached, and fetch the others for next time** | A coordinator's first query of a file is not pruned. Each node may fetch a footer that it would not otherwise need. |

The cheap tiles of an hour now cost 1.2 to 1.4 times as much on 24 nodes as on 8, where they cost about 1.9. With many coordinators that
each see few queries, fewer footers will be cached than here, where two coordinated in turn. Only the sort key is used, so `stuck`, which is
selective on `updated_at`, still wakes every node for little work.

**Longer stripes** would wake fewer nodes still. We left them, because they [make four nodes uneven](spreading-a-query.md#even-shares).

## The fixed cost of a task

It is about 1 ms, and its profile has no peak. On five nodes, a third of a small tile's CPU was in the kernel, mostly waking and parking
threads, and the allocator was the next largest part. We changed none of it. A smaller replica group is the one large lever.

Planning and routing on the coordinator are still linear in the files, times the nodes of a group. We did not measure that again.

## Top-k of rows

The threshold decides which blocks are requested only after 2 and 34 of them. It is now also compared with each block's bounds when the
block arrives, before the query's filters run. We did not measure this alone.

## Four nodes, under the stream

```
silt bench --orders 10000000 --rate 40000 --sources 80 --tables 50 --dashboards 4 --reuse off --warm-up 10 --measure 30 --seed 91
```

These are alternating runs on the same VM, with seeds 91 and 92. For "off", `--session-setting` turned the three settings off. All 5,208
answers were replayed, and were right.

| | dashboard p50, ms | p99 | query nodes' CPU for each dashboard, ms |
|---|---|---|---|
| on | 91, 110 | 345, 339 | 333, 321 |
| off | 91, 111 | 385, 744 | 326, 319 |

So four nodes are no slower, and at this size they save no CPU that we could see. The p99 is of about 120 dashboards, which is too few to
rely on. The headline itself, and CPU by tile under the stream, were not measured here.
