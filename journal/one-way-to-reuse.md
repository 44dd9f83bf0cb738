# One way to reuse aggregates

## The problem

Silt had two mechanisms. [Summaries of parts](reusing-aggregates.md) answered a quarter of the headline's rows, paid for every block, and died with each compaction.
[Rollups](rollup-upkeep.md) are whole on two holders and fed through one node. None paid for itself on the headline, and at 100 billion rows they can be neither built nor held.

One mechanism should make dashboards cost what changed with nothing declared, serve 20,000 viewers, be larger than a node, be read in parallel, be built however long that takes, and stop growing with old hours.

| candidate | how far it went |
|---|---|
| 1. Owners keep the cells of their own share. | Built, and it has replaced the summaries of parts. [The tour](../docs/architecture/reuse.md) describes it. |
| 2. Owners sum their changes, and holders keep the cells. | Its summing and merging were built as a model, in `measure_cells`. Its reads are those of today's rollups, which were measured in its place. |
| 3. The first beneath the second. | Chosen at first, and not built. [It would not serve large aggregates](rollups-larger-than-a-node.md), which are now divided by hash. **There are still two mechanisms.** |

**The first gained far less on the headline than was estimated.** It was to halve the p99. At a sixth of the size it took 14% from queries' CPU on four nodes and nothing on one, and its upkeep spent that again.
[At full size](#at-full-size) it costs more CPU than it saves. The summaries of parts are in `cae089ed`.

## The measurements

The cluster had four cores of a machine whose load was 60 to 225, so only CPU, bytes and calls are compared, and a row took several times as long as on a quiet one. **Each figure is of one run.** Those of clusters are from before the
scan's masked sums and sketches. The old build is the one from just before `cae089ed`.

### The headline

`tools/bench/side_by_side.py` asked the tiles of a week and of everything, five dashboards a second, of two builds at once. The table had one tablet, 14 to 18 million orders and 56,000 changes a second. Both builds fell behind, by
12 to 58 s, so part of some runs had no stream. That favours the summaries of parts.

| ms of CPU for a dashboard | parts | share | its upkeep, besides |
|---|---|---|---|
| Four nodes, so that a node has a few blocks of each file, as in the headline | 151 | 130 | about 27 |
| One node, which has whole files | 55 | 61 | 24 |
| The same, with a query's time worth one of upkeep's and not three | | 63 | 18 |
| One node, an earlier run with all the node's threads | 98 | 94 | 32 |
| The same with eight tablets | 134 | 118 | 31 |

A real node has the short pieces of the first row and two to four times the rows of the second. Both should favour the share, but that is an inference. On one node the summaries took 9 to 17 MB, against 43 to 70.
`refunds` was the one tile that clearly lost, 104 ms against 32, because one dead maximum spoils a whole summary.

| upkeep on one node, in that earlier run | rows | ns each |
|---|---|---|
| Dead rows gathered, once for all summaries, in about ten columns | 1.8 million | 450 |
| Dead rows taken back, once for each summary | 42 million | 21 |
| **Rows of new and retired files, once for each summary** | **520 million** | 12 |
| Groups merged | 13 million | 134 |

**The estimate had left out the swaps.** A row of the week is rewritten about once a minute, and an owner adds it and takes it back each time, for each summary. That is twelve times the dead rows, and two thirds of upkeep. Each shape of tile
comes only every four seconds, so a file is read about fifteen times. A holder's rollup pays for no swap.

### Viewers, and an aged `model`

`viewers` had 4 million orders, 16,000 changes a second, and four query nodes. It had 80 viewers with views, and 25 without: with 80 the cold nodes refused queries from the start, and did not recover. `model` had 12 million orders, two nodes and 40 s for learning. Every replayed answer was right.

| | parts | share | holders, with views declared |
|---|---|---|---|
| `viewers`: query nodes' cores | | 0.51 | 0.41 |
| with the stream alone, µs for a change | | 11.8 | 15.3 |
| ms for a tile, less the stream's | | 18 | 2.6 |
| calls among query nodes for a tile | | 2.9 | 0.5, and 1.0 to feed it |
| MB of cells | | not recorded | 27, on each of two nodes |
| `model`: query nodes' cores, undisturbed | 0.66 | 0.64 | 0.45 |
| billions of rows from summaries, in the whole run | 0.7 | 3.9 | |
| tasks for a tile | | 1.5 | 1.5, for the edges, and 0.5 slices |
| MB of cells | | not recorded | 254 |

The run with parts was starved of cores and refused queries, so it says little. That of the share had only 12.9% of its rows dead. At this size fixed costs are most of a tile, and the share was still building.

### Summing at the owners

`measure_cells` takes steps of a week's rows, either whole at a holder, as the feed brings them, or as runs that four owners have summed.

| ns for a row | rows in a step | fed whole | at its owner + at each holder | cells sent for a row |
|---|---|---|---|---|
| by status | 1,000 | 18 | 32 + 21 | 0.02 |
| by game, hour and status | 16,000 | 118 | 68 + 82 | 0.92 |
| | 1,000 | 230 | 229 + 198 | 0.99 |
| by game, country, platform and hour | 16,000 | 227 | 102 + 205 | 0.99 |
| | 1,000 | 276 | 300 + 416 | 1.00 |

The rows fed whole cost that on each holder, besides the feed. The owners' way would save the part of the feed that sends and pairs rows.

Real steps agree. The newest 2,300 orders fell in 1,505 cells by game, hour and status, and in 2,209 by game, hour, country and platform. And a run has lost its rows' LSNs, so it would have to be cut at each reader's snapshot.

## The decision

- **Not the first alone.** A tile is a task on every node of its group, and its cost follows the files. 20,000 viewers leave under half a millisecond for each.
- **Not the second.** A step has nearly a cell for each row, so holders would merge as much as they do now. It keeps the wait, the build and the size, and a key of time in every cell.
- **So the third, with one change:** whole copies stay fed by rows, which carry their LSNs and cost nothing at a swap. Owners' summaries are what is built, divided and kept for every recurring aggregate. A whole copy is only a cache of their
  sum, for what is small and read very often.

Summaries already have four of the wanted properties. They divide by the nodes, are read on all of them at once, are built in rounds with no snapshot to outlast, and have no cells for hours outside their window.

## At full size

These are one query node's figures in a `full` run of `284fcf47`, over twelve minutes of its middle, and from a profile of its warm-up.

| each second | |
|---|---|
| Tiles that read a summary | 16 |
| Rows that they did not scan | 107 million, which is 110 to 160 ms at 1 to 1.5 ns each |
| Their own corrections | 62 ms, so about 4 ms for each, on one thread |
| Upkeep | 220 ms: 72 for files that come and go, 73 for merges, 46 for dead rows and 30 to gather those |

So summaries buy about a quarter of the scans' CPU for twice that. A tile does not cost its groups, for these reasons:

| tile | why | done |
|---|---|---|
| All of a week or of everything | A summary is half a second behind, and a query takes back each dead row for about 150 ns. That is 0.3 ns for each row of the week, which is what a filtered scan costs. The ledger knew nothing of it. | It is priced, and shared among the scan's threads. |
| The same | The delta and the last day's files change too quickly to be counted, so they are scanned. | Nothing. |
| `top_players` and `buyers` of a day | A node has a group for every two to four rows, so they do cost their groups. Such a summary earned nothing, but its trial was still read, on one thread. | It is not read. |
| `refunds` | One of 200 maximums dies every two seconds, and each swap takes them all back. That ended the summary, so it was priced out. | The lost maximum is sought among the large values. |

The last had these options. Only the third was built.

| | |
|---|---|
| A maximum for each group and file | Only that file is scanned again. But a cube by country would have a million groups. |
| The large values as one more dimension | No scan, but a second kind of run, whose signs must be netted in each query. |
| **Scan the rows past a threshold** | It keeps no state. The threshold comes from a sample and from the smallest group's count, and the result is checked. |

One node had 10 million rows, of which 10,000 were updated before each pair of tiles, with no swaps. The builds were `dev`, on a machine whose load was 55 to 90, and took turns.

| mean ms of CPU for `refunds` | `284fcf47` | with all four changes |
|---|---|---|
| No filter | 58, 53, 32 | 28, 33, 36 |
| The worst of those tiles | 80, 84, 84 | 35, 48, 40 |
| Three countries | 32, 39, 36 | 27, 31, 30 |
| Upkeep, for each pair | 0, 6, 10 | 4, 4, 4 |

That is far less than the tenfold gain that was expected of one pass over a column, and why has not been found.

**The pricing showed no gain.** `side_by_side.py` asked three nodes at once, of 10 million orders under 40,000 changes a second. It fell 228 s behind on four shared cores, so it ran once, at about one dashboard a second.

| ms of CPU for a dashboard | the old prices | the new | the new, with `WORTH_OF_WAITING` at 1.5 |
|---|---|---|---|
| Its queries | 170 | 168 | 166 |
| The whole node | 365 | 357 | 341 |

Halving that constant halved the rows reused, and queries took no longer. It is still 3, until a run at full size agrees. Sharing a correction among threads, and the longer rounds of a large share's build, were not timed.
Nor has `91505b0b` been timed against its parent at full size.

## Going on from here

Neither mechanism can go yet. Viewers need whole copies. And ten billion rows with nothing declared need summaries, which count a row in 7 ns, where a rollup's build takes 200 and the advisor makes one at a time.

1. **Time `--reuse off`, and `WORTH_OF_WAITING` at 1.5, at full size.** If the headline loses nothing, summaries are only for tables that change slowly.
2. **Build rollups with the fused operators, all of a table's in one pass.** That removes the summaries' one advantage, and the cost of each shard's pass. Summaries could then be deleted.
3. Until then, tell the advisor which queries summaries answer, and let it price a rollup that nobody reads and the columns that its feed makes hot.
4. Let one summary serve many tiles, since swaps and dead rows are paid for each. [Matching](../docs/architecture/matching.md) knows when one shape fits another.

## What else was weighed

| option | why not |
|---|---|
| Correct a summary in the query that reads it, with no upkeep | In four seconds 1% of a week's rows die, which touches half of a narrow column's cache lines. That, and the swaps, would cost a filtered tile as much as its scan. By arithmetic only. |
| Remember masks, as the summaries of parts did | A bit for each row in each summary, and a visit to every block. A count of tombstones costs what died, and masks are compared only when their order has been trimmed. |
| Owners keep their cells through a swap, so that only the sum over all nodes is right | Swaps would be free. But every query must then ask exactly the same nodes, and the loss of one spoils all. |
| Sum with `silt_cells` | At 70 to 200 ns a row, the swaps of two dozen summaries would take about four cores. |
| Count chunks too | They are gone within a minute, and nothing keeps their rows for taking them back. |

The first build ran upkeep on the threads of queries, and began a round at the first tile of a dashboard, so the two competed. It now has a thread of its own, and waits 100 ms. It also rebuilt the summaries of maximums seven times a
minute, until their fragility was priced. Neither change was measured alone.

## The tests

`tests/cluster/reuse.rs` compares random queries with their scans under folds, compactions, DDL and old snapshots, and while nodes join, die and leave. The simulation does so under all its faults: in 30 seeds, 483 sampled
queries read a summary, and none of 7,494 reads differed from the model. `planted_bugs.py` has two bugs for it, which have yet to be run.

An independent check found no wrong answer either. It compared about 5,100 queries under `always` with PostgreSQL 15, between updates, deleted extremes, compactions, `ALTER`, `TRUNCATE`, clones, restores and 69 appends,
beside a materialized view, in the past and in open transactions. It compared 7,100 with `off` in one snapshot, old or under writes. With the default setting, 7,011 queries of 1.1 million changing rows read 2,645 summaries, and
equalled their scans. Seven differences were the check's own fault: its copy of a restored table had lost a default. It killed no node, and did not run the planted bugs.
