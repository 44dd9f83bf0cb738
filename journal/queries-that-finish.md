# Queries that finish when memory is short

**The problem.** Joins [had learnt to spill](joins-that-spill.md), but [an audit](audit-rounds.md#the-twenty-first-round) still saw `53200` "in a function's result" three times. Aggregates and broadcasts gave it too.
And of ten large joins and aggregates that began together, eight got `53000`.

## Memory that could have been spilled

An operator gives way only when it next asks for more. An exchange may take a query to three quarters of its limit, and each task's functions ask for three copies of a batch. So whichever came last was refused, though most of
what the query held could spill. That fits the audit's 126 to 132 of 144 MiB. It is from reading: eleven runs of that shape on the old build, on a node with no other client, did not fail. `zones.py --tenants` has since passed once.

| option | |
|---|---|
| Make spillers give way when another operator asks | Not built. DataFusion's pool cannot call back, and a function cannot wait. |
| Let spillers hold less | Not tried. It only moves the edge, and spills more. |
| **Judge a request for a batch or two by what cannot spill** | Chosen. The query may pass its limit by half until the others next ask. Its account already allowed twice the limit. |

## Aggregates

DataFusion's last step sorts what it spills. It then merges under the reservation that the pool tells to spill, and there a refusal is an error. Sorting was also over 40% of the profile of `distinct_strings`.
So a full table is now divided by hash, with the join's code. If a table has not made its states a quarter fewer, the rest go to their buckets unmerged.

The estimate of groups knows nothing of short texts or expressions, so it does not choose this operator. Any plan that reads over 65,536 rows has it.

## Several at once

| option | |
|---|---|
| Always spill when crowded | It was taken out in `78b8c10c`. A small join then writes all of its large side, and idle cursors keep those files. Now only a query that has built on an eighth of the budget does, and each role has a share of the folder. |
| Wait inside the operator | Not built. It would hold memory on one node while it waited on another. |
| One restarted query at a time | Not built. A small join would wait behind an hour's. |
| **Give all back, wait for a claim of twice as much, and start again** | Chosen. It waits only while the holders advance, so idle cursors still bring `53000`, and are still ended for it. |

## Broadcasts

The library keeps a broadcast's rows in memory without asking, and a worker puts its own operator there, so ours cannot take its place. A task now fails once they pass half of the limit, and the query starts again with its joins shuffled.

## Measured

One node with three threads, on three cores of a machine at a load of about 120. A row has about 230 bytes. A fifth of one side has one key in the inner and full joins. These are seconds of CPU from one run each, and each count
was right. "Before" is a release build. "After" had assertions, and its joins' planner and pool were unoptimised, so the rows show what finishes and not which is quicker.

| rows on a side | the node's budget | build | inner | full | anti | distinct | `EXCEPT` | ten of them at once |
|---|---|---|---:|---:|---:|---:|---:|---|
| 700,000 | 48 MiB | before | 2.7 | 2.7 | 2.5 | 3.2 | 4.0 | 2 answered, and 8 got `53000` |
| 700,000 | 48 MiB | after | 3.4 | 3.5 | 3.2 | 2.4 | 4.0 | 10 answered, in 47.9, with 6 restarts |
| 2,800,000 | 24 MiB | after | 25.4 | 19.3 | 21.3 | 14.6 | 24.9 | not run |

In the last row a side is 27 times the budget, which is 3/8 of a node's memory, so it stands for ten times a node. A row costs about 1.6 times as much there, with half of the memory. A real node of 1 GiB was not tried, for want of disk.

Each of the random tests of the aggregate, of the ranges of texts and of quotients caught a planted fault.

## The test that failed once

`queries_whose_exchanges_spill_come_to_an_end` usually ended quickly on the old build, because its queries crowded each other out. In one round of three, two went on, and got `57014` after 60 s. They had used 11 s of CPU, and need about 12.
So it was no hang, but a limit on time on a loaded machine. The first failure's message was not kept, so that is only its likely cause. The test now finds a hang by `engine.stall_timeout`. Another model found that as strict for a deadlock,
but noted that it no longer bounds a query that computes for ever.

## Rows between nodes

A search for orders that could fail the tests of spilling found two, both by reading.

- The buffers of streams and the rows of a broadcast take memory without asking, and counted as memory that cannot spill. How much they hold depends on which node runs first. An abandoned broadcast can also
  stay on a worker for some hundreds of milliseconds after its query has started again, since the coordinator waits only for its own memory. Either could get a join `53200` for its first batch.
- The error read what the query holds and what the node holds at two moments, while other tasks ran. One test compares the two. They are now read under one lock.

| option, for the first | |
|---|---|
| Give a restarted query a new pool on each worker | Not built. Its old run would count as another query, so one query could hold twice its limit. |
| Wait until the workers have given everything back | Not built. Their answers do not say how much they hold, and a subquery may keep the pool alive. |
| **Count neither against working memory** | Chosen. Both still count against growth, and against the node. |

Neither was seen to happen. At a load of 90 to 220, the build before this change answered all of 42 joins whose broadcast was too large, 72 spilling joins on two nodes, and 45 large queries run five at a time.
The tests of resident size have room: of the 256 MiB allowed, a spilling join of 15 million rows took at most 72, and a star of 30 joins 20.

## A distinct count beside a function

`count(DISTINCT x), max(upper(x))` got `53200`, and the cause was wider than that example. DataFusion turns a lone distinct aggregate into groups, but not if any call has an alias, and a call gets one whenever a function in it
is respelled. So even `count(DISTINCT lower(email))` alone kept one set, which one thread merged. A rewrite now moves the aliases above the aggregate. It takes only a count of texts with extremes beside it, because
floats, intervals and rows have other rules for equality, and a sum in two steps can overflow where the whole does not.
It [costs 1.2 to 1.9 times the CPU](everyday-queries.md#sums-of-quotients) where the set would have fitted. The time that it may save on many cores was not measured.

## What is left

- A small table that is joined inside the scan does not spill.
- A distinct aggregate that no rewrite turns into groups keeps its set in memory, as in `SELECT count(DISTINCT x), count(*), max(x)` of texts.
- Aggregates over sorted rows, and grouping sets in one step, still spill in DataFusion's way.
- A claim is made only on the coordinator, and claims are not served in order.
- A join that is alone still spills at half of its query's memory, since DataFusion copies the build side once.
