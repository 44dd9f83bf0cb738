# Keeping rollups at the cost of what changed

## The problem

In [the first slice](materialized-views.md), every query node built every rollup from the whole table, and followed it by the plain difference of two snapshots.
That reads each row that a fold moves, twice, on every node and for every rollup. Each reader also asked the delta what was new, and advanced a copy of its own. So
every node needed the whole table, and the delta's calls followed the queries. The aim was 8,000 exact tiles a second beside 650,000 signed rows a second.

## The choices

Those set aside here were weighed by counting, and not built. [The design](../docs/architecture/rollups.md) has the result.

| question | chosen | set aside, and why |
|---|---|---|
| Who cuts an interval at swaps? | The tablet, which knows when each file was born, and skips that LSN's tombstones | A query node would need a listing on each side of every swap, and could not see a chunk's compaction. |
| How does a reader get exactly its snapshot? | Each changed row carries its LSN | Steps that end at readers' snapshots would be as many as the log's entries. A query cannot be moved to a step's end, because it reads other tables too. |
| What is sent for the stream? | Raw rows in narrow codes, once for all rollups. Runs are sent only for builds and gaps. | A run for each rollup loses the rows' LSNs. A step's few thousand rows also fall in nearly as many cells of a rollup by game and hour. |
| Push or pull? | Holders pull "what follows this LSN" | A push needs a list of subscribers, and a way to repair each loss. |
| Who gathers? | One feeder for each table, by hash, with no state | With each holder asking each owner, calls grow with the square of the fleet. An elected feeder would add an election to every failure. |
| Who holds? | Two homes, and any node whose reads cost more than the stream | All nodes would each sum everything. With one, its loss is a build. |
| A huge commit, a `TRUNCATE` or a load? | A gap, bridged by the plain difference from a pinned snapshot | Sending its rows would hold the tablet's lock for long. Building again would read 100 billion rows for a million changes. |

## Measured

The machine's load average was 54 to 160 on 32 cores, so trust counts and CPU, and not waits. Both runs had nine of those cores, and an optimised build of `9cd5e815` with assertions. Each was run once.

**`--run viewers --views`, at a quarter of the rates:** 10 million orders, 100,000 changes a second, 2,000 tiles a second, three views and four query nodes. It passed, with the viewers' p99 at 353 ms,
3.6 cores of query nodes and 0.7 of delta nodes. All 779 replayed answers were right. In 15 s of it:

| | |
|---|---|
| reads of rollups | 33,949, of which 4,303 on another node |
| calls to the delta for them | 858 |
| signed rows | 2.7 million, at 22 bytes each from the delta and 26 to each holder |
| dead rows gathered from owners | 807,000, in 75,000 visits to blocks, all in memory |
| copies held | 8 of a possible 12 |
| detours, bridges | none |
| a reader's mean wait | 59 ms, with a step every 17 ms |

**`--run model --views`, at a hundredth of the size:** 20 million orders, 2,000 changes a second, twelve views and eight one-core nodes. Building the views took 7.9 s. After the first 10 s, the worst dashboard took 539 ms.
In the 25 s after a node was killed it took 444 ms. A reader waited 18 ms for its holder on average, which **misses the aim of a few**. The run was cut off before its answers were checked.

**Planted bugs.** Each of the seven in `planted_bugs.py` gave a wrong answer within the simulation's first five seeds. They were planted in one build, and chosen by a variable.
The interval that is off by one took the longest.

## A wait of three steps

A reader should wait for the rest of one step and the whole of the next, but in that run it waited for three and a half. A pull asked for the latest LSN that any of the holder's readers
wanted, and the feeder held back the steps that were ready until it had got there. Now it sends what is ready, and each step goes as far as any snapshot that its node has seen.

**No gain could be measured.** In three alternating pairs, at a tenth of those rates and with most crates not optimised, the mean wait was 67, 73 and 36 ms before, and 67, 140 and 34 ms after.
The machine's load decided those figures, and other commits lay between the two builds. The change was kept on the argument alone.

## Dead rows when the table is larger than memory

The other way to get a dead row's values is a row-major copy on the delta nodes, where it is one small read. It would take about 565 GB on each at full size, and a decoding of every new file. So
gathering was measured first.

One query node had 6 million rows in 92 blocks, of about 1.2 MB each in a view's seven columns. Ten times a second, a client replaced 40 uneven keys and read the view. The variants took turns, three times. Only the crates on this path were
optimised, and the disk's files probably stayed in the kernel's cache. The CPU is the whole node's, so the first row is mostly the cost of the statements.

| the blocks are | and a dead row is read | CPU for each dead row, µs | for each block that is not in memory | read's p50, ms |
|---|---|---|---|---|
| all in memory | | 329, 341, 326 | | 9, 11, 13 |
| 24 MiB in memory, the rest on disk | from whole vectors | 854, 835, 873 | 1.16 MB | 13, 26, 32 |
| the same | **from strips** | **379, 355, 381** | **24 KB** | 9, 13, 16 |
| 24 MiB in memory, and no disk | from pages in the store | 1,800, 1,887, 1,994 | 4.0 requests, 0.18 MB | 154, 166, 168 |
| the same | **from whole vectors** | 2,068, 1,855, 2,256 | 1.05 requests, 0.69 MB | 124, 134, 135 |

Whole vectors from the disk cannot serve the real size, where 6,000 rows a second die anywhere in history: that is 7 GB a second. So the row-major copy was built, but in the
query nodes' own cache and only for the blocks that need it. A block that is read back twice is cut into *strips* of 1,024 rows. That is a fiftieth of the bytes, and about 40 µs
above memory where it was 520. It needs nothing of the delta nodes, but such a block is on the disk twice. The copy on delta nodes was not built.

Pages were the first choice for a block in no cache (`42e490fb`). They cost as much CPU as the whole block and four times the requests, and leave it cold for the next death. After a node is lost, that is the common case.
Either way each step then waits for the store, so **a rollup's columns should fit the fleet's memory and disks.**

## Wrong guesses

- A retired chunk's `job` was to tell a swap from a compaction, but retiring clears it. The chunk now has a flag.
- A slice with a count below one only made its reader scan, which would hide a bug and leave the other slices in use. Now it is logged as an error, and the node drops its copy.
- One seed reported that a reader hung. Lost messages were blamed, and resending calls made it pass, but only by changing the order of events, so that was taken out.
  A trace showed that the reader had gone on succeeding after the faults. The check begins only once writes have resumed, and had under 15 s of its minute left. Two of the reader's old snapshots were refused in that time.

## Not done

Dividing a large rollup by hash; building several rollups in one pass; and letting a reader pass a step whose cold rows lie outside its window.
