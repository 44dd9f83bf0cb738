# History as kept checkpoints

## The problem

After a `DELETE` without `WHERE`, the old files left the bucket in about 20 seconds. There was no backup, and yet an erased row could stay for good, in a file
with too few dead rows to be compacted.

The options below were weighed by reasoning, and only the chosen ones were built. The numbers at the end are of those.

## What to keep

| option | verdict |
|---|---|
| Lengthen a durable pin | A pin keeps everything that is retired after it: at full size, 10 TB and 2 million entries of the catalog a day. It also holds the horizon. |
| Count references to each object in the catalog | Every checkpoint would change a count for every file. |
| **Keep checkpoints, and have the collector spare what their manifests name** | Chosen. The catalog has a few words for each, and about 150 of them. |

The collector would reread 150 manifests in each round, so it remembers them. A set of names for each would be 150 × 100,000 names at full size, about 500 MB.
Each name is therefore held once, and a manifest is a compressed bitmap of their numbers.

**When does a checkpoint begin to age?** The first guess was when it is taken. But an idle cluster takes none, so after a quiet weekend its only checkpoint would be
two days old, and would expire in the moment that Monday's mistake superseded it. So it ages from the next one. The ages are by the log's steady clock.

**How is one named?** Naming the latest finished checkpoint would miss acknowledged writes, and naming one after it has finished races with the collector. So a name is
recorded first, and means the first checkpoint after its LSN. A change of leader then needs nothing.

A `CREATE SNAPSHOT` that was given up at first simply dropped its name. While writing the client for `silt chaos` we saw that a retry with `IF NOT EXISTS` could be
told that the snapshot exists, and lose it a moment later. Now a name is withdrawn only while it has no checkpoint, and `IF NOT EXISTS` waits for that.

## Dropped and truncated tables

`UNDROP` must have every acknowledged write, and `DROP TABLE` must not wait for the store, since dbt drops hundreds of tables in a run.

| option | verdict |
|---|---|
| A checkpoint before each | Over a second for each, and impossible for a damaged table. |
| Hide the table, and drop it a day later | The catalog, the placement and the delta's memory would grow with history, and `TRUNCATE` would need a copy anyway. |
| **The replicas hold its delta until the next checkpoint, which saves all such tables in one more manifest** | Chosen. Only those tablets are held back from the horizon. |

## A table from a checkpoint

It is a bulk load whose files mostly exist, so placement, abandonment and the collector's rules came free. Sharing `FileId`s would have saved writing the bitmaps again,
but caches know tombstones by that id, and the two tables would have got each other's. The table gets new tablets, which every rollup and kept aggregate already takes as a reason to start again.

## Backups

| option | verdict |
|---|---|
| A job of the cluster | It would scale with the nodes. But they would need keys that can delete the backup, and could not reach the operator's folder. |
| **The command copies, under a snapshot that it borrows for ten minutes at a time** | Chosen. It is bound by one machine's network, and a killed one leaves nothing for long. |

Every object is verified by its own checksums on the way, since a faithful copy of a damaged file is found out on the worst day.

## Erasure

A pack is shared between tables, and a quiet table's span kept an erased row's bytes alive. Folding every table would free all packs, at the price of a file for each of
thousands of small tables. Instead the checkpoint after a `VACUUM FULL` inherits no span from before it, which costs one copy of the delta.

An origin held the whole catalog, with its files' bounds, and is never deleted. It now names a separate first state, which is collected as a manifest is.

## Measurements

One run, on nine cores of a machine whose load was about 250, with the emulator's default latencies and no stream. `orders` had 5 million rows in 40 files of 444 MB,
and 1% of them had just been deleted. Every count was right.

| what | seconds |
|---|---|
| `CREATE SNAPSHOT`: a checkpoint, and then a mark | 5.4 |
| `CLONE … AS OF`, and its first query | 1.6 + 0.09 |
| `CLONE` of the present, which needs a checkpoint | 2.7 |
| `UNDROP` straight after the `DROP`, likewise | 3.3 |
| `RESTORE TABLE … AS OF` | 1.2 |
| `silt backup` of 484 MB to a folder | 4.4, of which 1.2 copying |
| The same again | 3.2, of which 0.2 copying |
| `silt check --from` | 0.9 |
| `silt restore --from` to the emulator | 11.0, of which about 9 after the objects were in place |

One run had 100 million orders under 400,000 changes a second, on an idle machine, with an optimised `dev` build of `b9ca20d3`. A `CLONE` of the present took 13.6 s, with its checkpoint. A backup of 11.0 GB to a folder
in memory took 22.3 s. Acknowledgments had a p99 of 31 ms in the 50 s that held both. After the stream, a second backup copied 2.2 GB and took 4.8 s, and `silt check` found nothing damaged in 18.2 s. No restore was timed at that size.

One run of the benchmark's stream with its 90 s of history (1 million orders, 20,000 changes a second, 240 s, no dashboards) ended with every table right. The bucket levelled
off at about 530 MB and 155 objects. Acknowledgments had a median of 9 ms, but one period of 10 s had a p99 of 2 s, which fails rule 2. The machine was shared, and no run without history
was made beside it, so the cause is not known, and whether history changes the headline's waits is not measured.

## What the tests found

- The simulation's new test passed at first because its client never ran: the seeds' processes were not given its variable. Only the check that a run has done something showed that, and it applies from 60 seeds.
- Then 3 of 60 seeds had a copy refused as expired though its manifest was kept. The same commit dropped a table, which ended the history of the last one of that name. We first
  had the client avoid that, which was wrong: seed 276 found it again, through another table of the same manifest. The log now judges by the catalog before the commit.
- The planted collector that deletes kept objects was caught by 15 of 40 seeds, and the clone that forgets its tombstones by 5 of 12.
