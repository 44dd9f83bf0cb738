# Listing a bucket that keeps versions

**The problem.** The leader renews its lease every two seconds, by putting a new name under `line/` and deleting an old one. A bucket
that keeps versions leaves a delete marker for each, 43,200 a day, and a listing walks past all of them. Every confirmation lists
the line on every log node and delta node, and a slow listing is hedged and retried, so they piled up. A review by a model found that on MinIO.

**The result.** This is MinIO 2025-01-20 with versioning, on a busy machine that it shared with the cluster. The markers were planted
under the first mark's number. Old is the release build of `0ea95f3a`, and new is an unoptimised build. They ran in turn, three times.

| `CHECKPOINT` of one row | old | new |
|---|---|---|
| no markers | 0.03 to 0.04 s | 0.07 to 0.08 s |
| 43,200 markers | failed at 40 s, 3 times of 3 | 0.15 to 0.43 s |
| the same, first after a restart, of which 8 s is the lease's watch | failed likewise | 9.0, 9.4 and 9.3 s |

One listing of the whole folder took 510 to 540 ms, and one with `start-after` 19 to 23 ms. **That is not yet flat on MinIO:** we take
the 20 ms to be its reading of all the folder's names, about 0.5 µs each, so a year would make it 7 s. Subfolders in the names would
cure that, at the price of a new layout. We left it, since a bucket without versions, or one that expires its markers, is needed anyway
to stop paying for replaced files.

## Where to start a listing

The callers need only the last record, and whether there are two. So a listing that starts anywhere and has two records answers as a
whole one would, and one with fewer is made again from further back. The start is therefore only a hint, and cannot be unsafe.

A running leader starts from the records that it saw last, and walks past at most four markers. The hard case is a node that has just
started. The log tells it the last mark, but an idle cluster renewed one mark for ever, and no listing can find the end without walking there.

| option | why not |
|---|---|
| Ask the other nodes. | After a power cut none of them knows. |
| Bisect with `start-after`. | A listing that starts too early still pays for the whole way. |
| Overwrite one object. | Versions of one name pile up instead. |
| Keep every 128th renewal as a signpost, and search those with reads. | It adds round trips to each listing of a quiet node, and more to clean up. |
| Put the renewal's number in the catalog now and then. | It costs as many entries as the choice below, and a new field. |
| **Make a new mark after 512 renewals.** | Chosen. An idle log gets two entries every 17 minutes, and a copy of an idle cluster now ages too. |

Only the last was built. A new leader also lists the last eight marks once, to delete what its predecessors left. That is the longest
walk in the simulated day: 4,547 markers.

## What we got wrong

- With that in place, the first fold after a restart took 27 s, three times of three. Each node listed from the mark in the first
  catalog that it got, and a log node that has just started has only the catalog of the last checkpoint. The simulation had passed,
  because it did not yet run the store check. Once it did, the same test showed a walk of 43,243. A node now waits for a snapshot first,
  which took 27 s to 9.
- The test first demanded that every later listing walk past at most four markers. That held only for stub witnesses, which never listed.
  A real one lists once for each mark, and walks that mark's renewals.

## Sharing, and the collector

A node has one listing under way. Callers that arrive meanwhile share the next, and not that one, because a mark that was put before
the call must be seen. With a store that takes a second, 101 callers made two listings. We did not time this apart on MinIO.

The sweep after each checkpoint listed all of `checkpoints/`. It now lists from the checkpoint before, and remembers the names that it
spared. Over 200 simulated checkpoints no listing passed ten markers. The sweep of the whole bucket has its own loop, so no other collection waits for it. The check that a store is whole
reads each object by name.

A restore that has no log knows no mark, and must list the line from its start once.

## The sweep of the whole bucket

It still walked every marker every ten minutes, since only it finds an upload that landed late.

| option | verdict |
|---|---|
| Sweep less often as it gets slower. | Each listing would still grow. |
| List only the last jobs, even under a new leader. | It leaks for good. If a manifest expires as the leader changes, nothing else names its old files. |
| Keep in the catalog how far the sweep has come. | The same leak, and a new entry in the log. |
| **List everything once for each leader, remember the names, and then list only from the jobs and checkpoints of two sweeps ago.** | Chosen, and the only one built. |

The remembered names are judged just as listed ones are, so the change can leave garbage and cannot lose an object. In a simulation of 150 folds with a late upload after each,
the longest listing passed 13 of 894 markers, and the bucket ended with no garbage. A case shows the same on MinIO. It was not timed there.
Only a bucket whose newest manifest has a version is swept so. Any other is listed whole as before, and pays one `HEAD` for each sweep.

Saved rollups had the same fault, since each save listed its whole folder. That now starts at the oldest kept checkpoint.

**What is left.** A new leader's first sweep still grows with the markers, in the background. An upload that is over ten minutes late, or the repair of an old bitmap, may stay until then.
The sweep finds the rollups' folders by a listing with a delimiter, and we do not know whether Amazon walks the markers inside them for that.
