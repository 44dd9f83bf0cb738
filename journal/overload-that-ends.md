# Overload that would not end

## The problem

Three query nodes of one core were offered three times their capacity in scans. Those that they accepted waited at most 2.7 s. While three views were being
built they waited up to 18 s, and once 156 were queued on one node, although `engine.max_queue_wait` is 2 s. Under five times a mix of scans, reads of views and look-ups, the scans fell from 46 a second to 6.

[Admission](who-gives-way.md) refused a query only if its queue was backlogged *and* the node was full. That had three holes.

## Rollups were charged to nobody

They run on the threads of queries, so a node that did little else seemed to have room.

| option | why, or why not |
|---|---|
| Give rollups an account like a query's | It would count as another role, and so demote the analysts. Accounts also count the time that passes, which a busy machine inflates. |
| Compare the process's CPU time with `engine.threads` | It counts everything, but the threads may be fewer than the cores. A node that only takes writes would then seem saturated. |
| **Meter each task that the pools run, by its thread's CPU time, less what accounts were charged** | It covers planning too, and other programs cannot raise it. It costs two system calls for each poll. |

A unit test shows that 0.8 s of such work saturates a core, and that as much sleep does not. What this gains by itself on real nodes was not measured.

## Fullness flickered

We first took the charging for the whole cause. But a node whose cores seem idle is still full once its permits for waiting queries are gone, so the queue should have had a bound.
It had none, because each query that ends leaves its permit free until the next review, up to half a second later. Everything that arrived meanwhile was let in.

In virtual time, 50 queries a second of about 3.4 s each came to one core that was never saturated:

| a backlogged queue refuses if the node | the slowest answer |
|---|---|
| is full now, as before | 182 s |
| has been full since the queue's head arrived | 19 s |
| **has been full since `max_queue_wait` before that** | 12 s |

The second forgets everything whenever the queue empties. What is left is the half second of arrivals that come before a new queue can be judged.
A node that is slow and never full still refuses nothing.

## Small queries had no admission

The kernel puts their threads first, so a flood of them leaves large queries almost nothing, and then queues without bound.

| option | why, or why not |
|---|---|
| Make the pool for small queries rest | The small ones would only queue for longer. |
| Refuse a query once it is known to be small | Planning is most of its cost, and has been paid by then. |
| Refuse by how long tasks wait for a thread | Other programs on the machine cause that too. |
| **Refuse before planning, while that pool has over half of the cores by CPU time** | It needs a second sign too: large queries are being refused, or over 32 for each core are waiting to start. |

The test's model is one core in virtual time, which can answer 490 small queries and 10 scans a second. It was offered five times both for 30 s, and another role sent five small queries a second.

| | small, a second | scans, a second | the core's time spent on answers | the slowest small query | the other role's slowest |
|---|---|---|---|---|---|
| without shedding | 977 | 0 | 98% | 45 s | 45 s |
| with it | 700 | 5 | 96% | 1.3 s | 1.2 s, and none refused |

Small queries alone, at five times the capacity, waited up to 120 s without it and under 4 s with it. With only 30% of the core to itself, the node shed nothing.

## On real nodes

The three nodes were offered scans again, once, with all of these changes, a build at `opt-level = 1` and a machine whose load was about 80. While the views were built, 201 scans were refused, each within 0.08 s.
The 57 that were accepted took 4.0 s in the median and **9.3 s at worst, against 2.9 s with no build,** so that is still too long. Our guess is that each step of a scan waits for a whole run of a
build's sums, which is 65,536 rows of 60 sums on the same thread. Builds would then have to give way to queries, as demoted queries do.

## Builds give way

The guess was right. The large tasks of a build now run on the threads of demoted queries, and rest as those do. They have no account, so they demote nobody.
A sum that bridges a gap keeps the priority of scans, since readers wait for it. It also has permits of its own, or it would wait for a resting build.

Three nodes of one core were offered three times their capacity in scans for 20 s, while three views of 60 sums were built. The builds were optimised and ran alternately, on a machine whose load was about 65.

| | scans answered | their median, s | the slowest, s | the slowest with no build, s |
|---|---|---|---|---|
| before | 69; 85; 80 | 7.8; 4.3; 5.9 | 14.0; 9.1; 10.3 | 4.9; 4.1; 3.9 |
| after | 267; 283; 174 | 1.9; 2.1; 2.7 | 4.2; 4.4; 7.3 | 4.4; 4.4; 3.0 |

Other tests shared those cores during the last run. `tests/stress/overload.py builds` does the same with one node.

**The price is the build's own time.** On a node that is saturated throughout, it gets as little as a ninth of a core where it had about half. We did not time that. Such a node is the one that an automatic rollup would help most,
but it cannot be helped by refusing two thirds of the scans that it could answer. Shorter runs of sums were set aside: they would shorten each wait, and still leave a build an equal share with every scan.

## Refusals that cost a plan

The model charges nothing for a refusal, but a real large query was planned before admission refused it. `tests/stress/overload.py mix` offers one core five times its capacity in scans of 35 ms, reads of a view and look-ups.
With an optimised build, its answers were worth only **59%** of its CPU time. Planning also took so much of the core that shedding refused a sixth of the view's reads, which cost half a millisecond each.

| option | why, or why not |
|---|---|
| Ask admission before planning every query | Small queries need no permit, and would be refused for the large ones' queue. |
| Mark the cached plan as large | A query with a new constant in its aggregate has no cached plan, and is the dearest to plan. |
| **Remember the text without its literals, if four in a row needed admission** | It costs a hash of the text, and only while the node is refusing. |

These are three runs of each, side by side on cores of their own, with optimised builds. The newer one also has other work on scans, so the count of scans is not this change's alone. The worth is relative to each build's own costs.

| | the answers' worth | scans answered | reads of the view refused | the slowest scan, s |
|---|---|---|---|---|
| before | 60%; 60%; 54% | 259; 268; 266 | 220; 303; 743 | 5.9; 6.1; 6.8 |
| after | 96%; **just under 90%;** 92% | 458; 401; 448 | none | 2.9; 3.4; 3.9 |

So it meets the aim of 90% in two runs of three. With builds that were not optimised, and differed in little else, the worth went from 51% and 49% to 81% and 75%.

## A few clients are no overload

On a starved machine, a node of two threads refused one of [twelve clients](flaky-tests.md#four-failures-after-many-changes-met) that each waited for their answer. It judged by the expected wait alone, and a slow enough node makes
any queue too long. But such clients cannot make a queue grow. A refusal only turns their wait into an error, and they send the query again.

| option | why, or why not |
|---|---|
| Count fullness by CPU time, so that a starved node has room | Twelve heavy queries fill a quiet node too. And a starved node would have no bound on its queue. |
| Always let 16 wait | Under a lasting flood, every accepted query would wait behind 16. With queries of a second, on two permits, that is 8 s where the limit is 2. |
| So many for each core | A large node has that many permits already. It is the small one that refuses a few clients. |
| **Begin to refuse only once 16 statements wait, and then go by the wait alone until the queue has had room for five times its limit** | |

A statement counts once, however many of its subqueries wait. So 16 clients or fewer are never refused for the cores, at any speed. Whoever sets `engine.max_queue_wait` under 2 s wants refusals sooner, and gets one place for each 125 ms.

These are in virtual time, on one saturated core. The clients each send five statements, and the flood is ten queries of a second each second, which is five times the capacity.

| | before | after |
|---|---|---|
| Twelve clients, of 60 statements that take 0.7 s: refused | 39 | 0 |
| The same, if they take 3 s | 45 | 0 |
| A minute's flood: accepted before the first refusal | 8 | 20 |
| The slowest of those | 3.4 s | 8.2 s |
| The slowest that was accepted later | 4.7 s | 4.7 s |
| Answered in all, of 600 | 122 | 126 |

Every refusal is at once, as before.

**The price is the first 16 of a flood,** which wait as long as they take. Nothing was measured on real nodes.

A model then read the tests that have several clients at once and take `53000` for a failure.

| tests | why admission cannot refuse them |
|---|---|
| The autoscaler's 12, the 12 of `edges`, the races, dbt's 8 threads, and the 16 of the look-ups, the contended key and the outage | They are too few. |
| The 30 of `many_scans_of_the_delta_fetch_it_once`, the 40 of K-201, the 40 long statements, and the 60 readers of `delta_calls` | Their queries are small, and ask for no permit. Shedding takes over 32 waiting for each thread, and they run on every core. |
| The 50 cold scans, the 800 writers, the fleet at three fifths of its capacity, and the benchmark's runs | They send a refused statement again. |

A query is also refused if eight for each thread are stuck on the store. That is unchanged, and no test that forbids it has so many.
