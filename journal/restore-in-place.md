# A cluster from its bucket alone

## The problem

With the three log disks gone, the bucket held a consistent database, which `tests/simulation/bucket_alone.rs` had long shown, and nothing could start from it.
Blank log nodes refused the bucket. Three things were missing: which manifest is of a finished checkpoint, a way to stop the old log from deleting, and a log that begins at an LSN other than 0.

The options below were weighed by reasoning, and only the chosen ones were built. So there are no timings to compare.

## Which checkpoint

A manifest is put before its checkpoint finishes, and pins' manifests are named alike, so the newest one may be abandoned and half collected.

| option | verdict |
|---|---|
| An object `latest`, overwritten at each checkpoint | A deposed leader could put it back, and nothing orders it with the collector. |
| Each renewal names the latest checkpoint | It needs no further mark. But a renewal can land after the next number has been won, so the old log would count a checkpoint that the restore never saw. |
| **Each mark names it, and its renewals repeat that** | Chosen. Garbage is deleted only behind a mark at the head, so the head's checkpoint is whole with no new rule for the collector. |

A busy log makes a mark every two seconds anyway. An idle one makes at most one more for each checkpoint.

## Shutting the old log out

The plan was only to win the next mark. Reading `judge` showed a hole: a log takes any head below its own number for its own, and it can be several marks ahead if those went to a copy of the store.
It would skip the won mark, and then tidy it away. So a seal follows, under the last number that a name can have. The won mark is still needed, since it alone shows that the log stood still.
It repeats the checkpoint of the mark before, so a restore that was cut short needs no special case.

A second hole was the documented remedy of deleting `line/`, after which the old log would collect the new cluster's files. A log that finds an empty line now looks for a successor's origin first.

Every node could instead have listed the successors at each look at its store. That adds a request to every witness's answer, for a thing that the line already shows.

## Starting the log

The restore writes a manifest with a cleaned catalog, and an *origin* with the same state. Blank log nodes found the cluster from the latest origin, and take it as Raft's snapshot at term 0 and the checkpoint's LSN.
To the delta nodes that is an ordinary start from a checkpoint. Writing the log nodes' folders from the command would have worked only on one machine.

The plan was to drop members and jobs from the catalog. Both stay in part:

- A tablet's replicas must be members, so the delta nodes stay, down and with no address.
- The tablets' images were taken with the jobs open, so those stay too, and the scheduler aborts them as after any election. Their announced output is dropped, since it was never confirmed.

The sweep lists the ancestors' epochs too. It cannot ask whether their jobs have closed, because an ancestor used ids that the successor has yet to reach. Whatever of theirs is not needed is garbage.

## `checkpointed_sequence`

| option | verdict |
|---|---|
| The query node reads the head mark and its manifest | It is true by construction, but `silt.sources` is how writers resume, and would fail whenever the store does. |
| The state machine keeps the sources of the open, finished and marked checkpoints | Raft's snapshot would have up to four copies of 96 MiB of names. |
| **The leader logs `NoteMarked`, and each log node keeps the maps beside its state machine** | Chosen. The maps share their memory, and the snapshot gains one number for each source. It costs one entry for each checkpoint. |

A node that restarts has only the checkpoint of its snapshot to go by, so it passes over a note for the one before. The number can then step back until the next note. It never says too much.

## What is left

- `silt restore --from` can copy a backup's objects and then call `RestorePoint::read` and `bequeath`. It must also put an object `cluster` in the new store, which several checks read, and give up what its sources own upstream.
- Cluster tasks are kept as they are. A source of Silt's own should come back paused.
- Objects are only listed before a restore, and not read. A damaged one fails its table afterwards, as it would have in the old cluster.
- The line's folder could stand in for a lost `cluster`, as it does for a running cluster.
- An origin keeps its files' bounds for good. Erasure will have to shrink it to its epoch once the cluster has a checkpoint of its own.
- The simulation takes no restores yet. `crates/silt/tests/cluster/restores.rs` does, on real processes.

## A read that came after another

To judge whose store it is before looking for a successor, the first version read the head of the line only after it had read `cluster`. A witness does both for each
confirmation. In the simulation's `a_rebuild_may_take_longer_than_the_log_can_be_kept`, where one node's reads take four seconds, the load was then slowed. It passes
with the reads side by side again, and the judgments still in that order.

## Old nodes that go on running

All seven nodes were paused, the store was restored in place, and they were resumed. In two runs, each of the first two leaders found the seal and stopped. The other five nodes were still running 75 s later, with no leader.
Four sessions that had connected before sent 200 reads and writes, and every one timed out. So those nodes do no harm, and they were left as they are: only a leader reads the line once it has started.
