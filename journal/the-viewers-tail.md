# The viewers' tail

## The problem

At full size, with three views declared, 10,000 viewers waited 91 ms at the median and 810 at p99. The run passes under 500. A reader waited 81 ms on average for its rollup to reach
its snapshot, although a step took only 17.6 ms at the delta and 9.2 to gather. Silt had also built two rollups of its own in the measured 30 s.

## What a reader waited for

These were found by reading the path beside that run's counters.

| cause | change |
|---|---|
| The delta read a call's eight tablets one after another, and waited for each one's lock. Apply holds each about a tenth of the time. | Four threads share the tablets. |
| The call was a bulk one. It shared a connection with fetches of up to 32 MiB, and a replica that lagged was waited for 325 ms. | A small call on a lasting stream, hedged after 25 ms. A bulk call brings only what did not fit. |
| The feeder read its own dead rows before it asked the owners that came after it in the list. | It asks them first. |
| Only two steps ran at once, so one slow step made the next ones large. A new rollup that was catching up took one of the two places. | Up to eight, each begun 4 ms later for every one that is running. |
| A save or a copy that was first to want a step ran it on the threads of scans. | Steps always run on the threads of small queries. |
| A build had half of each node's cores, in the scans' own queue. Four nodes on one machine thus had twice its cores. | Builds run at the lowest priority, and Silt's own on a twelfth of the cores. |
| The advisor took a second rollup's feed to be free. | It pays for each column that it adds. |
| A tile bound a logical plan that it never used, which was 5% of its CPU, and woke its connection up to three times. | The plan is bound when it is needed, and the columns go with the rows. |
| A node read its new copy after one round of catching up, when it was still as far behind as that round had taken. | It goes on asking another holder until the copy is within 50 ms. |
| A slice tested every block of a run, and sorted the same few words once for each run. | It skips earlier periods by a search, joins equal lists once, and prefetches small blocks. |

A small run of the old build, whose metrics were read each second, bore out the second cause. One replica took over 250 ms for one call, and 207 readers waited as long. Another 21 did two seconds later, on a node that had just taken a copy.

## What they gave

These are runs of `--run viewers --views` for 8 + 15 s, with 5 million orders, 60,000 changes a second and 1,500 viewers. The builds took turns on nine cores of a machine whose load was 60 to 190.
The last run came ten minutes after the others. Every replayed answer was right.

| | old | new |
|---|---|---|
| viewers' p50, ms | 34, 40, 36 | 29, 29, 25 |
| their p99 | 374, 94, 137 | 108, 73, 73 |
| a reader's mean wait for its rollup | 37, 23, 23 | 18, 16, 15 |
| a step, at the delta | 7.5, 8.2, 7.6 | 6.2, 5.5, 5.1 |
| a step, gathering | 5.8, 5.5, 5.2 | 4.4, 4.1, 3.7 |
| steps a second | 106, 108, 110 | 120, 126, 126 |
| the query nodes' cores | 2.97, 3.12, 3.10 | 3.04, 2.88, 2.98 |
| a snapshot, which no change touched, ms | 5.5, 7.0, 6.3 | 5.3, 4.9, 4.4 |

- **The changes were not timed one by one,** and the last row suggests that some of the gain is the machine's. [Performance](../docs/performance.md) has the runs at full size.
- **The CPU hardly fell.** No part of a tile stands out. A quarter of it, on an idle node, is putting threads to sleep and waking them.
- To answer a tile on its connection's thread would save much of that. It was not built: a user's expressions would run beside the heartbeats, and after a stall hundreds of tiles would queue ahead of acknowledgments.
- What a build now costs readers and writers was not measured.

## With nothing declared

The scans swamp the fleet at once, and the advisor has to work in the middle of that. Each row is one run with the same stream and viewers, at a load near 200.

| build | orders | the first three rollups, and when | outcome |
|---|---|---|---|
| old | 10 million | the viewers' statuses, then proposals for the markets and for rare shapes of the analysts | Still swamped after 125 s. |
| new | 25 million | the viewers' statuses, markets and coupons, at 16, 36 and 85 s | The backlog was gone at 110 s. In the last 5 s the viewers' p99 was 55 ms. The run failed, since its measured time began at 100 s. |

The first run's log showed three faults, which are mended.

- A rare query whose keys included a crowd's took the credit for the crowd. Its further keys must now bring in a sixteenth of what its group has paid.
- It did so even after a rollup had met the crowd. A demand that has fallen silent since the last build no longer counts.
- A node whose proposal lost to another node's forgot its demands, and had to learn them again.

A crowd also counts as recurring after 5 s, and not 30. A demand that was declined is weighed again once it has paid four times as much, and not after ten minutes.

Two faults remain.

- **The advisor counts only the rows in files.** The first run never proposed a rollup for the coupons, most likely because its whole day lay in the delta. That is why the second had more orders, so the two do not compare.
- **A build is slow in a swamped fleet,** because it gives way to the scans that it would end. Up to 49 s passed between two proposals. More threads while the node is saturated might mend that.

## The headline

A `full` run of `1cfe6aed` had made no rollup after 20 minutes. So the advisor does not cause the slow spell near the stream's 80th second, and it does not shorten the p99 either.
[By its costs](serving-rollups.md#the-advisors-costs) rollups would take more CPU there than they save, and we did not lower that bar.

Where a table has rollups, a reader used to wait at least 40 ms for one that lagged. Now it scans at once if its scan has at most 4 million rows and is quicker than recent waits have been. Such scans may take
a thirty-second of the cores for each rollup, so a crowd goes on waiting. This rule was not timed.
