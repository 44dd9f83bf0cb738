# Heartbeats apart from work that grows, and top-ups that follow changes

## The problem

Every ten seconds a query node compared every vector of its share with its cache. That ran in the one task that also sent heartbeats and accepted connections. A node
of the real size has 3 million vectors. With that many, in 30,000 files of one row and 100 columns, `89f9c351` stalled logins for 3.7 s and was marked down 17% of the time.
The log's scheduler shared a task with the log's listener, and a delta node's heartbeat shared one with its rebuilds and upkeep. Those grow with the files too.

## Where the work runs

| option | |
|---|---|
| Spawn the heartbeat as a task | Not enough, by reading the runtime: a node of one core has one async thread. With more, a long task may run on the thread that was watching sockets and timers, and the others sleep on. |
| Give the heartbeat a thread | Its connection is driven by the main runtime, and so are logins. They would still wait. |
| Yield in every long loop | Each new loop must remember to. |
| **Give the growing work a thread** | It is polled there by `Handle::block_on`, so its sockets, timers and spawned tasks stay with the main runtime, and the simulation's code is unchanged. Each wake-up crosses threads. |

Only the last was built. A query node has two such threads, `warming` and `upkeep`, a log node has `scheduler`, and a delta node has `delta`. The delta's heartbeat also became a
task, since it was inside the future that moved. A log node's already was one.

## What a top-up visits

A ledger has each file's last visit: what was wanted of it, and the size and heat of its blocks. A pass visits the files that are new or whose hot columns differ, and ranks the rest by the
ledger to decide what fits. Tombstones are fetched only for the files whose counts have changed.

That leaves what the cache loses. Having the cache report losses was weighed and not built. An entry leaves memory for the disk, may be dropped from the queue on the way, and is later
overwritten with its segment, where only a hash of its key is known. Each path would need a report, and one that was missed would leave rows cold for good. So a pass rechecks a sample of at most about 65,536
vectors, which finds a loss of any cause. The sample is random, so it also estimates the whole: if a thirty-second of it is missing, every file is visited at once, at no more than 32 times the size of the loss.
A smaller share is rechecked whole, as before.

## What each gained

6,000 files of 100 columns, so 600,000 vectors, on one query node for 40 s. Each row is one run on a busy machine. The new builds were not optimised, so their CPU compares only with each other.

| | the four longest logins | vectors checked in a pass | CPU of the warming thread for a pass |
|---|---|---|---|
| `89f9c351`, optimised | 0.84 to 1.08 s | 600,000 | |
| Threads alone, with the sample set to cover everything | 0.03 s | 600,000 | 2.4 s |
| Threads and the ledger | 0.05 to 0.06 s | 37,000 | 0.28 s |

## What still grows

- A pass reads each file's entry in the catalog and in the ledger, though not its blocks.
- Evicting retired parts visits every key in memory, on the `upkeep` thread. So does saving the cache, on a thread of its own that rests in proportion.
- The pass over second copies on disk visits all of those.
