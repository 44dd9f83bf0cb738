# Rollups larger than a node

## The problem

The next run has ten billion rows on forty nodes of 8 GiB. By arithmetic, the benchmark's 21 views then take about 15 GB, and six of their rollups over 1 GB each, where a node has 2 GB for all of its own.
A build read the table at one snapshot, which ends after an hour, or after five minutes once the delta is half full. And no rollup may be built again when the nodes are replaced.

[The plan](one-way-to-reuse.md) had been to leave large aggregates with the owners of their rows. **That does not work at this size.** A node has a fortieth of each hour, which is 600,000 rows for the 600,000 cells
of `hourly_buyers`. So its cells would be nearly as many as its rows, where the whole rollup has a fortieth as many. Only a division by keys keeps that gain.

## Dividing

Only the choices in bold were built.

| question | options | |
|---|---|---|
| By what | Time | A shard's build could skip the other shards' blocks. But each would send all of a day's groups, and an hour would be on one node. |
| | **A hash of the other keys** | Shards are even, and their answers small. Each shard's build reads the whole table. |
| Who decides | An entry in the log | A new stored format, for something that no answer depends on. |
| | **Any holder, and the others hear of it** | A shard is the sum of its four at any snapshot, so nodes may disagree. |
| From what | The parent's cells | A rollup that has grown would need no scan. One that outgrows its first build still would, so it is a second path. |
| | **The table** | A shard is only a rollup with one more condition, so copies, saves, versions and gaps did not change. |
| One pass for all shards | A builder that forwards runs to their homes | Each run must arrive exactly once, at homes that may change. It is the next thing to build, if builds are too slow. |

With a hundred shards some node is likely to be full, and one shard that nobody builds leaves its view to scans. So the second home builds if the first has no room.

## Building in rounds

| option | |
|---|---|
| A durable pin, which lasts an hour under any pressure | The first choice. But a checkpoint writes a manifest for each, so it would wait for a hundred builds. |
| Count every stored row, which needs no snapshot, and take the dead ones back at the end | That end is another pass over every block, at one snapshot. |
| Short rounds, which are safe under pressure | Each correction visits every counted block that has lost a row, which is most of them. |
| **Rounds of ten minutes, and shorter ones after a snapshot has ended under them** | A build under pressure may start twice. |

## Replacing the fleet

Reading found four ways in which a new fleet built what it could have loaded. Each is mended so far as said here, and none was timed.

- A load was tried three times in a second, while nodes were still starting. It is now tried for a minute.
- The first node to start takes itself for every rollup's home. Once its memory was full, it built the rest. It now leaves those to others.
- A difference went to the nodes that were up when it began. Each wave is now routed afresh.
- Each rollup saved at checkpoints of its own, and a delta node rehydrates those one at a time. In a unit test of 99 rollups, they are now at seven or fewer.

**One remains.** A saved rollup needs its checkpoint until the changes since have been read. With the benchmark's 90 s of history, that is less than replacing the machines takes.

## Measured

Twelve million rows of twelve hours had six platforms and 100,000 players, half of them uneven, under 2,000 updates a second. The view counts distinct players by hour and platform. Four query nodes shared four cores of a
machine whose load was 55 to 90. The builds were `dev`, and took turns. **Nothing was run at a size where a rollup must be divided,** so the limit was lowered.

| | `284fcf47` | whole | 16 shards | about 60 shards |
|---|---|---|---|---|
| Builds begun, with those given up for their size | 1 | 1 | 21 | 81 to 85 |
| Their CPU, s | 2.8, 2.4, 2.5 | 2.2, 2.6, 2.6 | 11.1, 12.4, 11.2 | 28, 29, 35 |
| MB on the fullest node, of about 35 in one copy | | 34, 34, 35 | 25, 27, 28 | 23, 25, 23 |
| A tile of one platform: median CPU, ms | 19, 17, 12 | 22, 20, 23 | 50, 40, 47 | 48, 48, 56 |

- **Dividing is dear.** Each further pass over the table costs about 25 ns a row, an eighth of a whole build. So sixteen shards cost at least 3.5 builds. They cost 4.5 here, since a build of so few tasks ends before it is given up.
  By arithmetic that adds half to the builds of the run of ten billion rows. A higher `engine.max_rollup_shard_bytes` spares it where the nodes have room.
- A tile costs twice the CPU, since every shard follows the table to its snapshot. Four shared cores could not show what reading in parallel gains.
- With snapshots of 2 s and a slower view, the old build started five times in a minute and never ended. The new one ended in 5.8 s, in two rounds. That is one run of each.
- All four nodes were then replaced with empty ones, in one run with 58 shards. They loaded 58, and built none.
- The waves' common starting point was not measured.

Two planted faults were caught: a round that corrects nothing, by the simulation in three seeds of ten and by a cluster test, and a hash of a row's position, by the random queries. Twelve types of key were also compared with their scans.

## Not done

- A rollup still keeps its old hours. A view promises them, so only a daily rollup beside a recent hourly one could stand in, and nodes would have to agree where the two meet.
- The first node of a new fleet still loads as many rollups as it has room for, [if the rosters have no other](larger-than-memory.md#the-homes-of-a-new-fleet).
- The advisor still counts on the memory of four nodes, and does not know which queries summaries answer.
