# Where a tile waits

## The problem

At full size, a dashboard that no rollup answers took 63 ms at the median and 196 at p99. The aim was 25 and 60. Even a tile of one row took 17 ms.

## The budget

These figures are from one run at full size on a quiet machine: 100 million orders, 400,000 changes and five dashboards a second, and four query nodes.
The steps marked *about* are worked out from that run's counters and from timelines of smaller runs.

| step of the slowest tile | ms | how it is known |
|---|---|---|
| The driver's timer | 1 | Its own report |
| The snapshot | 4 | `silt_log_snapshot_seconds` |
| A first query, of a small table that every write changes | about 7 | It lists the parts, and then fetches tombstones and rows, one call after another |
| Listing the orders' parts, and planning | about 3 | A listing waits 1.1 ms for the snapshot to be applied, and takes 0.5 to answer |
| Each worker fetches the rows and tombstones that are new since its last query | about 5 to 15 | 318 calls and 34 MB a second, which is 6.7 MB for each dashboard |
| Scans | about 27 | 400 to 450 ms of CPU for each dashboard, on the 15 or so cores that the stream leaves |
| Merging and sending | about 3 | |

The query nodes used 7.2 cores. Large queries took 2.4 and small ones 0.2. The network's threads took 3.7, mostly for the stream of writes that
passes through them. The disk cache took 0.7, and decoding 0.2. So warming is not where the CPU goes.

In a profile of the large queries' threads at 16 million orders, the loops over rows were 37%. Decoding the plan was 9%, extending cached columns 8%, merging 8%, allocation 7%,
and system calls and parking 10%.

**The floor.** An average dashboard reads about 1.15 GB of codes, and the heaviest 2 GB. One core reads 30 GB a second here and nine read 150, so memory would allow 7 ms.
The first guess, that scans are bound by memory, was wrong.

## Push or pull

The plan had been for delta nodes to push counts and tails to the query nodes that hold them. It was not built, for three reasons.

- A holder must still learn that it has everything up to a query's snapshot. For that it needs a message for every batch that is applied, about 250 a second.
  On 200 nodes that is 50,000 messages a second, against the 35,000 calls that were the complaint.
- The delta would keep state for each holder, and would need flow control for slow ones.
- Most of the wait was for the bytes and the hops between threads, and not for the round trip.

So nodes pull ahead instead. A cached column of a chunk is a prefix, and a longer prefix serves every shorter one, so that needs no snapshot, and no answer depends on it.

| change | what it does |
|---|---|
| One call | Tombstones and rows come together. They took two calls in a row. |
| Small calls | Tails and assignments go on lasting streams of their own. The delta answers them, and listings, on the thread that received them. |
| Listing ahead | A node remembers which table transactions read after which, and lists the second at the same snapshot while the first is read. |
| Following | Every 25 ms, one call brings what has been added to the values that queries have lately lacked. |
| Loads on the network's threads | A short load that several partitions wait for no longer queues behind their scans. |
| Owners among few nodes | With up to eight nodes a chunk is scanned by its owner, and so its tail is fetched by one node. **Dropped:** it made more tasks, for no clear gain. |

## What each gave

Inside the delta, answering a listing fell from 0.5 ms to 0.07, and a call for tails takes 0.15 ms where a fetch took 0.73. The older figures are from the larger run.

The rest is from one run of 12 million orders and 100,000 changes a second, in which the changes were turned off in turn every 1.3 s. Each row has 560 to 720 tiles.
The machine's load average was near 100. Two settings that could hardly differ were 1.3 ms apart in the second column and 5 in the third, so only the last row stands out. All are medians in milliseconds.

| | listing the orders | a worker's wait for its tails | a tile, inside the node |
|---|---|---|---|
| All on | 0.01 | 4.2 | 45 |
| No following | 0.01 | 3.8 | 40 |
| Loads on the scans' threads | 0.01 | 4.1 | 43 |
| No owners among few nodes | 0.01 | 3.6 | 45 |
| All off | 3.3 | 6.7 | 53 |

The means of a tile were 47, 52, 54, 53 and 57, so the three in the middle help the slower tiles if any.

**Following is a trade.** In one pair of runs at 150,000 changes and five dashboards a second, it cut what scans had to fetch from 272 MB to 173, and a dashboard's median from 49 ms to 46.
It added 134 calls a second, and the query nodes' CPU for a dashboard rose from 222 ms to 253. It skips any value that queries ask for more often than it would. It was not timed alone at full size.

**A task still makes one call to the delta,** and a query one more to list each table that has changed. So the delta's calls still grow with the queries.

## Spreading a tile over the cores

A run of 30 million orders on nine busy cores was alternated in the same way, with about 130 dashboards for each row.

| | partitions of the slowest tile | its mean, ms | its median |
|---|---|---|---|
| Work stealing, and 2M rows for each partition | 6.9 | 54 | 48 |
| No stealing | 6.7 | 61 | 50 |
| 1M rows for each partition | 8.6 | 74 | 58 |
| 512K | 14.6 | 59 | 51 |
| 1M where there are many groups | 6.5 | 56 | 52 |

Stealing was kept, though its gain is within the noise. Smaller partitions gained nothing: a dashboard's eight tiles already have more partitions than there are cores.

## What failed

- **Shorter time slices** from the kernel for threads with short work (300 µs), and longer ones for scans (20 ms, `SCHED_BATCH`). Small steps became 15% quicker, but a tile's mean was 44 to 46 ms with and without.
- **`SCHED_IDLE` for scans** made it 60.
- Appending a short tail to a cached column was thought to take a slow path. It does not.
