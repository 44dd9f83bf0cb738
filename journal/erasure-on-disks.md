# How long an erased row stays on nodes' disks

**The problem.** `VACUUM FULL` cleared the bucket, but two kinds of disk had no bound. An idle log never fills its segment, and a busy one reuses old
segments, whose ends may never be overwritten. The disk cache outlives restarts, and overwrites a segment only when it is full. Delta nodes were suspected
too, but needed no change: their key indexes and spilled chunks go with the parts.

## The log

| option | verdict |
|---|---|
| Start a new segment every few minutes | No. The last entries of an idle log come after its last checkpoint, so their segment is never released. |
| Write zeros over the purged entries | No. Opening reads a file from its first entry, and would take the zeros for damage. |
| A second checkpoint, after each node has begun a new segment | No. It is a protocol, and a node that is away misses it. |
| Copy the live end of the first segment to a new file | Chosen. It is local, and a node repeats it after each start. |

It costs one write of at most a segment, during which that node syncs no entries, for each `VACUUM FULL`. The log also gives up its slack from before the
checkpoint, so a node that is behind at that moment starts again from the checkpoint. Old spares are not reused, and go after their usual minute, five a second.

The test, which searches every file of every node, then found a place that nobody had listed. The log's saved state has its latest replies, one of which announced the old file with
its bounds. An idle log never saves its state again. So the entry that ends a `VACUUM FULL` takes those edits out of the replies.

## The disk cache

| option | verdict |
|---|---|
| Empty it after a `VACUUM FULL` | No. A daily erasure would make the whole fleet cold at once. And `silt.as_of` can bring the row back afterwards. |
| Expire segments by age | No. Warming writes them all within minutes, so they would all expire together, on clusters that erase nothing too. |
| Remove each segment that has a retired part | No. Under a stream of changes, that is nearly all of them. |
| Read each record's key, and punch holes between the wanted ones | Chosen. Nothing in use is lost, and the format is unchanged. |

It costs one small read for each record, once an hour, on one thread, and only after a cluster's first `VACUUM FULL`. None of these options was timed.

## Drafts in a folder

A killed put left its draft for an hour, because another process might still be writing it. Now a writer locks its draft, and whoever opens the folder removes
those that are not locked. If locks do not reach across machines, a live draft may go. Its put then fails at the link, and is tried again.
