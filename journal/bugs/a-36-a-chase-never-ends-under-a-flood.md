# A-36: A delta node that is given a tablet stays `starting` for as long as a flood lasts

**How it showed.** In an independent audit (seeds 27015 and 28002), delta nodes stayed `starting` for minutes after the faults had ended, although they followed the log and answered reads.
It needs no fault: after one move of an empty tablet, two nodes were `starting` for 105 s, until the one flooding writer stopped. No other tablet was moved meanwhile. No answer was wrong.

**Cause.** It is `delta.staged_memory_bytes=1MiB` that matters. With that alone the case failed twice in two runs, and with `delta.chunk_memory_bytes=4MiB` alone it held twice. The rest is by reading.
The chaser keeps the staged batches of every table, so it spills each one again, and is no faster than the first dispatcher. `rebuild_some` (`delta/src/node/tail.rs`) replays relayed pages for as long as there are any.
They count as read once they are on disk, so writers are not throttled for the replay, and its backlog does not shrink. Larger transactions may do the same with the default setting.

**Fixes that were considered, but not built.**

- The chaser could skip the batches of other tables. But a staged batch need not name the table that it is committed to, so a mistake would lose rows. Nor would it help a tablet of the flooded table.
- The replay could stop when it no longer gains. The first dispatcher would then pause for the whole backlog, and the node's readers with it.
- Pages could count as read only once they are replayed. But flow control measures a node by the bytes that it receives, so it would give up a node that was replaying while writers waited.

The most promising is for the chaser to share the batches that the first dispatcher has already kept.

**Test.** The case of A-36. Whether it shows the bug depends on the speed of the writer. An unoptimized build did not show it.
