# Warming a large node

A node of the real size has 64 cores, 145 GB of cache and 3 million vectors. Several things were sized for a small one. **None of these changes has been timed at that size.**

| what | before | now |
|---|---|---|
| Reads of the disk cache | Four threads, whatever the node. A rollup's dead rows queued behind scans, and the asynchronous threads decoded. | A thread for each core, started on demand, which also decodes. Dead rows, tombstones and loans have as many of their own. |
| Lanes from the store | Four, which loaded 270 MB a second at best. The pacer allowed 500 requests a second. | One for each core, and 4,000 requests. The pacer no longer loses what a sleep overshoots. |
| Dropping a retired part | It visited every key, every five seconds. | The cache knows each part's keys, for about 100 bytes a key. |
| The saver | It listed every key at each pass. | It visits the parts that have changed. |
| Second copies on disk | Each pass visited every vector, and wrote 256 MiB. | It has a ledger, as the share does, and writes a hundredth of a large disk. |
| Promotion | After two minutes, when such a node was 7% warm. | Not while the node's memory is still filling. |

## When to promote

The hottest blocks load first, so they are in once memory is full.

- To promote *as soon as* memory is full would be quicker where the share is larger. But a third of the dashboards scan all of history, and would wait for the store, while the old owners have those blocks on their disks. Not built.
- To wait for as long as anything arrives would let a throttled store hold a replacement back for ever.
- **So the deadline stays, and only a memory that grows by 20 MiB a second puts it off.** That bounds the wait by the size of the memory.

## Not done

Old history is not yet kept as strips alone. It reaches the disk by way of memory, and is cut only once it has been read back twice.

A small node that has both copies in memory keeps no second copy on disk. If the governor then shrinks its cache, what the saver had not written can be dropped, and queries wait for the store. The loader now plans
by the shrunken size, so it no longer fetches what cannot stay. The rosters still go by the full size.
