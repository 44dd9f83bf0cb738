# The log's first measurements

**Every figure here is from a very busy machine:** 32 cores, with the load average given. They show that the stream is
held and about what it costs. They do not show the latency that the log can reach, and should be taken again.

```
cargo run -p silt-log --example load -- FOLDER 13000 stream 8     # or idle, or bulk; the dev profile
```

Three log nodes share one ext4 disk. `stream` is 3,200 transactions a second of 8 batches each, 77 MB/s before
compression, from four clients, with two followers, a checkpoint every 3 s, and a reader taking snapshots in a loop.

## The cost is in calls, not bytes

The first run made 2,129 entries a second, and the three log nodes took 2.57 cores in all (load 19). With one proposal in
flight for each client it made 300 and took 1.30. In a profile, `memmove` was 16% of all samples and the ledger's
functions about 2%; the rest was a long tail of wake-ups and system calls. With no writes, 260 snapshots a second took
0.27 cores: a millisecond each.

So three changes were made together, all to send fewer messages:

- A client overlaps proposals only when one has been out for 4 ms. Before, it always kept two in flight.
- The empty append that announces each commit waits 10 ms, for the next entries to carry the news.
- A read is confirmed by asking one follower for its term (`node/leader/reads.rs`). openraft's ReadIndex sends a
  heartbeat to both, through its core task.

| run | load | entries/s | log cores | ack p50, p99 (ms) | snapshot p50, p99 (ms) |
|---|---|---|---|---|---|
| idle, before | 68 | | 0.30 | | 0.65, 0.97 |
| idle, after | 64 | | 0.18 | | 0.51, 1.00 |
| stream, before | 73 | 1,448 | 1.57 | 7.4, 57 | 1.25, 8.2 |
| stream, after | 69 | 1,009 | 1.34 | 9.2, 77 | 1.18, 11.4 |
| stream, before | 71 | 1,668 | 1.77 | 6.6, 30 | 1.30, 5.0 |
| stream, after | 68 | 1,255 | 1.91 | 6.0, 30 | 0.87, 4.6 |
| stream, before | 105 | 393 | 0.96 | 29, 723 | 2.55, 33 |
| stream, after | 115 | 716 | 1.21 | 19, 385 | 1.33, 19 |

A snapshot costs the log nodes 40% less. Under the stream the noise is larger than any gain, which we had expected to be
plain. The changes were kept because they send fewer messages by construction. If a quiet machine shows no gain, the
read path should go back to openraft's, which is less code to trust.

`bulk` (four writers of 64 MB transactions) took 203 MB/s at load 19 before the changes, and 252 MB/s at load 104 after.

## Tried, and not done

**Reusing segment files.** Three processes that each wrote 100 kB and synced took, at the median, 0.93 and 0.55 ms when
appending, 0.60 and 0.46 ms after `fallocate`, and 0.46 and 0.30 ms when overwriting. The p99 was 8 to 12 ms for all.
That did not seem worth having stale but well-formed entries after the end of the log.

**Blaming the disk for the tail.** At load 100, the acknowledgment p99 was 134 and 52 ms on the disk, and 37 and 165 ms
on tmpfs. So most of the tail was waiting for a core. The disk does show in the median: 17 to 19 ms against 7.

## Next, if it matters

Replication is stop-and-wait, one message to each follower at a time, so a long round trip limits it to 4 MiB for each.
Every delta node is sent the whole feed. An entry's bytes are copied several times on each hop, by postcard and gRPC.
