# Tests that fail now and then

One such test refuses all the work beside it. Each of these was run many times at once on four cores, until its assertion could be read.

| test | failed | cause | then |
|---|---|---|---|
| `stores::a_node_with_the_wrong_store_stops_and_writes_nothing` | 7 of 192 | The system: [R-3](bugs/r-3-a-wrong-folder-is-swept.md) and [R-4](bugs/r-4-a-port-outlasts-its-node.md). | 0 of 192 |
| `hangs::idle_cursors_give_up_the_budget_that_another_query_keeps_asking_for` | 8 of 25 | The test. It expected the first cursor to be ended, but any may go first, and one is enough. | 0 of 24 |
| `log_disks::a_log_node_with_a_full_disk_acknowledges_nothing_and_comes_back_once_it_has_room` | once, and then 0 of 60 | Not known. Its message was not kept. | |
| The two cases of I-5 that stop Kafka Connect | 3 of 32 | Connect. At `SIGTERM` its own hook waited for ever on its web server, whose hook had failed. The case now removes the connector, and kills the process. | 0 of 32 |

The second now shows that the large query is refused first, and that some cursor was ended for its sake. A reviewer, a model, found our first replacement weaker, since any `53000` passed it. So it checks the message.

Two whole runs of the cluster tests at a load of 200 to 330 on 32 cores had one more failure each. Their causes have not been found:

- `scans::many_scans_of_the_delta_fetch_it_once` fetched 1.24 times the bytes, where 1.2 are allowed.
- `warming::a_share_larger_than_the_cache_is_loaded_once_and_hottest_first` had two misses of the cache.

## A copy that lost its marks

The case of L-130 in which a new leader spells the store's address in another way met an error once in CI, which did not keep the message. It failed once in 132 runs here, with `KeyError('Contents')`:
its copy of the store had no marks. Another 90 runs, with random pauses between its steps, showed no other error. So this is the likely cause, but not a proven one.

The case copied the store beside a running leader, started the copy, and only then moved the endpoint. In that time the leader put a new mark in the original, and began to delete the old ones.
The move cut that request off, and it was sent again, to the copy. Our first guess was that `cp` had missed the marks, but it had reported nothing.

| the set-up alone, at a load of 60 to 200 on 32 cores | failed |
|---|---|
| before | 2 of 400 |
| with the store paused from before the copy until the endpoint has moved | 0 of 400 |

Those numbers alone prove little. But the copy now has every put that the store had acknowledged, so a deletion cannot overtake one. All cases that move to a fresh copy do it that way, and two no longer need to
check that the cluster was idle. The system had a fault here too: [R-5](bugs/r-5-an-old-copy-with-no-marks.md).

These were found by reading, and not seen to fail:

- `leader()` gave nothing, or raised, during an election. It now waits.
- A cluster used its store before that listened, and the store's proxy died at the first connection that was refused.
- Three cases copied the folders of nodes that ran, or that had only just been sent `SIGSTOP`.
- One case gives a node 15 chances to be elected. If others win them all, it raises `MissedTrigger`, the only exception after which a case is set up again. The `RuntimeError`s that are left report a control, a tool or a
  fixed set-up that failed, and fail the run.

Two cases of L-130 gave up if the leader changed, and at first we made that a missed trigger too. A reviewer, a model, saw that this could hide lost rows. They now go on, and held in 48 runs of 48 with the stalls below.

## A hunt on a busy machine

The load was 60 to 340 on 32 cores. A stall stopped all of a case's processes for 0.3 to 2 s, about every 12 s, which often causes an election.

| cases | runs | failed |
|---|---|---|
| 84 that move stores or cut links | 420 | none |
| 472 others that take ten seconds or more | 797 | a twin history |
| 166 of the newest | 978 | none |
| 839 of those that take two to nine seconds | 839 | none |
| 142 of the store, the log and the disks, with stalls | 426 | one of A-273. Eight more gave up since the leader had changed, as above. |

- **The twins of Y-53** differed in whether an insert had the position of the commit before it. It does unless PostgreSQL has logged something else in between. Each script now begins with a write to the catalog, so it never does.
  That failed in 1 run of 2, and then in 0 of 5. The other twins held in 35 of 35.
- **The case of A-273** waits 150 s for a dead delta node to be given up, which takes 60 s of one leader. The stalls made eleven elections. Nothing was changed: the wait begins again with each leader, and the case allows for one.
- **`rows_copied`** made two cases fail, and that was the system: [R-6](bugs/r-6-a-copy-counted-twice.md).

One whole run, at a load of up to 460, failed `entry_cost::open_chunks_spill_and_are_then_changed_restored_and_folded`. A delta node that had 1.2 GB to catch up on was not up after 120 s, and had logged nothing.
Checkpoints had timed out before its restart too. At a load of 145, three copies at once each passed in 64 s. So it was probably starved, but a hang is not ruled out.
In two runs of a script with the same steps, at a load of about 320, the node was up after 25 s, and after 35 s on two cores. It spilled 2.1 GB meanwhile, and some of that between any two samples, 2 s apart.

## A hang that was not only the disk's

In one whole run, `CHECKPOINT` timed out in the case of [K-201](bugs/k-201-a-hung-disk-takes-every-thread.md). It did not in 80 more runs of those steps at `8ef090ad` and `9339b63e`, so its rate is low. That run's folder was not kept.

The case was wrong. It had `strace` hang every `pread64` of the node. But any thread that has allocated a thousandth of the memory limit reads `/proc/self/statm` with that call, which no disk can hang.
In 7 runs of 70, an async thread was found stopped there, in the middle of an HTTP/2 connection's task or of a call. In one other run the node fell silent. If that task is one that a job's wait for its key indexes
depends on, the wait lasts for `fold.index_timeout`, which the case sets to an hour. With 1.5 to 1.9 GiB for the node in place of 2, such a thread was stopped in 13 runs of 30.
In one of them `CHECKPOINT` had not ended after 29 s, where 12 are usual, with one fold of 40 left, and the node was `starting`, as in the failure.

The case now hangs every read, write and sync of the files in the node's `disk` folder, and nothing else. Its workload, limits and assertions are the same. It held in 30 runs of 30 at a load of up to 250, half of them
with three copies on two cores. It fails on `1cfe6aed`, which lacks the fix.

## Checks that were made stricter

| id | now |
|---|---|
| C-39 | Fifty seeds of the simulation keep history for a day, and so does `netfaults.py --default-history`. Most cluster tests of faults run a second time with both histories. Those that count all tablets, files, jobs or requests cannot. |
| C-40 | Only a copy of a snapshot may be told that it has expired, and an expired snapshot excuses only that and absent objects. |
| C-41 | The audit's ending empties the history of queries before it drops the other tables, and bounds the number of revocations. |
| C-42 | The random pipelines set keys that do not fit again. PostgreSQL accepts one for no row only under a generic plan, so it is told to make none. |
| C-43 | The read that races a write is a test again. |
| C-44 | From data version 16, every client of the audit starts before the upgrade, and no wrong count is excused. Such a run from `1cfe6aed` passed. That from `0ea95f3a` was not repeated. |
| C-45 | The large update also runs with the default history of keys. |
| C-46 | Those fifty seeds lock whole tables, with every kind of client. |
| C-47 | The audit no longer excuses `XX001` while endpoints lead to different stores. That found [A-440](bugs/a-440-a-shuffle-in-a-copy.md). |

The runner of the bugs' cases no longer tries again after an error or a hang. Its first whole run without that showed Connect's deadlock.
