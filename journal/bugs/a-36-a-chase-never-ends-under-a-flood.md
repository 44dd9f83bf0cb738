# A-36: A delta node that is given a tablet stays `starting` for as long as a flood lasts

**How it showed.** In an independent audit (seeds 27015 and 28002), delta nodes stayed `starting` for minutes after the faults had ended, although they followed the log and answered reads.
It needs no fault: after one move of an empty tablet, two nodes were `starting` for 105 s, until the one flooding writer stopped. No other tablet was moved meanwhile. No answer was wrong.

**Cause.** It is `delta.staged_memory_bytes=1MiB` that matters. With that alone the case failed twice in two runs, and with `delta.chunk_memory_bytes=4MiB` alone it held twice. The rest is by reading.
The chaser keeps the staged batches of every table, so it spills each one again, and is no faster than the first dispatcher. `rebuild_some` (`delta/src/node/tail.rs`) replays relayed pages for as long as there are any.
They count as read once they are on disk, so writers are not throttled for the replay, and its backlog does not shrink. Larger transactions may do the same with the default setting.

A node that restarts had the same loop in `rebuild_all`, and the simulation shows that it stayed `starting` too.

**Fix.** The copy is replayed in rounds of up to 16 files. When more than three files have come for every four that a round has replayed, the copy ends. The node's lag then shows, so flow control throttles writers.
From then on the node counts as received only what the rebuild replays or reads. So it is not given up while it replays, and writers get half of the rebuild's speed.

**Considered.** The chaser could skip the batches of other tables, or share those that the first dispatcher has kept. Neither would help a tablet of the flooded table, or a restart.

**Cost.** While such a rebuild lasts, writers may be throttled and checkpoints wait for it. It may end with a pause of the node's other tablets, as a chase over a full link already did, and their readers then use the other replica.

**Tests.** `slow_links::a_rebuild_ends_under_a_load_that_is_faster_than_its_replay` in the simulation, for a move and for a restart. Neither ended in 300 s without the fix, and both do with it.
The case of A-36 shows the bug only if the writer is fast enough. On a machine with three times as much work as cores, the nodes came up after about 30 to 50 s of the 60 that it allows.
Once in 14 runs, with unoptimized delta nodes, they did not, and no logs were kept of that run. So the case now runs alone.
