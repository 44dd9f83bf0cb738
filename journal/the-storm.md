# One simulation of the whole system

The log, the delta and the fold each had a simulation. The log's had no delta. The fold's had one client, which waited
for each fault to end. None could pause a node, and the log's could not tell a write from its sync, because simulated
disk work took no time. [The tour](../docs/architecture/simulation.md) says what the storm is; this says why.

## Pausing a node

Cutting a node off is not a pause: its timers go on firing, so it knows that it has been away. To stop them, none of its
tasks may be polled, and on one Tokio runtime nothing says whose a task is.

| option | against it |
|---|---|
| Wrap every spawn in a gate | Every spawn in the real code changes, and one that is forgotten weakens the fault in silence. |
| A runtime for each node, stepped in turn | Each tick costs something, even when nothing happens. |

We took the second, with a tick of 4 to 10 ms. It also makes a crash exact, since dropping a runtime ends openraft's
tasks too. Tests that let hours pass still use one runtime. A seed costs 0.3 to 0.7 CPU-seconds, by the machine.

**It did not replay.** One seed failed among others and passed alone. We suspected a hash map or an unbiased `select!`,
and found neither. Tokio numbers the tasks of all runtimes from one counter, and we believe that a runtime which is
dropped ends its tasks in an order that depends on those numbers. So seeds on other threads would change who heard of a
crash first. Each seed now has a process, and seeds have replayed since, from one machine to another as well.

## Knowing the right answer

With many writers, and outcomes that nobody learns, the model needs the order of transactions. Replaying the log's
records would trust the code under test with their contents, and a follower of our own could fall behind truncation.
So each transaction writes a receipt, the oracle overhears the delta nodes' feed, and applies what the client meant.

## Can it fail?

`storm/planted_bugs.py`, with `SILT_SEEDS=0..200`. A run stops beginning seeds after ten failures.

| planted | seeds that failed | the first said |
|---|---|---|
| `dropped-carry-over` | 25 of 25 | a key has two live rows |
| `carry-over-not-checkpointed` | 12 of 23 | a swap's rows in and out differ |
| `tombstones-from-the-future` | 25 of 25 | an index disagrees with the scan |
| `markers-dropped` | 17 of 28 | a row differs from the model |
| `stale-hint` | 12 of 52 | a partial update has no hint |
| `early-collection` | 16 of 27 | an object is missing, at the horizon |
| `collected-before-published` | 18 of 26 | an object is missing, above the horizon |
| `early-acknowledgment` | 12 of 61 | an acknowledged transaction was lost |
| `no-sync` | 25 of 25 | a snapshot is stale |
| `stale-snapshot` | 10 of 173 | a snapshot is stale |
| `wiped-voter-votes` | 10 of 114 | the log has a hole |
| `resend-applied-twice` | 16 of 37 | a transaction landed, but was told that it had been resent |
| `guard-misses-stagings` | 15 of 48 | an update was lost |

**At first it missed the early acknowledgment,** in 300 seeds, and 12,000 clean seeds of that version were worth less than
they looked. The write must still be queued on two nodes when both lose power, and independent faults almost never line
up so. The wiped voter was caught by only 7 seeds of 266. We added two faults that aim: the log's disks stall just
before a power cut, and a disk is lost just after one node has fallen behind.

A fourteenth, letting the ledger accept a cut while a staging is open, was missed by 300 seeds and is not in the script.
The leader also waits for stagings before it proposes a cut, which probably hides it. The ledger's own tests cover it.

## What it found

No wrong answer and no lost write. Two stalls, both from the check that progress resumes, and both a long wait for a
message that a cut had swallowed. Real connections break after some seconds of silence, so both would be shorter there.
We kept the harsher network, and fixed the system.

- **A read** stayed with a silent replica for its two-minute timeout. Seed 9, in the first twenty that ran. It now
  asks all the replicas again.
- **A job** whose request was lost stayed open for 30 to 120 s, and held the horizon back. With the delta at its budget,
  writers were refused all that time. It needs a small budget, earlier failures to double the timeout, and a runner that
  can still be heard: 4 seeds of 100,000 (31920, 63751, 66530 and 93129, at `2507d7c`). The steward now asks the runner.

**One change made it weaker, for a while.** When a query node that no leader had heard began to hold the horizon on
purpose, three seeds did not come to rest in time. We made the storm wait whenever the leader reported a pin. An
independent check then planted two wrong pins, and both passed: the code under test was excusing itself. The wait is
gone. The storm now ends its clients only once the leader has heard them, so no pin has an excuse.

## The long runs

Seeds 0 to 99,999, on 16 machines of 8 cores, each running `SILT_SEEDS=A..B cargo test --workspace every_promise`'s
program on a sixteenth of them. A run takes about eight minutes. The last two had 20 machines, and were built with
`-p silt-fold`.

| commit | failed |
|---|---|
| `2507d7c` | 4, the lost job above |
| `83ddb8d`, with that fixed | none |
| `bb7d45d`, with a faster apply, and pins that outlast a silence | 3, where the test was out of date |
| `dfe7bae`, with the wait described below | none; one seed needed the wait |
| `eea9b73`, with that wait gone | 1, a race in the test: seed 75531, below |

The second took 14 CPU-hours for 49 simulated days: 2.0 million faults, 13.7 million commits, 14.6 million checked
reads, 36.1 million snapshots, 10.2 million swaps, 159,443 splits and 85,273 unknown outcomes.

Those three (54611, 62191 and 88112) did not come to rest in time. Since `586cf7c`, a query node that dies before a new
leader has heard from it holds the horizon for 330 s, on purpose. For a while the test waited that out, when the leader
reported any pin once the clients were down. With that, the three pass at `bb7d45d`.

The run at `dfe7bae` had 2.0 million faults, 13.7 million commits and 14.6 million checked reads. Only seed 50571 waited,
and it fails without the wait. The three above no longer reach it: a seed's story changes with the code.

**The wait made the test less strict.** It takes the leader's word that a pin is due, so it also excuses one that is not.
No check of rows or acknowledgments changed. We planted bugs in `Members::oldest_pin`, and ran seeds 0 to 199:

| planted | storm without the wait | storm with it | the log's `serving` tests |
|---|---|---|---|
| A node that is down keeps its ordinary pins for 330 s | caught | **missed**; 47 seeds waited | caught |
| Every node that is down holds the horizon for 330 s | caught | **missed**; 54 seeds waited | caught |
| The pin of a node that was never heard does not expire | not run | caught by seed 50571, run alone | **missed** |

**It is as strict again,** by an independent check at `eea9b73`. All that differs from the storm before the wait is that
the leader must have heard the query nodes before they end. That took under 100 ms in each of seeds 0 to 1,999. Planted
again, the first bug failed 16 of 67 seeds and the second 17 of 57, and `serving` caught both. The third passes seeds
0 to 199, and a new test in `serving` catches it.

**Seed 75531 failed at `eea9b73`.** It did not come to rest: after `fold_everything`, with the log quiet, one
tablet still had one tombstone of a file in its delta (`delta_bytes: 4`). Nothing was retired or retained, so it does
not look like a pin. No answer was wrong up to there, and its last scan did not run. The other 99,999 passed, with
2.0 million faults, 13.7 million commits and 14.6 million checked reads.

We guessed that `CHECKPOINT` had returned too soon. A traced replay showed otherwise: it had been asked for everything
through LSN 431, and the table's last write was at 432. That commit was still on its way when the storm killed its
client, so its tombstone rightly stayed. The storm now leaves at least a second between the two, and asserts what it
did. An independent check agreed. Seeds 75,500 to 75,799 pass; the 100,000 have not been run again.

## After pins in the log, leased holds and recycled segments

**An independent check** read the changes to the fault tests from `f8332fd` to `e31dc37`. It found no limit, timing,
workload or seed changed to hide a failure. But four changes had lost something, and `4e79320` and `440b42e` restore it.

| change | verdict |
|---|---|
| The storm pins snapshots | **Weaker.** Its first pin stopped the collector for the rest of every seed. Now only odd seeds pin, and seeds 0 to 199 make 1,086 collections, not 742. |
| Three tests of the leader's pins, replaced | **Weaker.** None had a member that fell silent under the leader that had heard it, and a pin could last 360 s, not 340. A leader made to keep dead members' reports passed both replacements, and now fails both. |
| The test of the longest hold, replaced | **Weaker.** No writer outwaited a hold of 30 s any more. |
| The log's crash test recycles segments | **Weaker.** No crash found spent segments still in place. It now runs both ways. |
| `dead_set_bytes = 0`, the patient `random_faults`, `objects.rs`, `workers.rs` | As strict, or stricter. Half the storm's seeds keep the default. |

At `4e79320` the storm caught all thirteen planted bugs, each in at least 10 seeds and first by seed 27. The new tests of
a follower that falls behind, and of rows whose keys change, each fail with their fix taken out. The storm's clients are
never patient, so only `random_faults` and `silt chaos` cover the beat.

**Seeds 100,000 to 199,999,** which had not been run before:

| commit | failed |
|---|---|
| `e31dc37` | 2, below. Neither was a wrong answer or a lost write. |
| `5f1a954`, with both fixed | none, in 2.0 million faults, 13.7 million commits, 15.1 million checked reads and 324,803 of pinned snapshots |

- **Seed 175917 was a stall.** Three checkpoints were refused, and each doubled the time allowed for the next. The fourth
  began during a cut and heard nothing, and packs are now asked for only once, so it stayed open for 40 s. Now only
  running out of time doubles it. Several silences in a row still make a long wait: nothing asks a replica whether it is
  packing, as the steward asks a runner.
- **Seed 105255 was a race in the test.** Its small log reached its budget, so an unsaved pin was rightly given up, in the
  middle of a read of it, and a file was collected 250 ms later. The test looked at the pin only before reading. It now
  looks again after an error, with the same excuse and no other.

## SQL clients

The storm's query nodes were stand-ins, so the reader's caches and the write gateway met faults only in `silt chaos`, where a
seed does not replay. With `SILT_SQL=1` each query node also runs the real reader, engine and gateway, with five SQL clients
beside the old ones. The seeds without SQL keep their workload and their checks.

**What a replay needed.** The engine runs on the node's own runtime when its host is simulated. The gateway's clock, the scan's
pacing and the choice of a peer to borrow from now come from the host or from Tokio. Even so, ten seeds of twelve did not replay.
We changed two things at once, after which all twelve did. The gateway listed a transaction's own rows in the order of a hash
map, and now sorts them. DataFusion's `RepartitionExec` keeps its outputs in a hash map too, so the simulated engine has one
partition. Races among the partitions of one query are therefore not simulated.

**Planted bugs,** by `SILT_SEEDS=0..60 tests/simulation/storm/planted_bugs.py NAME`. A run stops after ten failures.

| bug | caught by | how |
|---|---|---|
| The cache serves tombstones that are newer than the snapshot | 12 of seeds 0 to 25 | A read differs from the model |
| The gateway commits over a row that has changed | all of seeds 0 to 24 | A read differs from the model |
| The waiters of a failed load are never woken | 11 of seeds 0 to 57 | A SQL client hangs |

**Seeds 0 to 399** made about 8,000 faults, 59,000 SQL commits, 59,000 checked SQL reads and 20,000 cancellations, with no wrong
answer and no hang. Seed 145 failed, and the fault was the test's. It killed a query node while a lone `UPDATE` had its snapshot
pinned in the log, and then expected no retired files, although such a pin is promised 330 s. With SQL clients the test now
requires those pins to end within that time and a minute, and then makes the same checks as before.

That wait also let a pin that a live node had leaked run out unnoticed, as an independent audit pointed out. So before the query
nodes are killed, the pins of statements that have ended must go within ten seconds. The planted bug `pin-leaked` fails that in 16 of
seeds 0 to 21, and without it seeds 0 to 59 pass.
