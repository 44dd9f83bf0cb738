# Arrangements, Bloom filters and many groups

A dashboard waits for the slowest of its eight tiles. The aim was 25 ms at the median and 60 at p99, by having the query path do less. **It was not
reached.** The main design, arrangements, gained far less than I expected, and is off by default.

## Where a dashboard's CPU goes

In a `full` run of `284fcf47` a dashboard waited 51 ms at the median and 231 at p99. It cost about 300 ms of the scan threads' CPU, and as many of those
threads were queued as were running. The snapshot took 2.6 to 3.0 ms, and the listing of files 2.1. So the wait is CPU and the queue for it, not round trips.

| Share of the scan threads' samples | Work |
|---|---|
| 33% | The aggregates' kernels |
| 18% | Correcting summaries for rows that died |
| 15% | Filters |
| 13% | For each task: decoding the plan 3.3%, resolving blocks 4%, and the rest |
| 8% | For each block: looking it up in the cache 3.3%, and the rest |
| 4% | The allocator |

A day of orders was 13.1 million stored rows in 106 parts, of which 6.2 million were alive. The search for one player's orders took about 40 ms of CPU.

## The options

| Option | Its bound, from the profile | Built |
|---|---|---|
| Read only the rows that pass a filter | Much of kernels and filters, 48% | Arrangements |
| Skip the blocks that lack a searched value | 40 ms of a dashboard that has such a tile | Bloom filters |
| Less work for each group | The slowest tiles' serial ends | Yes |
| Resolve a file's vectors once | 4% | Yes |
| Dense copies of blocks, without their dead rows | 25% | No |
| Keep decoded plans on the workers | 3% | No |
| Tell the delta of a read while the snapshot is taken | About 1 ms | No |
| Read the delta's fresh rows once for many tiles | Not measured | No |

## Arrangements

A filter that passes 4% of the rows still touches nearly every cache line of each column, and tests every row. An arrangement holds a block's rows in the
order of the filter's one-byte codes, with a copy of each column that such queries read. The rows that pass are then a few ranges. It covers dead rows too,
so it never changes. [The scan's page](../docs/architecture/scan.md#bloom-filters-and-arrangements) has the design. I expected a filtered tile to cost a half to a quarter.

Two query nodes, one with and one without, ran the same tiles in turn. There were 12 million orders and 48,000 changes a second, and rollups and summaries
were off. The build was partly unoptimised and the machine was busy, so these are milliseconds of CPU. Each line is one run.

| Memory for arrangements | Tiles | Without | With |
|---|---|---|---|
| 220 MB, full | A whole dashboard | 86 | 88 |
| 700 MB | A whole dashboard | 78 | 78 |
| 700 MB | A week's | 28 | 26 |
| 900 MB, of which 670 were used | Filtered, a day's and a week's | 52 | 51 |

| A week's tile, with ample memory | One game | Some countries | A range of amounts |
|---|---|---|---|
| `by_market` | 16.2 to 12.4 | 17.2 to 17.2 | 18.8 to 16.2 |
| `totals` | 8.3 to 6.8 | 13.5 to 12.7 | 13.4 to 9.5 |
| `top_games` | 10.0 to 7.0 | 18.3 to 17.8 | 15.0 to 12.5 |
| `refunds` | 12.0 to 10.1 | 20.0 to 16.2 | 17.3 to 14.6 |
| `timeline` | 15.1 to 13.9 | 21.5 to 18.5 | 20.9 to 21.7 |

A day's tiles gained nothing, and `stuck` lost a little. The profile says why. Testing rows fell from 687 samples to 170, and packing them from 427 to 141, as
planned. But making arrangements added 360, moving the dead rows' bits into their order 126, and finding a block's arrangement 114.

**My wrong guess** was that the cost lay in the rows. With blocks this small it lies as much in the first cache misses of each block. And the day's blocks are
rewritten before they have repaid their arranging. About 15% of a week's tile is not worth 50 bytes a row, so `engine.arrangement_bytes` is 0.

## Bloom filters

`player_id = 7` read every block of its window, since each block's range covers nearly all players. A filter of a byte a row rules most blocks out.
The same two nodes gave these milliseconds for a week of one player, under the three filters above:

| Run | Without | With |
|---|---|---|
| First | 10.0, 10.9, 10.2 | 6.1, 9.5, 6.7 |
| Second | 8.8, 8.7, 8.8 | 6.6, 4.3, 6.7 |
| While arrangements had taken all the memory that the two share | 8.8 | 11.1 |

They are on by default, with a 64th of a node's memory.

## Many groups

On two nodes and about 3 million live rows, `284fcf47` took 49 ms of CPU for the top players, 27 of them on one thread. Counting distinct buyers took 40, and 21.
A plain sum of the same rows took 9. The trace of each showed these costs, and each has a commit:

- **A top-k of many groups ran on too few threads,** since the estimate counted its rows and not its groups. It gets more, unless a filter may leave it few rows.
- **The last merge of 100 rows took 1 to 9 ms,** because it cleared an array of a million keys. A few partial groups are now hashed.
- **The merge of a distinct count took 12 ms on one thread.** Its groups are made and merged with less work for each.
- **A filtered scan hashed 65,000 rows, and then made the array anyway.** The choice now goes by the rows to come.
- **The heads were picked from widened copies of the totals.** They are now ranked in place.

More threads alone were a loss: 113 ms of CPU with 33 on the busiest thread, against 53 and 28, though the new build was the less optimised. Each thread paid
for its own array and its own copies. That led to the last two changes.

Two smaller changes came from the profile. The hour of each row took a division, 3 to 4% of the samples, and is now found for many rows at once. And a
file's footer remembers its vectors and their sizes.

The changes in this section were timed only together. Two pools of two nodes took turns on 8 million orders with no stream, five times each. These are
milliseconds of CPU: the median, and the worst in brackets. Both were development builds, not known to be optimised alike. **The plain sum fell by a fifth too,
which these changes hardly explain, so only what exceeds that is a gain:** the top players, and perhaps the filtered buyers.

| Query | Before | After | Its busiest thread before | After |
|---|---|---|---|---|
| Top players | 187 (213) | 153 (164) | 94 (112) | 30 (37) |
| Top players of 4% of the rows | 69 (74) | 34 (39) | 34 (38) | 18 (21) |
| Buyers | 123 (129) | 100 (106) | 62 (67) | 51 (53) |
| Buyers of 4% of the rows | 49 (54) | 33 (34) | 23 (24) | 18 (19) |
| Sums by the hour | 27 (27) | 22 (24) | 9 (9) | 6 (8) |
| A plain sum | 14 (15) | 11 (12) | 5 (6) | 4 (5) |

## What is left

- Half of a day's stored rows are dead, and every kernel passes over them. Dense copies, or earlier compaction of the newest parts, have the largest bound.
- Corrections of summaries take 18%.
- Fewer and larger parts in the newest day would cut the costs for each task and block, 21% together.
