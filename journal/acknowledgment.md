# Where an acknowledgment waits

At 400,000 changes a second, acknowledgment p99 was 148 ms, and the gateways and the log took 4.5 cores. We wanted 50 ms and
about 2. Unless it says otherwise, each figure is from one 8-core VM, six of whose cores were the cluster's:

```
silt bench --size quick --orders 5000000 --rate 400000 --dashboards 2 --reuse off --warm-up 10 --measure 40 --seed N
```

| seeds 1, 2 and 3, alternating | before | after |
|---|---|---|
| p50, ms | 14, 15, 16 | 13, 13, 14 |
| p99, ms | 80, 71, 95 | 53, 44, 56 |
| log nodes, cores | 1.44, 1.42, 1.46 | 1.00, 1.04, 1.08 |
| query nodes, their tiles included | 1.55, 1.62, 1.65 | 1.37, 1.45, 1.50 |

"After" also has cheaper apply and scans, thread priorities and a longer delay in the allocator, none of them this page's. In
it the driver, on two cores beside the emulator, was 5 to 18 ms late at p99, against 2 before; that counts as waiting.
At full size, one run had a p99 of 32 ms, with 1.2 cores for the log and 2.1 for the query nodes' gateways and networking.
That run had our own TCP, described below. So **the wait was met once at full size, and the cores are not met.**

## The tail was not the disk

We expected syncs stuck behind other files. At half the rate and with no dashboards, in single runs:

| | p99, ms |
|---|---|
| as it was, twice | 51 and 45 |
| all files on tmpfs | 53 |
| two threads in each runtime | 39 |
| the allocator never gives memory back | 24 |

Only 0.2% of syncs took over 10 ms, but 1.4% of snapshots did, which touch no disk. At full size, when the machine was busy,
two or more of the log's threads and three or four of the gateways' were waiting for a core at any moment. A commit is a long
chain of wake-ups, and each can queue behind a scan, or a fold that is faulting in fresh memory. So the cure for the tail was
priorities and the allocator. Fewer threads did not help at the full rate (52 ms against 36), and were not kept.

## The log took whatever cores were idle

Each stage sent what it had as soon as its last message was answered. So a faster machine made smaller rounds, not a cheaper
log: at full size it took 1.8 cores when the machine was busy and 3.4 when it was not. Making calls cheaper showed the same
thing. Entries went from 1,400 to 1,900 a second, and the log's cores only from 1.9 to 1.75. Each transaction also takes a
snapshot for its catalog, which is two more calls unless it is shared.

So rounds now keep a beat (`log/src/beat.rs`): at the leader for entries, and at each gateway for snapshots.

| `log.beat_ms` | p50 | p99 | entries a second | log, cores | query nodes, cores |
|---|---|---|---|---|---|
| 0 | 8, 8, 8 | 52, 37, 58 | 1,330 | 1.73, 1.79, 1.69 | 1.60, 1.62, 1.65 |
| 2 | 10, 10, 11 | 47, 37, 55 | 1,060 | 1.24, 1.40, 1.36 | 1.47, 1.57, 1.61 |
| **4** | 13, 13, 14 | 53, 44, 56 | 730 | 1.00, 1.04, 1.08 | 1.37, 1.45, 1.50 |

It buys 0.9 cores for 5 ms at the median. A client that commits back to back would lose most of its throughput to that, so it
must not wait, and the log cannot tell it from a crowd by rate or by the size of rounds. The session can: one that begins
transactions under 50 ms apart is hurried. So is a source that has fallen behind, and every query.

| not chosen | why |
|---|---|
| A beat at each gateway, for proposals | Rounds would still grow with the number of gateways. |
| A proposal's reply serves as the next snapshot | Each transaction would wait for two rounds, and both for the disk. |
| No snapshot: trust the known catalog, and let the ledger check | After another node's `ALTER`, a `COPY` would be parsed by the old schema. Its input would have to be kept and replayed. It would save about 3 ms and 1,500 calls a second, and is the next thing to try. |

## Segments are written over

[Earlier](log-speed.md) we tried this, looked at latency alone, and dropped it. The gain is in CPU: in a VM, fresh pages for the
page cache are dear. Three threads each wrote 96 kB and synced, 500 times a second:

| | p50, p99 (ms) | cores | p99 beside a writer that syncs 64 MB at once |
|---|---|---|---|
| append | 0.72, 1.00 | 0.58 | 5.7 |
| overwrite | 0.41, 0.64 | 0.17 | 2.7 |
| overwrite, direct | 0.43, 0.63 | 0.15 | 3.0, or 0.7 if it syncs each megabyte |

In the log nodes, `pwrite` took 0.30 cores before the first spare was used, and 0.03 after. Direct writes gained nothing more.
For that last figure, the emulator now syncs an object part by part; we did not measure that change by itself.

Old entries have lower indexes, so they cannot continue the log. But a client could put the bytes of a *future* entry in a row.
So a reused file gets a random mask for its lengths, kept in its name. A file that a slow read still holds is removed instead.
The cost is that the disk space of a burst is kept for a minute, and then given back at five files a second.

## Our own TCP lost to gRPC

HTTP/2, tonic and their wake-ups were much of the leader's profile, so we wrote calls on plain TCP, in 370 lines: "Carry calls
on plain TCP, and keep gRPC for the libraries that bring it" (`cf009ea`). Then, with the beat in place, one build ran both:

| alternating | gRPC | our own |
|---|---|---|
| log nodes, cores | 1.15, 1.10, 1.15 | 0.86, 0.96, 0.90 |
| all nodes, cores | 4.45, 4.37, 4.66 | 3.93, 4.45, 4.03 |
| acknowledgment p99, ms | 69, 60, 80 | 52, 60, 52 |
| an hour's tile, p50, ms | 80, 81, 111 | 66, 71, 68 |
| an idle cluster, a small sum over four nodes: wait, ms | 3.0, 2.5, 2.6 | 2.1, 2.2, 2.0 |
| its CPU on all nodes, ms | 5.2, 4.2, 4.4 | 3.4, 3.6, 3.3 |

It is faster, by about a third of a core, and half a millisecond a query. That does not pay for a protocol that we would have to keep, fuzz and put TLS on, so
"Go back to gRPC for every call" (`e6b5989`) removed it. Had we paced the rounds first, we would not have written it.

## The gateway

Its dearest single cost after parsing was `memmove`, and mostly not of rows. Every statement moved futures of many kilobytes,
sized for their rarest branch. With those branches boxed, the moves fell from about 0.08 cores to 0.02. What is left is flat:
parsing 0.2, LZ4 0.12, the kernel 0.2, the allocator 0.1.

At 1,200,000 changes a second the gateways took 1.57 cores and the log 1.18, since rounds only get bigger. With the delta nodes
that filled the six cores, so the rate was taken but with waits of seconds. [The log alone](log-ceiling.md) holds it at p99 19 ms.

## Lasting streams

Later, gRPC, Tokio and the kernel were two thirds of the leader's samples. So frequent calls now share [one HTTP/2 stream](../crates/host/src/call_stream.rs), with a header of 13 bytes.
Unlike our own TCP, that leaves TLS, pings and flow control to the libraries. Calls are unary until a peer has answered twice, so a refused connection and
another build are told apart as before.

A lone insert on an idle cluster, which is four calls in a row, went from 3.3 ms to 1.8. Under the stream nothing could be told. The machine was so overloaded that
several threads were always waiting for a core, and every figure here is from one run.

| at 400,000 changes a second | entries a second | log, cores | all nodes, cores | p50, p99 (ms) |
|---|---|---|---|---|
| unary calls | 240 | 1.13 | 4.4 | 59, 1,462 |
| lasting streams | 351 | 1.20 | 4.4 | 49, 144 |
| and one thread for each log node | 523 | 1.01 | 4.0 | 23, 79 |
| no commit delay, and groups that overlap after 1 ms: nine threads | 531 | 1.01 | 3.8 | 37, 169 |
| the same with one thread | 1,062 | 1.33 | 4.7 | 17, 84 |

- **One thread** cost the same for the same number of entries. The leader already takes half a core, so one would cap the rate of writes. It was not kept.
- **Pipelined appends** were not built. A follower syncs one batch at a time anyway, so on one machine they would save only part of a round trip, for more messages. Between zones they should gain more.
- **The stream's CPU has no peak.** By callers, the largest item was 4%: the delta's columns. Then came writes to sockets, the key index, the log's disk and LZ4, at 3 to 4% each.

### On a quiet machine

These are three runs each of `ab2537f8` at full size, with the stream alone. It has lasting streams and [shared snapshots](pipelined-writes.md). The host was noisy during the first run.

| `log.commit_delay` | p50, ms | p99, ms | log, cores |
|---|---|---|---|
| **4 ms** | 25, 15, 17 | 463, 32, 38 | 1.4 to 1.8 |
| 1 ms | 14, 11, 14 | 26, 37, 42 | 2.2 to 2.4 |
| 0 | 13, 11, 13 | 26, 24, 38 | 2.3 to 2.4 |

We had guessed that the delay was now most of the wait, and that without it the median would be under 5 ms. It is only about 4 ms, and saves 0.7 cores, so it stays.
**The aim of 5 and 20 ms is missed, and the other 11 ms have not been traced.** On the busy machine, consensus took three to five times as long as one sync, since an
entry waits for the append before it and then for both disks. So compare `silt_log_sync_seconds` with `silt_log_consensus_seconds` first. If the gap is as large there, pipelined appends are worth more than we judged above.

With the analysts, one run had 21 and 259 ms, against 45 and 105 for `0ea95f3a`. In another, all writes stalled for 7 s. Many other changes are in that build, and neither cause is known.
