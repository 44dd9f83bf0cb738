# Who gives way when queries want more than the cores

## The problem

Large queries shared one pool of threads, and a coordinator admitted two for each thread, in order of arrival. Each gave up its permit
after half a second, so that a slow client could not keep others out. That had two consequences.

- A role that sent many long queries filled both the pool and the queue. Other analysts' tiles waited behind them.
- Under overload every query outlived its permit, so the number running had no bound, and nothing was ever refused.

## The options

| option | why, or why not |
|---|---|
| Choose a query's priority from its estimate. | The estimate knows the rows that are scanned, but not what is done with each. It also says nothing of a crowd of medium queries. |
| A scheduler of our own, with a run queue for each role. | DataFusion's operators spawn Tokio tasks, and one call can run for hundreds of milliseconds. Only the kernel can interrupt that. |
| A pool at the kernel's lowest priority. | On a machine that is busy with other programs, a long query would then hardly run at all. This was not built. |
| **A feedback queue of two levels** | Every query starts as ordinary, and is demoted by what it, its connection or its role has really used. |

A task cannot change its Tokio runtime, but its future can be moved. A wrapper notices that the query has been demoted, spawns the inner future
on the other pool, and waits for it there. That pool's priority is only one step lower. Its threads also sleep between tasks while ordinary work
needs the cores, which does not depend on what else the machine is running.

A permit is now given up early only while the cores are not saturated, since that is what shows that the query is waiting for something else.

## What it did

These ran on VMs of 8 cores that did nothing else, with four query nodes and optimised builds that have assertions. The same build was run with
`engine.demote_after=0s` between two runs with the default.

```
silt bench --orders 20000000 --rate 40000 --sources 64 --tables 20 --reuse off --dashboards 3 --run hogs --warm-up 10 --measure 75
```

The figures are the p50 and the p99 of tiles that read an hour or less, in milliseconds. Each part has about 180 of them, so a p99 is nearly the worst.

| | undisturbed | beside one connection | beside a role of 32 connections |
|---|---|---|---|
| with demotion | 40; 133 | 47; 146 | 47; **298** |
| without | 42; 170 | 45; 152 | **1,353; 4,705** |
| with demotion | 33; 157 | 37; 130 | 50; **526** |

The stream was held in all three. **One connection never needed this:** the pool for small queries and the kernel already dealt with it, and in the first run
the worst dashboard beside it was 1.8 s with demotion, against 0.45 s without and 0.26 s in the third. **For a role the median is within twice the usual, but the p99 is not.** Our
guess is the first second, before the role has used enough to be noticed; we did not check when the slow tiles fell.

The role's queries also filled the operators' memory, and a few tiles failed with `53200` in every run. Demoted queries now stop at three quarters of
that memory. The runs above were made before that change.

With 15 million orders, such a machine answered 39.6 dashboards a second when saturated by `--at-once 6`. Offered 80 a second, another answered 38.5 and refused
1,399 tiles, with the stream held. The benchmark's driver has only 450 connections and sends refused tiles again, so most of the excess waited in the driver.
With `engine.max_queue_wait=500ms` it refused 22,268 and answered only 29.1 a second, because **a query is refused only after it has been planned,** and a client that retries
at once makes that add up. Refusing by the shape of a query, before planning it, would be the next step.

## What a real fleet then showed

Giving up permits while the cores are idle was still too generous. On [eight VMs that had lost a node](morning-rush.md), queries waited for
their caches to be filled, so the cores were not saturated, and up to 713 ran at once. The fleet did not recover in 100 s. A query now gives up its permit
outright only if it is waiting for its client. Otherwise it takes one of a second kind, of which there are eight for each core. A unit test shows that
bound, but **the run on VMs has not been repeated with it,** so we do not know that it is enough for such a fleet to recover.

## The first seconds of a crowd

The guess above was right. With the same command and query nodes of 3 GiB, the worst dashboard took 1.7 s in the first 5 s beside the role, and at most 0.4 s after that.
A role took 0.7 s to be noticed. Each of its queued tasks then had one more turn among the ordinary ones, since a query was reviewed only after it had run.

A role is now judged by its last tenth of a second, and stays demoted for 3 s, so that resting does not clear it. While one is, every task is reviewed before it runs. These are one run each, with one seed, on nine cores of a busy machine.

| ms | small tiles' p50 and p99, undisturbed | beside the role | dashboards' p50 and worst in its first 5 s |
|---|---|---|---|
| before | 38; 124 | 49; **866** | 397; 1,658 |
| after | 35; 149 | 47; **407** | 90; 1,863 |

**So `hogs` still fails,** since 298 ms were allowed. By our reading, what is left is the crowd's very first turns: time is counted only when a turn ends, and by then they have taken every thread for large queries.
Running small assignments on the threads for small queries is the next thing to try. None of the 32 queries ended within its 25 s in either run.
