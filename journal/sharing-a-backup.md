# Sharing a backup

A place has only conditional puts, listings and deletes, and a command may be paused or killed anywhere. Only the chosen options were built.

## Two commands at once

[H-12](bugs/h-12-two-backups-at-once.md) showed one order that spoils a backup. Taking the number first mends that one. It leaves another: a delete that is delayed
reaches a file that a later snapshot needs, because `UNDROP` has brought it back.

| option | |
|---|---|
| A lock with a lease | A delete that is already on its way outlasts any lease. |
| A list of what is about to be deleted | A later backup cannot know whether its author is dead, so it would wait for ever. |
| Every object gets its snapshot's number in its name | Safe, but an operator could no longer find an object by its name. |
| **Each entry has a frontier, and only a file that returns from behind it gets a new name** | Chosen. |

## Two clusters

[H-7](bugs/h-7-a-rehearsal-replaces-the-backup.md) showed a rehearsal that backed up after the original had gone on. The LSN at which it was restored tells that.
But a rehearsal that backs up *first* looks exactly like a replacement.

| option | |
|---|---|
| Compare only that LSN | Such a rehearsal would drop every real snapshot, and the original would be refused. |
| Every restored cluster needs a flag | Safe, but a scheduled backup would fail just after a disaster, when it matters most. |
| **It may add, and needs the flag only to drop the other's snapshots and shut it out** | Chosen. |

Until the original backs up again, such a rehearsal's snapshot is the latest ([H-21](bugs/h-21-a-rehearsal-is-the-latest-snapshot.md)).

| a restore then | |
|---|---|
| Gives the latest, and says whose it is | It was so at first. A rehearsal's rows pass for the real ones. |
| Gives the original's | A replacement that never took over would go back to the day of the disaster. |
| Goes by whether the original still ran | One that is stopped or out of reach looks lost. |
| **Is refused, and names both** | Chosen. |

A copy may have the original's epoch, URL and a higher LSN. So whether a cluster *has* a snapshot is judged by its own log, which names the snapshot's manifest before the backup commits it.

**What is left.** If nobody takes over, an old cluster that returns can add a snapshot, after which its replacement is refused until the flag is given. No snapshot is destroyed by that.

## An image

An image of a whole machine, taken since the last backup, had the original's log, store and address, and its `--keep` dropped the original's snapshots ([H-48](bugs/h-48-a-copy-passes-for-a-backups-author.md)).

| option | |
|---|---|
| More fingerprints: the folder's time of birth, the machine's id | Built first, and kept, since they also make a restore ask. But `--url` sees neither, and a missing one had to count as a match. |
| Treat every restart of the whole log as a new cluster | Safe, but each power cut would make a restore ask for `--snapshot`, and stop `--keep` until an operator came. |
| **Ids that only the log's processes have in memory. A snapshot whose successor shares none is spared for 30 days** | Chosen. A restart of the whole log costs one snapshot for a month. |

The spared snapshot's author may go on from it only if it still has one of those ids. Letting in whoever has the snapshot's history would also let in every stale image, which an older case forbids.
Once it has returned, the snapshots in between lose their ids, or the two would take turns.

**What is left.** An image of memory. And an original that has restarted too cannot prove anything: it is refused, with its snapshot kept, until an operator gives `--take-over`.

## Other leads

| lead | outcome |
|---|---|
| `--keep` deletes the objects of an entry that commits meanwhile | Reproduced on `1cfe6aed` with a delayed delete, and fixed with H-12. |
| Damage to `silt-backup` is missed, and lets any cluster in | The second half was reproduced, and both are fixed with H-7. |
| A stale copy of a cluster, which has the same epoch, replaces the backup | Reproduced, and fixed with H-7. |
| `ADD PRIMARY KEY` and `DROP` in one commit | Reproduced, and fixed with H-3. |
| `silt check` reads neither snapshots with a lifetime nor dropped tables | [H-22](bugs/h-22-a-check-skips-snapshots.md). |
| `BEFORE TRUNCATE` after `ADD COLUMN` advises a clone, which lacks the last rows | Its hint now says so, and says to drop the column. |
| A backup trusts an object of the right size | True, by reading. Only `silt check` reads a backup again. |
| A killed backup leaves empty drafts in a folder | Not tried. By reading, they are removed once they are an hour old. |

**The attack on run ids.** A model that had not written them restored a spared snapshot whole, after two later runs of `--keep 1` whose snapshots lacked its files.
It also found that the cases of an upgraded original and of a fresh copy had come to assert the same. They now tell a snapshot that is spared for 30 days from one that is another's.
