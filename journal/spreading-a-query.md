# Spreading a query

datafusion-distributed carries stages between nodes. These are the places where we had to decide for it, and the one
shape of query that [we carry ourselves](#one-call-to-each-node).

## How many nodes, and which

Two wishes conflict: a part should keep going to the node that has it, and a small query should not pay for many nodes.

| option | against |
|---|---|
| Each table has a home set of nodes, sized by the table | An hour of a huge table still touches them all. |
| Use every owner of what survives pruning | Sixteen tablets of small parts can wake dozens of nodes for a few rows each. |
| Keep only the busiest owners, and route among those | The others' runs are cached twice. |

We took the third. With rendezvous hashing the nodes that are kept keep their own runs, and what is cached twice is at
most half a million rows for each of them.

That was right while a worker cost 2 ms. It now costs about half of that, and a node that stands in for an owner reads
the owner's runs from the store, unwarmed, in 30 ms or more. So the owners of runs of files are all kept, and only those
of chunks and one-block files are dropped.

The library runs a one-task query on the coordinator whatever the routing says. For a plan in stages,
we forward by adding a second task, on the coordinator, with nothing to read.

A join's small side would be read by one node and broadcast. We replace that stage with its scan, so each worker reads
its own cache. That is done only for filters and projections of a small table: a `LIMIT` would differ between nodes.

## Even shares

Runs were 8 blocks, or 4 chunks. At 16 nodes [the busiest had 1.6 times the mean](where-to-scan-the-delta.md), and every
query waits for it.

| option | against |
|---|---|
| Cap a node's share, and give the rest to each run's second choice | The second choice is cold, or else everything is warmed twice. |
| Deal a file's runs round the nodes in turn, or whole tablets by a balanced matching | A change of membership moves more than its share. |
| Shorter runs | A node with any run of a file follows all of its tombstones, and keeps a summary of it. A small window wakes more nodes. |

If only a new node may gain, and nothing is remembered, each run must have its own order of preference, and that is
rendezvous hashing. So we took the third, and bounded its cost: a run is a sixteenth of its part, but from 1 to 8 blocks.
The busiest node's rows over the mean, by 2,000 random deals:

| window | 4 nodes, before | after | 16 nodes, before | after |
|---|---|---|---|---|
| 20 files of 6 blocks, like the benchmark's day | 1.48 | 1.19 | 2.82 | 1.69 |
| 50 files of 14 blocks, like its week | 1.21 | 1.08 | 1.78 | 1.28 |

A unit test holds the router to these. On a real cluster of 16 with 25 million orders, one load each, the busiest node
read 12 of a day's 32 blocks before and 7 of 35 after; of a week's, 17 of 174 and 15 of 176. So a day on 16 nodes is still
uneven, for want of blocks, and the week gained less than in the model. Reused aggregates would
rather have fewer pieces of each file, and that cost has not been measured.

## A scan with one partition must not be divided

DataFusion puts no exchange above a single partition, because it already has all the rows. If a broadcast then lifts
that stage to four tasks and the scan is divided, a `LIMIT` or a final aggregate runs four times on a quarter each. We
found this by reading the planner. In a query that may be spread, every scan has at least two partitions.

## A panic on a worker would be a wrong answer

The library's `spawn_select_all` runs each partition in a task and never joins it. A panic closes that partition's
channel, which reads as its end. Found by reading; not reproduced. `GuardExec` tops every stage and turns a panic into
an error. Once it existed, it was also the place to keep an error's SQLSTATE, and to stop the stage.

## Finding a paused worker

HTTP/2 keep-alives are for the whole connection, and ours wait 5 s so that a busy node is not cut off. We need 3 s
including the second attempt. And a worker needs to find out about a coordinator that has gone. One message does both:
after its first 250 ms, a query renews a lease on each worker, and a worker that does not answer in 1.25 s is lost.
Most queries end before the first.

Three `psql` loops of 150 sums over 3 million rows, on four nodes, with a signal to one worker after a second. The
machine's load average was about 90 on 32 cores. No query failed, and all gave the same answer.

| signal | median | the three slowest |
|---|---|---|
| `SIGSTOP` | 14 ms | 1.63, 1.63 and 1.64 s |
| `SIGKILL` | 25 ms | 98, 99 and 107 ms |

Stopping a task is asynchronous, so an abandoned attempt could still send its rows beside those of the next. Whether an
attempt's rows are released or withheld is therefore decided once, atomically.

**The test of cancelling failed at first.** The lease ended, but a three-way cross join never returned to the guard:
DataFusion yields only at leaves, once in 128 batches. Nothing would have stopped it on one node either. `YieldExec`
now sits above joins. A nested-loop join still finishes one batch against its whole build side before it can stop.

## The fixed cost

CPU of all four query nodes from `/proc`, for 300 queries in turn through `psql`; the optimised dev profile; a load
average of 65 to 90. Two runs.

| query | one node, ms | four nodes, ms |
|---|---|---|
| `GROUP BY` on 1,000 rows | 1.9, 2.0 | |
| `sum` of 1,000 rows, forced | | 10.0, 10.5 |
| filter and `GROUP BY` on 3 million rows | 11.3, 12.1 | 20.5, 23.5 |

So a worker costs 2 to 3 ms, and 160 tiles a second on four would cost 1.5 to 2 cores.

**A wrong guess.** `perf` put about a tenth of that in setting up each task, and we build a `SessionState` there. We
kept a pool of them instead. The two forced sums then cost 10.4 and 11.9 ms, so the pool was removed. The profile is
flat: HTTP/2 is about 15%, and waking and parking threads about as much. Each task is two streaming calls that cross
three sets of threads. One unary call for a small result is the next thing to try.

## One call to each node

Nearly every tile filters one big table, joins it to small ones, and sums or sorts it. Nothing has to move between
workers. For that shape the coordinator encodes the fragment once, and sends it with each node's slices in one call,
whose reply is the rows. Its own share runs in place. No session is built, and with few groups there is no exchange above.
More than a megabyte of rows is parked under the attempt's lease and asked for a page at a time, so the lease, the guard
and the retry are the same for both paths. `silt.distribute = shuffle` keeps the stages under test.

An 8-core VM, 4 query nodes, 3 million rows of which the filter leaves a few blocks, 300 queries in turn with different
literals. CPU of all query nodes from `/proc`, in ms a query, and the median wait; three alternating runs of release builds.

| `GROUP BY status` | CPU | wait |
|---|---|---|
| stages | 23.2, 22.3, 20.3 | 11.7, 11.2, 10.1 |
| one call to each node | 13.6, 13.0, 12.0 | 9.2, 8.6, 8.1 |

**We expected more.** Planning was now 35%, the network's threads 29%, and decoding the fragment 7%. So we went on to
[generic plans](generic-plans.md).

The same measure with both, against the build from before either. The new one is the optimised dev profile, with
assertions, and has the day's other changes too, such as faster kernels. The VM's speed drifted: see `SELECT 1`.

| | CPU before | after | wait before | after |
|---|---|---|---|---|
| `SELECT 1`, which gains nothing | 1.5, 1.6, 1.3 | 1.7, 1.5, 0.9 | 1.4, 1.7, 1.3 | 1.7, 1.3, 0.8 |
| 800 rows of a small table | 2.9, 2.9, 2.7 | 1.9, 1.6, 1.1 | 4.0, 4.1, 3.8 | 3.0, 2.5, 1.8 |
| a row by its key | 3.7, 4.5, 4.7 | 3.7, 3.3, 2.6 | 5.9, 5.1, 5.4 | 4.3, 3.6, 2.6 |
| totals, spread | 20.0, 18.5, 20.4 | 9.3, 9.3, 6.1 | 10.5, 10.0, 10.6 | 5.4, 5.5, 3.6 |
| `GROUP BY status`, spread | 22.8, 21.3, 20.7 | 9.7, 9.7, 6.7 | 11.9, 11.5, 10.9 | 5.7, 5.8, 4.1 |
| a join to 200 rows and a top ten, spread | 25.9, 24.6, 19.2 | 10.0, 11.1, 7.2 | 14.1, 13.9, 10.8 | 5.8, 6.4, 4.1 |

That is under half, and not yet the few milliseconds that we wanted. One run on the transport of plain TCP, which was
later taken out, gave 4.5 and 2.7 ms for the `GROUP BY`. The shares below are from that build.

What is left has no peak: threads waking and parking are a quarter, and decoding the fragment on four nodes an eighth.
Under the benchmark's stream, planning, cutting and decoding together are under a tenth of the query nodes' CPU.

**Few groups are only a guess,** since nothing tells how many values a text has. Without an exchange, a wrong guess would
leave one thread to merge millions. Planning again after a bad guess would waste the scan. So `MergeExec` looks at the
first 65,536 rows, and deals them out to threads if there are more.

**We put in a wrong answer.** A limit travels as 32 bits, which the stages checked, and we checked for every operator of the
fragment but its topmost. [Random queries found it](bugs-found.md) within minutes.

**Two hundred nodes,** by arithmetic and not by trial. Leases are renewed only with workers that still owe rows. A shuffle
gets no more mergers than leaves 65,536 rows for each stream, or a million players would open 6,000. A query that stays on
its coordinator does not look at the fleet. Routing is still one multiplication for each run and node.

**Tasks of stages still register every function.** A session without them failed at once: the library's codec never asks
ours for a function.

## Not settled

- The number of groups is guessed from the ranges of integer columns and from the key. A text column with a hundred
  million values is taken to have few, and is merged by one node, which spills.
- Every worker reads and indexes a join's small table for each query, and a million rows take it tens of milliseconds.
  That cost follows the fleet.
- The coordinator prunes files, and only the workers blocks. So it asks nodes that turn out to have nothing to read.
- Null-aware anti joins and full nested-loop joins run in one task, on the coordinator, which then reads every row.
