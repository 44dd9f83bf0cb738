# What the full size showed that small runs had not

**The problem.** Shared snapshots, lasting streams, copies of files, rollups and folds in steps were each timed with about ten million orders, on a machine whose load
was several times its cores. Waits meant little there. These runs are of a release build of `ab2537f8`, on an idle machine with 32 AMD EPYC cores. Waits are in milliseconds.

**The stream alone,** with `silt bench --size quick --orders 3000000 --dashboards 0 --warm-up 5 --measure 15`, in three alternating rounds. Other tenants of the host disturbed the first round.

| `log.commit_delay` | acknowledgment p50 / p99 | the log's cores | all nodes' cores |
|---|---|---|---|
| 4 ms | 25 / 463, 15 / 32, 17 / 38 | 1.8, 1.4, 1.6 | 7.2, 5.1, 5.6 |
| 1 ms | 14 / 26, 11 / 37, 14 / 42 | 2.2, 2.2, 2.4 | 6.5, 6.2, 7.0 |
| none | 13 / 26, 11 / 24, 13 / 38 | 2.3, 2.3, 2.4 | 6.9, 6.4, 6.9 |

So the delay is only 4 ms of an acknowledgment, and saves over a core. The guess that it had become most of the wait was wrong.

**With dashboards,** once each, with `--size quick --warm-up 50 --measure 50`. Every answer was right.

| run | seed | dashboard p50 / p99 | acknowledgment p50 / p99 / worst | cores: query, delta, log | GiB | counts |
|---|---|---|---|---|---|---|
| default | 791198260 | 69 / 219 | 21 / 259 / 606 | 5.4, 3.8, 1.6 | 33.1 | yes |
| a delay of 1 ms | 2634449583 | 85 / **6,305** | 20 / **6,206** / 7,048 | 7.0, 4.8, 2.1 | 38.6 | **no** |
| `--run viewers --views`, for 30 + 30 s | 98389151 | 115 / 407 | 38 / **1,079** / 1,468 | 14.4, 3.5, 1.6 | 34.7 | **no** |

- The median acknowledgment had halved, but its tail was worse than the release's in all three.
- In the second run Silt had made rollups of its own, and the query and delta nodes took 2.5 more cores for no gain. While writes stalled, five kinds of tile stalled with them, and the others took at most 483 ms.
  Readers of rollups waited 1.2 s on average.
- The 10,000 viewers had a p50 of 87 and a p99 of 541. A reader waited 65 ms on average for its rollup to reach its snapshot. The three views were built in 3.7 s, and took 218 MB.

**A scare that did not repeat.** One comparison had shown the p99 of an hour's tiles a quarter longer than the release's, and the load 7 to 11% slower. Three more alternating runs of `0ea95f3a`
and `c04aac33`, which precedes the changes above, gave 341, 204 and 205 against 176, 140 and 166, and 830, 894 and 890 thousand rows a second against 831, 855 and 881.
The release's own dashboard p99 was 476, 546 and 203 there. A p99 of 250 dashboards is its third worst, and says little by itself.
