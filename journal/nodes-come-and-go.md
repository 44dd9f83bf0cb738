# Nodes that come and go on purpose

## What SIGTERM means to a delta node

SIGTERM "drains". But `silt down` and every rolling restart send it too, and moving a node's tablets for a restart of two
seconds would double the work for nothing.

| how to say "for good" | against |
|---|---|
| SIGTERM, after a grace period | Every restart is slow, or else removal needs a timer that nobody sees. |
| A mark in the catalog, set by SQL | It survives a restart, which is right, but it is a new statement, edit and state. |
| An HTTP request | That port has no authentication. |
| Another signal | It is forgotten if the node restarts. |

We took SIGUSR1. The node only reports `draining`, which the steward already understood, and exits when the catalog gives it
no tablet and no job. On SIGTERM it has nothing that the other replica lacks, so it stops.

**Moving both replicas broke open snapshots.** A new replica starts from a checkpoint, and cannot answer for the time before
it. Going from four nodes to two moves both replicas of some tablets, and a `REPEATABLE READ` transaction then got `40001`.
We saw this in the code, and the test fails that way with the fix turned off. The old replica now stays until the older
snapshots have ended.

**That exposed a leaked pin.** Adding a node took 39 s, and then 63 s, with every replica ready and nothing happening. We
first suspected the steward's 20 s wait for replies. But the delta's retained bytes kept rising, so the horizon was stuck too. One
distributed query on a quiet cluster was enough to stop it for as long as we watched: the coordinator's own task stays in
the worker's cache after it is invalidated, and its scan held the pin. Only the logical plan holds it now.

## The log's leader hands over

openraft can ask a follower to campaign at once. We use no leases, and every ballot still passes the voters' floors, so this
is only an early election. The one catch is that it bypasses the switch that keeps a recovering node from campaigning, so a
node that is not up refuses. The random faults also run with a hand-over after each. The model checker has not seen it.

## Under load

A release build on the emulator, on 32 cores with a load average of 70 to 115. Ten million rows in 16 tablets, and 600 small
tables. Four clients wrote 20,000 changes a second, and two scanned and checked the counts. **None had any error.**

| step | took, s | before the pin was fixed | slowest write, ms | slowest scan, ms |
|---|---|---|---|---|
| 2 to 24 query nodes | 2.2 | | 67 | 235 |
| and back | 7.0 | | 254 | 136 |
| SIGTERM to the leader, until it is up again; twice | 1.1, 0.9 | | 42, 52 | 128, 108 |
| SIGKILL, for comparison | 1.6 | | 1,210 | 1,301 |
| SIGTERM to a delta node, until it is up again | 1.6 | | 47 | 115 |
| 2 to 4 delta nodes, until even | 5.2 | 39 | 64 | 139 |
| and back | 4.5 | 11 | 95 | 134 |
| A third by `silt scale`, until even | 5.6 | 63 | 52 | 93 |
| One of three killed, until each tablet has two again | 65, of which 60 are patience | 178 | 224 | 369 |
| A third by `silt node`, and its SIGUSR1 | 4.8, 2.3 | | 68, 36 | 162, 113 |

Only the last five rows moved a tablet. A query node takes 5 s to drain if it has just worked for another: it waits out the
leases of tasks that have ended, which the same cache keeps alive.

**Scaling would have uploaded something.** A new member is a log entry, and any entry called for the next checkpoint and its
manifest. The log now says where its last real change was. With only readers, 2 to 24 nodes and back makes no put at all.

## What to scale by

| signal | against |
|---|---|
| CPU | It cannot say how many nodes are lacking, and one large query fills any node. |
| The mean wait before a query starts, which we had | Tiny queries dilute it. And 32 cores start 64 large queries at once, so 50 that crawl would show hardly any. |
| How many queries wait for a core, started or not | It has to be sampled. |

We took the third, by argument and not by a trial of the others. With the cluster above, `--autoscale 2..8`, and 32 clients that scanned
without pause for 45 s:

| seconds | 5 | 10 to 43 | 48 to 74 | 79 to 90 | 95 to 159 |
|---|---|---|---|---|---|
| query nodes | 2 | 4 | 4 | 3 | 2 |
| `silt_queries_waiting`, summed | 7.5 | 1.2 to 3.3 | 0.03 to 0.13 | 0.05 to 0.10 | 0.05 to 0.13 |

The light load alone made 0.05 a node on that busy machine, too near our first threshold for calm of 0.1, so it is now 0.25.
On one machine more nodes add no cores, and part of the queue only moves into the kernel, where this signal does not see it.
The loop has not been run on machines of their own.
