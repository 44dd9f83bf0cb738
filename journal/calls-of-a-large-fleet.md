# The calls of a large fleet, and the next morning rush

## The problem

[Two hundred saturated nodes](morning-rush.md#capacity) called the delta 35,000 times a second, two of its four nodes fell behind the log, and the fleet answered 14.4 times the dashboards of eight.
[Tails now come in one call](where-a-tile-waits.md), but there was still one for each task. So the calls followed the queries times the size of a replica group, and the delta does not grow with either.

## The options

| option | why, or why not |
|---|---|
| The coordinator sends the tails with each task | It does not know what each worker has. It would send too much, or need a further round trip, and the calls would still follow the queries. |
| Push | [Set aside before](where-a-tile-waits.md#push-or-pull): it takes more messages than the calls that it saves. |
| Merge the calls that are in flight together | A worker has a task every 15 ms, and a call takes 1. They would seldom meet. |
| Merge calls on a fixed beat, in the delta's client | Small fleets would wait too. And each query would still have its own questions in the call, which are most of the cost. |
| **A budget for the whole fleet, and past a node's share, one round for all its tasks** | A round asks once for each value, as following does, so its cost follows the stream. Within its share a node is as it was. |

The budget is 5,000 a second. So 4 nodes may each call every 0.8 ms, which they never do, and 200 every 40 ms. **The price is that wait:** on 200 busy nodes a tile waits for the slowest turn of 25 workers, so for nearly 40 ms.
Its median there was 180 ms. Following draws on the same budget, and only on what the queries leave.

A value that is not cached at all is fetched at once, outside the budget. There are about as many of those as new chunks. Each query also still lists each table that has changed, which is two calls or so
where its tasks made twenty-five. No two queries of one coordinator are close enough in time to share that.

## What it did

Three nodes spread each scan of a small table, beside one writer of uneven keys. The budget was off, or 15 a second so that turns were 200 ms apart. These are three alternating runs of 7 s, with a build that was not optimised,
so only the counts mean anything. Every answer was checked.

| | queries a second | calls for tails a second | listings a second |
|---|---|---|---|
| No budget, 2 clients | 48; 49; 44 | 127; 90; 82 | 49; 51; 45 |
| No budget, 12 clients | 90; 100; 84 | 140; 113; 104 | 64; 73; 65 |
| The budget, 2 clients | 10; 10; 10 | 18; 18; 18 | 11; 11; 11 |
| The budget, 12 clients | 60; 58; 59 | 18; 19; 18 | 39; 39; 40 |

Six times the queries made no more calls. The price shows too: a client that waits for each answer gets one for each turn. With the default budget those three nodes would never have waited.

## The reader's own zone

Calls went to a tablet's two replicas in turn, so with three zones two thirds of the bytes crossed one. A third of the readers have no replica of a given tablet in their zone, so a third still do. That is by arithmetic. A test counts the calls.

## What else grows

These were counted in `elastic` on one machine, at two dashboards a second.

| query nodes | 2 | 8 | 24 | for each further node |
|---|---|---|---|---|
| heartbeats a second | 35 | 64 | 141 | 5 |
| polls for edits, and checks of the leader's term | 135 | 215 | 360 | 10 |
| open files on a query node | 96 | 124 | 202 | 5 |

So 200 nodes make about 3,000 such calls a second, spread over the log's three nodes, and each has about 1,100 open files. Only the connections grow with the square of the fleet. None of that was changed.

## The next run

**The questions that only many machines can answer:**

1. Do eight nodes keep a p99 under 3 s while they lend gigabytes to fifty, and after one of them is killed? On one machine a share is tens of megabytes, lending takes no link, and joiners take the cores of those that serve.
2. Do 200 nodes answer 20 times the dashboards of 8, now that the delta's calls are bounded? Processes that share cores gain nothing from being many.

[`tools/rush`](../docs/benchmark.md#on-many-machines) has every step. Run `--fleets 8,58,8` first, and add the other machines only once that passes. The machines are those of the last run, with three more to load from.

Rehearsing it showed two faults in the measuring itself.

- **`elastic` could hardly have passed on many machines.** Its faults are dealt by the clock, after the minute that a change may take, and so fall in the middle third of a phase. That third must be within twice the last one,
  and a paused node costs its clients 1.5 s. All three phases of the rehearsal failed so, and nothing else did. On one machine the faults follow the change at once, in the first third, which is not compared.
  So dashboards that are due during outside faults no longer count towards the steady level. They still count towards the 3 s.
- **`capacity` gave large fleets half the load.** Eight nodes had a dashboard each at a time, and 200 had one for every two. The 200 were about 30% idle, which we had put down to the delta alone. Each node now has one.

The steps were then rehearsed one by one, with 2, 5 and 2 nodes and phases of 90 s. One condition was still missed: the steady level after the shrink, with 483 ms and then 217. So short a third has only a few dozen dashboards.

**A third question goes with that run:** where does the time go at a billion orders, in the load, in each change of size and under steady dashboards? One machine has no network, and its processes share their cores, so it cannot say.
