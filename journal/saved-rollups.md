# Saved rollups: at kept checkpoints, with no owner

## The problem

When both holders of a rollup were lost, it was built again from the whole table. Cells in the store are half of the cure. The other half is that the
dead rows' values must still be readable at the LSN of those cells, however long the query nodes were away.

## The options

Only the last was built.

| how the changes stay available | cost |
|---|---|
| A durable pin at the saved LSN | A pin holds the horizon while the delta is under half full. At 80 MB a second, a minute between saves is 5 GB of retired chunks. It also ends 5.5 minutes after it was made if its node is down. |
| The signed changes, written to the store as they pass | Only query nodes could write them, so there is a gap just when they are needed. |
| **Save at the LSN of a checkpoint that history keeps** | Nothing is held back, and no log entry is needed. With no history there is no saving. |

| what is written | cost |
|---|---|
| Only the new runs, with a list of the older ones | Fewer bytes. But a dead row stays in the store twice, as a cell and as its negative, and the collector would have to read the lists. |
| **One merged run each time** | The whole rollup at each save, so saves are fifty times as far apart as one takes. It has exactly its checkpoint's rows, and its name alone says when it is garbage. |

The first plan had a cluster task as the one writer, and the fence to confirm its objects. Neither is needed. The cells at an LSN are a function of the log, so two writers
write the same, and nothing is given up for them, so a lost object costs only a build.

## What was measured

One small `model` run had 2 million orders, 200 changes a second and twelve views of 94 MB in all, with an unoptimised build on a busy machine. All eight query nodes were
replaced, and the new ones built no rollup. The run replayed only one answer, and its waits say nothing of an optimised build. Neither the full size nor the cost of saving under the whole stream was measured.

At first the simulation hardly tested loading: 24 seeds saved 274 times and loaded once, because the difference of two tiny tables is nearly always more than a build. A difference of up to
4,096 rows is now always summed. A planted bug that takes the saved cells for the present ones is then caught by 4 of 15 seeds.

## What it does not solve

The gap is bridged by the plain difference, which also reads every row that a fold or a compaction has moved since the checkpoint. If that is more than the table, the rollup is built.
A block with one dead row is read whole, and on a new fleet it comes from the store.
