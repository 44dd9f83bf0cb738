# Slow links, again

[The first design](delta-nodes-at-size.md#a-link-that-is-slower-than-the-load) passed its simulation and failed on a real link, where a node rebuilt
itself twice. It also [cut a bulk load to a quarter](morning-rush.md#the-load) while tablets moved.

## What was wrong

We put one delta node in a network namespace behind `tc qdisc add … tbf rate 50mbit burst 256k latency 300ms`, and had three clients repeat
`INSERT … SELECT … FROM generate_series` of 200,000 rows for 90 s. The old build gave the node up after 20 s, rebuilt it, and rebuilt it again
after its disk was wiped. **When the load had ended and the node was awaited again, it still got nowhere: in 20 s it finished 158 kB of key indexes, with 86 retries and 238 hedges.**
The simulation had missed that, because it does not narrow the link to the store.

| fault | how we knew | now |
|---|---|---|
| The floor of 8 MiB a second was the speed of a working link. | that run | It is 1 MiB a second, and only tells a broken node from a working one. |
| A rebuild asked the store for 32 indexes at once. Each read got too little of the link to meet its deadline, and was hedged too. | that run | A window holds about a second of transfers, and a full link gets no hedges. |
| A node was not awaited once a heartbeat was 1.5 s late, or while a new leader had yet to hear it. | reading the code | It is awaited through six seconds of silence. |
| Checkpoints stopped waiting when the log was 70% full, or the delta 50% full. | reading the code | They never stop waiting for pressure. |
| A node that took over tablets read the log twice, and writers got a quarter of what it received until that ended. | the load of a billion orders | New entries are relayed inside the node, and the special throttle is gone. |
| A fold stayed on the slow node for three minutes, and held the horizon back everywhere. | the run on VMs below | A job that has taken 30 s on a lagging runner is given to another. |

We still do not know which of the third and fourth deleted the pack in the first run on VMs.

## The design

The exceptions for pressure existed because one thing, the end of a checkpoint, protected both the log and the objects. A long rebuild therefore
stopped all checkpoints, and something had to give before the log filled.

| option | why not |
|---|---|
| Remove the exceptions, and nothing else | A rebuild of ten minutes would fill the log and stop every writer, even over a fast link. |
| A replication slot in the catalog, behind which log nodes do not truncate | Raft's snapshot would have to trail the last checkpoint, and the log would fill all the same. |
| **Protect the two separately** | Chosen. A checkpoint waits only until the node has *read* the log, which a rebuild copies to its own disk. The collector spares objects for as long as the node needs them, which costs only storage. |

Only the chosen one was built. What is protected is in the leader's memory and not in the log. That is enough, because a new leader protects
everything until it has heard from each delta node.

A node can still be given up: if it is silent, keeps restarting, or receives under 1 MiB a second. Otherwise one broken machine would stop all writes.
Such a node rests instead of rebuilding, so it does not loop either.

## On VMs

Two pairs of VMs ran the same load for seven minutes, with a development build at `opt-level = 1`. One delta node had a VM of 2 cores with a capped
link, and everything else had one of 6 cores. After 200 s that node was killed, and five seconds later it was started with an empty disk.
These are single runs, from before the last fault in the table was fixed and before hedges were held back.

| | 150 Mbit/s | 50 Mbit/s |
|---|---|---|
| times given up; rebuilds other than the start with an empty disk | 0; 0 | 0; 0 |
| rows inserted, all of which were counted afterwards | 116.6 million | 58.0 million |
| rows a second while throttled | about 160,000 | 30,000 to 60,000 |
| failed inserts; the slowest | 0; 22 s | 0; 56 s |
| the empty node was up after | about 195 s, during the load | about 325 s, which was 110 s after the load |

A third run had those last two changes, 50 Mbit/s and `--delta-budget 2GiB`, so that the empty node had to restore a checkpoint while later ones finished. It inserted 45 million
rows in seven minutes with no error and no rebuild. The node was wiped after 150 s, and was up about 150 s later, during the load.

**The load comes in bursts.** It runs at 1.6 million rows a second until the node is 1 GiB behind, and then at half the link's speed until the node has caught up. It
also runs freely while the node is down, and the node must fetch all of that afterwards. Readers use the other replica meanwhile. `up` still means
that a node has reached where the log ended when its rebuild began, so it may lag by more than that word suggests.

In the simulation, tablets now move to a node whose link can carry the load once but not twice in 13 s, and the writer keeps its ten writes a second
(`tablets_move_to_a_busy_node_without_slowing_the_load`). The load of a billion orders has not been repeated for this page.

The new schedules also exposed an old fault in the simulation. Jobs waited on Tokio's `watch`, which wakes them in a random order, so one seed did not replay.
