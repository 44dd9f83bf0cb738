# Loose ends

Several things had been seen once, and had neither an explanation nor a case. Each was run again on `ca3d9625`, and held to [the promises](../docs/promises.md).
Other work kept the machine's 32 cores at a load of 140 to 330, so every time here is long.

Two broke a promise, and now have cases: [two query nodes that pause at once](bugs/o-135-two-paused-readers.md), and [a call that outgrows the overflow](bugs/o-136-a-call-outgrows-the-overflow.md).

## The export that got `53000`

Two query nodes of 1 GiB loaded 58,000 rows of 32 kB from CSV, and exported them at once, as in [the first run](bulk-load.md#what-is-left).

| build | exports | queries that the governor failed | peak |
|---|---|---|---|
| `d69194e` | all three tries got `53000` | one at each try | 889 MiB |
| `ca3d9625` | both passed, each after a load of its own | none | 842 MiB |

So it was the governor, which fails the largest query at 888 MiB, and not a budget. After the load, one idle node of the old build had 744 MiB resident, of which 42 were live.
That build failed a query for such freed memory too, which [O-31](bugs/o-31-wide-rows-do-not-spill.md) changed. We did not try O-31 alone, so later changes may have helped as well.

## The largest delta so far

```
silt bench --size quick --run big-delta --orders 20000000 --rate 200000 --dashboards 0.2 --seed 77 --sources 50 --tables 20 --check-one-in 50 --query-nodes 1 \
    -- --delta-memory 12GiB --query-memory 8GiB --cache-size 4GiB --set delta.chunk_memory_bytes=4GiB
```

That is a fifth of the real size, with a budget of 6.0 GB. It took 8.8 GB of disk, and the real size would have needed more than we had. **So the delta of 20 GB has still not finished a run.**

The scans began at 20 million versions, and ended with 3.2 GB in the delta. Writes were refused at about 37 million, and the run ended at about 82 million changes.

| rule | result |
|---|---|
| Every answer is right | Passed: 74 of 3,384 were replayed, and 17 million rows were compared at the end. |
| Every scan is answered, and readers are sent under twice the delta | Passed: five rounds of fifty, and 0.85 GB. |
| Writes slow before they are refused, and memory stops growing | Passed: the delta nodes had 13,072 MiB together, and then 12,828. |
| Refusals end within 10 s of folding being resumed | **Failed.** Writes went on within 5 s, but were refused again from about 40 s to 65 s. |
| The stream is held, and catches up within ten minutes | **Failed.** It averaged 72,000 changes a second, and was behind from its first seconds, when the delta was empty. |

The rules that failed are about speed, and the cluster got about one core. So the run does not count, and says nothing about them on an idle machine. Four checkpoints took too long, and were begun again.

## Log nodes that gained 2 MiB a minute

[That run](slopes-and-limits.md#what-grows-over-a-long-run) was repeated with a million orders and 10,000 changes a second, of which fewer were acknowledged at first. These are one follower's figures, in MiB.

| minute | 1 | 5 | 10 | 15 | 16 | 20 | 21 | 25 | 29 |
|---|---|---|---|---|---|---|---|---|---|
| live | 105 | 123 | 134 | 139 | 135 | 141 | 129 | 138 | 140 |
| resident | 232 | 334 | 408 | 419 | 435 | 442 | 435 | 420 | 428 |

From the tenth minute on, live memory stayed between 128 and 146 MiB, over more than 50,000 entries. It climbs by about 2 MiB a minute, and mostly falls back at the fifth, which is how often
the state machine forgets old replies and written keys. Both have a bound. So there is no leak at this rate. The first run had ten times the changes, and that rate was not repeated.

## What breaks no promise

| what was seen | what was run | why it is no bug |
|---|---|---|
| Dead values fill the disk cache, a restart empties it, and a cold start is slow. | With 8 MiB of memory and 64 of disk, 400 rounds of a write and a scan loaded 809 MiB, and wrote 2,652 to the disk. Every answer was right, and the folder never passed 64 MiB. The cold start was not timed again. | The cache keeps its bound (P69), and changes no answer (P16). [Scaling](../docs/scaling.md) has the advice. |
| A cache disk that takes 4 s for each read slows a scan. | A scan that took 2 to 10 s took 103, with 28 hits, and was right. A second had not ended when we stopped it, some minutes later. A `statement_timeout` of 2 s ended a smaller one in 2.0 s, and a write and a small query then took 0.1 s. | Each read ends within five seconds (P50), and a fault may cost time (P2). [Deploying](../docs/deploy.md#when-a-statement-is-stuck) has the advice. |
| A `Bind` of over half a share can time out. | With a share of 2 MB, six sessions each sent a statement of 300 kB, and then 1.3 MB of parameters. Two succeeded. The others were refused in turn, one at each timeout, and the same request succeeded afterwards. | The refusal is `53000`, and the node recovers (P68). It is among [the limits](../docs/sql.md#limits). |
| The collector spares all that a stranded rebuild may need. | A delta node was wiped, and started without the store. Reads, writes and checkpoints went on, and the bucket grew from 23 objects to 71 in 90 s. They were gone within 10 s of mending the link, and in another run within 10 s of stopping the node. | The node says what is wrong (P63), and collection resumes once the fault ends (P59). [Deploying](../docs/deploy.md#replace-a-machine) has the advice. |
| A greedy role leaves too little for another's large query. | Beside one role's idle cursors, joins that had succeeded alone got `53000`. The largest succeeded when it had been retried for four seconds. | That is the refusal of P68. [Security](../docs/security.md#what-is-not-protected) says so. |

The other entries under [what is not bounded](../docs/architecture/memory.md#what-is-not-bounded) were not run.

## The work that CI refused

`d7c293c6` is the whole tree that followed `1cfe6aed`, mostly speed work. CI refused it, so it is in the history and not in the tree. It has joins that spill, MySQL's cascades and XA,
value indexes, and a fix of F-112. Its journal has the measurements, and names A-205, A-206 and A-208, which have no case here. A-220 there is G-17.

## Reports with no case yet

Z-7 is some lesser faults of the console: its parallel requests use up a `CONNECTION LIMIT` of 2, its list of the slowest queries leaves out cancelled ones, and a refresh loses the keyboard's focus.
