# Pacing writers by what is left to apply

[Folding in steps](folding-in-steps.md) let a backlog of writes in as soon as the budget had room. The log takes them faster than one thread applies a tablet, and a
query waits until a replica has applied all that came before it. So the worst dashboard of a small `big-delta` went from 0.6 s to between 1.8 and 6.4.

## The options

Only the last was built. The others were rejected on paper.

| option | why, or why not |
|---|---|
| Lower the threshold of the existing flow control. | It goes by the *slowest* node, and by what it has read. Readers need only the quicker replica, and a node reads 512 MiB ahead of what it applies. |
| Stop writes while a node's applied LSN is old. | Small writes are deferred by up to 200 ms on purpose, so that LSN is always old. One large commit would stop every table. With a heartbeat every 200 ms, writes would come in bursts. |
| Have the delta nodes acknowledge each entry. | It is exact, but puts a message for each entry and node on the leader's link, even when nothing is behind. |
| Raise and lower a rate, as TCP does. | It finds the limit only by passing it, and has gains to tune. The node already knows its speed. |
| **Model each busy tablet's queue at the leader.** | A heartbeat gives the queue and the speed. The leader adds each write that it lets in, so it knows the queue between heartbeats too. |

The details each come from a counter-example:

- **A speed is measured only while there is a queue.** Otherwise it is the rate of the writes, and pacing by it could only go down.
- **A write waits only if every serving replica is behind.** One that reports no queue is taken to be quick.
- **Small writes always get half of the speed.** Without that, a commit of a gigabyte would stop its table's stream until it had been applied.
- **A staged transaction waits at its commit,** and not at its first piece, or the replicas would be idle while the next one was being staged.
- **No queue under 2 MiB counts.** On a busy machine, a quiet table's speed is mostly its wait for a thread.
- **The feed is a bottleneck of the same kind,** but is allowed four times the lag, since its lag includes round trips.

## Results

These are two alternating runs of each, and not the usual three, of an optimised build on nine cores of a machine whose load was about 150. Each was stopped about 50 s after folding
resumed, so **no answers were replayed**. Without pacing means `log.max_apply_lag=1h`.

```
silt bench --size quick --run big-delta --orders 6000000 --rate 400000 --dashboards 1 --seed 77 --sources 200 --tables 20 --query-nodes 1 \
    --warm-up 10 -- --delta-memory 3GiB --query-memory 3GiB
```

| after folding resumed | without pacing | with it |
|---|---|---|
| The worst dashboard of the first 20 s, in s | 3.5; 2.5 | 0.7; 1.4 |
| The worst after that | 1.8; 2.1 | **2.2**; 1.5 |
| A query's mean wait for its tablets in the worst 5 s, in ms, in the second run | 491 | 98 |
| Thousands of changes a second, over 50 s | 475; 503 | 496; 515 |

So the wait for the replicas is held near its limit, and writers lose nothing. **But dashboards still take a second or two while a backlog is worked off,** where they took under 0.1 s before it. They do so even when that wait is 30 ms.
We did not find why. The one query node also takes in the whole backlog, ahead of its scans, and has more new rows to fetch.

## What it does not do

- The first burst after a quiet time is not paced until the next heartbeat.
- A reader still waits for the whole of one large commit.
- [Flow control](slow-links.md) still slows writers for *one* replica, once that has fallen an eighth of its budget behind in reading the log. Otherwise checkpoints would overtake it, and its tablets would have one replica.
- A paced write is sent alone and not in a group, so it costs the log an entry of its own.
