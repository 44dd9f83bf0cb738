# The model run at its real size

## The question

**Do eight query nodes of one core answer five dashboards a second on 2 billion orders, and if not, where does their CPU go?** Only many machines can say. The table's files
are larger than our one machine's disk. At every size that fits there, the rollups' columns also fit the caches' memory, which at the real size they do not.

**They do not. The run missed all four of its conditions.** The 44 answers that were replayed were right, and so were the claims of all 3,988 in that run. The tables were not compared at the end.

## The machines and the load

These were VMs whose network is tunnelled at the expense of their cores: three log nodes of 4 cores, four delta nodes of 8, and six machines of 2 for the emulator. Four query nodes of 8 cores
took the load and built the views, and then left. Each of the eight was pinned to one core of its machine. It all took 114 core-hours. Every figure is from one run, of `1cfe6aed` unless it says otherwise.

| | |
|---|---|
| the table | 49 GB of Parquet in 1,052 files, loaded in 25 minutes |
| the 21 views' rollups | 4.2 GB, built in 4.5 minutes on 16 cores |
| the 14 columns that they read, in the caches | about 75 GB |

At first the load took 0.8 million rows a second, because the log's followers unpacked and compressed the feed again for each delta node. With `log.min_filtered_feed_nodes=100` it took 1.4 million.

## Four runs

| | memory of a node | dashboards a second | what happened |
|---|---|---|---|
| 1 | 8 GiB | 5 | Three dashboards were answered in a minute, and the rollups were suspended. It was stopped. |
| 2 | 20 GiB | 5 | About 0.2 a second were answered. It began with the stream's backlog from the first, and was stopped. |
| 3 | 20 GiB | 1 | p50 was 1.3 s, and **p99 8.3 s**. With a node killed, **p99 was 12.4 s**. After all were replaced, **none was answered for two minutes, and rollups were built again**. |
| 4 | 20 GiB | 5 | About 1.1 a second were answered. It was stopped. |

The replacements of run 3, and run 4, had no disk cache, no automatic rollups and an `engine.max_queue_wait` of 20 s. Their build had [a value index that did not yet work](value-indexes.md#wrong-guesses).

## The causes

1. **The rollups' columns must fit in memory.** With 8 GiB, a node's cache had room for under half of its share. On one node 13,000 of 21,000 visits for dead rows missed memory, and a step's gathering took 4 s on average.
   With 20 GiB it took 48 ms. Strips did not save the first run, since a block is read whole three times before it is cut. Those nodes also began cold, because the columns become hot only with the table's first change.
2. **A refusal turned a tile into a scan.** When admission refused a rollup's edge, the query fell back to scanning its whole window, and that scan counted as already admitted. In run 2 one node had 175 edges and 157 such
   fallbacks. So an overload multiplied the work, and never ended. A refused query now stays refused.
3. **Under half of each core was left for dashboards.** At one dashboard a second, the nodes used 5.9 of their 8 cores. The network threads, which take the stream of 800 sources, had 0.20 to 0.35 of each. Writing the disk cache had 0.06.
   With 90 s of history, all 4.2 GB of rollups were also merged and saved at every checkpoint. A save now goes by its checkpoint's real life, which should spare every second save of the large ones.
4. **Silt built rollups of its own throughout run 3,** at the priority of scans, though views were declared. Builds [have since been demoted](the-viewers-tail.md).
5. **Homes are uneven.** One node held 11 copies and two held 2. With 8 GiB, one node ran out of `engine.rollup_bytes` while the fleet had used just over half of its own.
6. **A new fleet must load 9 GB on each core before any rollup is current,** since a minute's dead rows lie in most blocks. An idle node loaded 100 MB a second, and one that also scanned for its clients 30 to 70.
   The checkpoint of the saved rollups expired first, so they were built again.

A node that did not hold a rollup also guessed a slice's cost from the number of its conditions. It took a week of one with some 50 million cells to be 3.5 million, where a week has two fifths of them. It now goes by a sample that a holder sends.

**None of these mends has been run at this size, and none has a figure of its own.** By the next table, they would probably not be enough.

## Where a dashboard's CPU goes

Each tile was asked six times under each filter, on the four large nodes, with no stream. Copies of rollups were still being taken, and their CPU was subtracted too generously, so 28 ms has been added back to each tile. That makes the last row rough.

| | ms of the mean dashboard | ns for each row stored |
|---|---|---|
| scans for the bin that an amount cuts | 365 | 0.18 |
| `stuck`, which scans six days under every filter | 160 | 0.08 |
| a day's tiles by player, under a filter | 90 | 0.05 |
| slices, edges of an hour, and all else | about 200 | 0.10 |
| **all** | **about 820** | **0.41** |

The same on the eight, with two tries of each, gave 870 ms. Five such dashboards a second are over four cores, which they did not have.

## What to try next

1. Let a reader pass a step whose cold dead rows lie outside its window, and hold back scans while a saved rollup is loading. A new fleet could then answer its days and weeks early.
2. Choose homes by bytes, and not only by hash.
3. Build and bridge all of a table's rollups in one pass.
