# Plans go by live rows

**The problem.** A table of up to 2,097,152 rows is read whole by each node, and joined inside the scan. That count took in dead rows. In the benchmark's 30-minute run, `players` passed it by updates alone,
and `by_tier` became a shuffle. Forced at a quarter of the size, that took the tile from 23 ms of CPU to 460. The same count decides whether a join transfers keys, so updates also changed other joins' plans.

| option | |
|---|---|
| Fold or compact a small table sooner | It moves the cliff, and a burst of updates still reaches it. |
| **Count live rows** | Chosen. A listing already has the dead rows of each chunk, and of each file that has lost some since its bitmap. |

Warming has only the catalog, so it subtracts the published dead rows. For a moment it may call a table big that scans call small, which costs a node one fetch.

A case rewrites 900,000 rows twice, and compares two joins' plans and answers. The plans differ on `89f9c351`, and no longer do. No gain in the benchmark has been measured for this change alone.

**What is left.** A small table with many dead rows is scanned whole on each node until it is folded. The size of a key's range (`most_values`) and the number of partitions now follow live rows too, and [joins spill](joins-that-spill.md).
