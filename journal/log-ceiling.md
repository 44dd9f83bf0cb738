# The single log's ceiling

The design puts every write through one Raft group, and asks what that costs in the end.

**Between VMs it took 1.3 to 2.2 million changes a second (135 to 240 MB/s of log), and the limit was one TCP connection:
the leader's to its faster follower.** With no network in the way, it took 4.9 million (520 MB/s). The stream needs 0.4.

```
silt node --role log --join A,B,C --set fold.cut_interval_ms=3600000 …      # three of these, and no other nodes
cargo build --release -p silt-log --example load
load A,B,C 150 keep & load A,B,C 15 follow 2 & load A,B,C 15 stream 3       # or: bulk 4
```

A change is 200 bytes, and 106 in the log. The clients pack and compress as a gateway does, but parse no SQL; followers
unpack, but apply nothing. Each figure is the last 5 to 15 s of a single short run.

## On one 8-core VM

Three nodes on one disk, two followers, and the clients, over loopback. (This was with [our own TCP](acknowledgment.md).)

| offered | changes a second | log, MB/s | wait p50, p99 (ms) | the leader's cores |
|---|---|---|---|---|
| the stream | 400,000 | 43 | 8, 14 | 0.4 |
| three times | 1,200,000 | 128 | 8, 19 | 0.7 |
| six times | 2,400,000 | 255 | 12, 35 | 1.0 |
| four bulk writers | 4,900,000 | 520 | | 1.3 |

In the last row five of the eight cores were busy, and a node spent 56% of its time writing and syncing. We did not try
more writers, so that is a floor. In each stream's first 5 s, p99 was up to 48 ms.

## On seven VMs

Three of 8 cores for the log, two of 4 for writers, and two of 4 for followers. A round trip was about 1.5 ms. Traffic
went through tunnels, and a busy machine spent about as much CPU outside its node as in it. We ran it twice, and a different node led.

| offered | delta nodes | led by C (gRPC) | led by A (our own TCP) |
|---|---|---|---|
| the stream | 2 | held: p50 14, p99 23 ms | held: 15, 23 |
| three times | 2 | held: 18, 36 | 1,000,000 a second |
| eight times | 2 | 2,250,000 | 1,330,000 |
| eight bulk writers | 2 | 2,080,000 | 1,280,000 |
| eight bulk writers | 0 | 2,140,000 | 1,310,000 |
| the stream | 16 | held: 15, 34; the leader sent 513 MB/s | held: 15, 27; 466 MB/s |

Those two columns looked like a verdict on the two transports, and are not. A plain TCP stream between each pair says why:

| MB/s | raw, one connection | the log, saturated |
|---|---|---|
| C to B | 374, or 255 beside one to A | 220 to 245 |
| C to A | 115 | 80 to 89 |
| A to C | 169 | 133 to 146 |
| A to B | 106 | 89 to 92 |

So the log gets 70% or more of what one connection carries beside another. The rest is probably stop-and-wait: nothing is sent
while a follower syncs. The leader used at most 1.2 cores, and followers were syncing for under a fifth of the time.

## What breaks, in order

1. **The slower follower falls behind,** from about 800,000 changes a second here. Commits go on without it. But a delta node
   that is fed from it waits half a second before it asks elsewhere, and the loss of the faster one would halve the rate.
2. **The feed.** Each delta node takes the whole log over one connection. Above that connection's speed, followers fell behind
   the checkpoint, which this test takes every 3 s whether they have caught up or not. In a cluster, their lag slows the writers.
3. **The leader's network card,** with many delta nodes: 43 MB/s for each, and for two followers, is 770 MB/s with sixteen. In
   the last row above the writers were served, and some of the sixteen lagged.

## If it ever matters

- Several connections to each peer. Four carried about 220 MB/s in all, where one carried 106 to 115.
- More than one message in flight to a follower: at most a third more.
- A feed that holds only a node's own tablets. The body would have to be compressed by hash range, so that log nodes could
  cut it without opening it.

None was built. At 1.3 to 2.2 million rows a second, a first load of 100 billion takes the log 13 to 21 hours.
