# Spreading a query

datafusion-distributed carries stages between nodes. These are the places where we had to decide for it.

## How many nodes, and which

Two wishes conflict: a part should keep going to the node that has it, and a small query should not pay for many nodes.

| option | against |
|---|---|
| Each table has a home set of nodes, sized by the table | An hour of a huge table still touches them all. |
| Use every owner of what survives pruning | Sixteen tablets of small parts can wake dozens of nodes for a few rows each. |
| Keep only the busiest owners, and route among those | The others' runs are cached twice. |

We took the third. With rendezvous hashing the nodes that are kept keep their own runs, and what is cached twice is at
most half a million rows for each of them.

The library runs a one-task query on the coordinator whatever the routing says. Rather than build a second way to send
a query, we forward by adding a second task, on the coordinator, with nothing to read.

A join's small side would be read by one node and broadcast. We replace that stage with its scan, so each worker reads
its own cache. That is done only for filters and projections of a small table: a `LIMIT` would differ between nodes.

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

## Not settled

- The number of groups is guessed from the ranges of integer columns and from the key. A text column with a hundred
  million values is taken to have few, and is merged by one node, which spills.
- Null-aware anti joins and full nested-loop joins run in one task, on the coordinator, which then reads every row.
