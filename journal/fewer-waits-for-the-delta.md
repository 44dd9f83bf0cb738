# Fewer waits for the delta

**The problem.** Under a stream, even a tile of a tiny table took 23 ms. A tile with a join made five round trips in a row. And each column of an open chunk was copied
whole whenever a node added a few new rows to it, on the query's path.

## What changed

| change | why |
|---|---|
| A snapshot's LSN picks the replica. | A replica defers writes until a reader needs them. Calls went to each in turn, so the listing made one replica catch up, and the tails then waited for the other to do the same. Since LSNs vary, the load is still shared. A node's own zone still comes first. |
| A tablet wakes its readers between runs of writes. | It woke them when its turn ended, which might be several runs after the one that they needed. |
| A small table's growth is asked for beside its listing. | The node guesses that the scan will read what the last one did. The scan still checks its counts, so a wrong guess costs only bytes. The call is made only if the node's [budget](calls-of-a-large-fleet.md) has a spare turn. |
| A cached column of a chunk has room at its end. | Adding rows costs the new rows, and not the old. Shorter vectors share the memory, and see only their prefix. |

## What each gained

The load was 30,000 changes and two dashboards a second, on 12 million orders, with all nodes on four shared cores, in the development profile with reuse off.
Three pairs of runs alternated, and every answer that was replayed was right. The changes were not timed apart, but most have a counter of their own.

Only the first pair can be compared. Other work starved the cores in three of the other four runs, marked †, which the benchmark does not count. One of them refused queries, which lowers its figures.

| for each tile | before | after | which change |
|---|---|---|---|
| Calls for tails | 5.3, 4.9†, 2.9† | 4.4, 3.9†, 4.8 | Growth beside the listing |
| Milliseconds of waiting at the delta, for each such call | 0.37, 1.16†, 0.86† | 0.02, 0.52†, 0.20 | The choice of replica, and waking |
| The same for a listing | 4.0, 11.9†, 17.9† | 5.8, 15.2†, 7.6 | |
| The same for growth | 0.03, 0.02†, 0.44† | 0.91, 2.03†, 1.12 | It now waits beside the listing. |
| Milliseconds of CPU for extending cached columns | 3.1, 4.5†, 2.4† | 0.8, 0.8†, 0.6 | Room |
| Milliseconds of CPU on the threads that scan | 18.9, 18.7†, 12.0† | 11.2, 17.8†, 12.9 | [The loops](scans-at-the-speed-of-memory.md) |
| Context switches on the query threads | 62, 87†, 57† | 51, 81†, 64 | All |

The gain in extending columns is clear. A tile with a join now makes four round trips in a row. But the listing's wait is the largest by far, and it was longer in two pairs of
three, so these runs do not show that a tile is answered sooner.

## A seed that failed

Choosing replicas differently changes the simulation's schedules. In one seed, a bulk load then spilled its duplicates to a disk that was being made to fail, and got the documented
`53100`. The simulation's SQL clients allowed for that, and its loader did not. It now allows that one error.

## Set aside

- **Listings and tails from published counts, with no lock.** Not built. The wait that was measured is for the log to be applied, which a reader at a fresh
  snapshot needs in any design that defers writes. The wait for the lock itself was not measured apart.
- **Growth with the listing of a big table.** Its parts are read by other nodes, and which of them a query needs is known only from the listing.
- **Telling the delta of a read while its snapshot is being taken,** so that applying overlaps that round trip. Not tried.
