# The fixed costs of a query

## The problem

A prepared look-up of a cached key cost 750 µs of CPU over all nodes, and even `SELECT 1` cost 340. Each statement copied DataFusion's
session twice, moved to another thread and back, and made, ran and dropped its operators. A query that read no table was planned every time.

## What each step gave

These are microseconds of CPU on the query, log and delta nodes, from 3 s of `pgbench -c 48 -M prepared` through one query node. Each is one
run on a busy machine, with a load average of about 40 for the first and last rows and 80 for the others. The first binary had assertions on.

| | `SELECT 1` | a key among a million | an aggregate of 200 rows |
|---|---|---|---|
| Before | 333 | 514, 77, 159 | 385, 50 |
| No session for a cached plan, and no operators for constants or one row | 49 | 344, 88, 124 | 362, 72 |
| Those two run on their connection's task, and concurrent keys share a call | 25 | 170, 47, 29 | 289, 56 |
| With lasting streams for small calls, from the work on writes | 27 | 110, 22, 20 | 255, 32 |

So a core does about 6,600 look-ups a second if all nodes are counted, and the aim of 10,000 is **missed**. What is left has no peak:
allocation, copying futures, and the kernel's sockets and switches.

A batch of keys waits only until the tasks that are ready have run. Waiting for the call before it would make larger batches, but would add a round trip to some look-ups.

## A second round for look-ups

A prepared look-up was still split into tokens and hashed twice, and bound to a copy of its plan, only to read a key and some columns off that. Now the tokens are
kept by their text, and a plan for one row is reduced once to what it needs. These are the sums over all nodes, from three alternating runs on each of two occasions, at a load average near 95.

| µs of CPU for a look-up | first occasion | second |
|---|---|---|
| Before | 235, 232, 265 | 228, 167, 232 |
| No tokens, plan or session | 169, 188, 190 | 153, 171, 198 |
| Also mimalloc's plain path, where no alignment is needed | | 145, 174, 217 |

That is about a fifth less. The older binary took 152 on a quieter machine, so a core may now do 8,000 a second there, but that was not measured.
An optimised build of `1cfe6aed` did 4,600, 4,800 and 4,900 for each core, at a load average of 80.

The last row was dropped. Allocation stayed at 13% of the query node's profile, because the time goes in cache misses on the free lists. The kernel takes 29%.

## What was not done

**An hour's tile still costs about 5 ms of CPU** on four nodes. By its call graph, decoding the plan on the workers is 9%, calls are
about 15%, parking and waking threads 15%, and filtering and adding up the rows 10%. No one change would halve it.

**A tile still made its trips to the delta one after another.** Under 80,000 changes a second it made 1.6 calls to list parts and 6.4 to fetch, of
which four are in a row. Inside the delta node a listing took 1.2 ms on average, mostly in waiting for the snapshot to be applied, and a fetch 0.6 ms. Pushing
changes to their holders would save at most about 3 ms of those, since a holder would have to wait for the snapshot too. [Later work](where-a-tile-waits.md) cut those trips.

**Small assignments still share threads with large ones.** The pool for small queries has the priority of the write path, and limits each role's
turns, which tasks from other nodes would bypass. A dashboard waits for its largest tile in any case.
