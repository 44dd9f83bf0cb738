# One round for a beat, on one thread

**The problem.** The log nodes took 5 µs of CPU for a change, of which deciding entries was about a fifth. The rest follows the number of rounds and messages: two appends,
three syncs and a chain of tasks that wake one another. Each query node kept its own 4 ms, so the leader had two rounds in that time, and a commit waited in both places.

## Rounds

| option | what became of it |
|---|---|
| A longer pause between the leader's rounds | It adds to every commit's wait. |
| Each node sends when its last proposal is answered | Not built. Nodes would fall into step by themselves, but between zones a commit would wait for one and a half round trips. |
| **Nodes count beats by the wall clock** | Chosen. Busy nodes send together, and the leader goes on when as many have come as in the last beat. Only speed depends on the clocks. |

The first version waited half a beat for a missing node, on Tokio's timers, which are up to 2 ms late. With four nodes that each had about one transaction in a beat, one was usually missing, and consensus took 6.6 ms against 3.2.
The leader now waits a quarter of a beat, and both sides use the kernel's timer. A second version let a complete beat go at once, whatever had gone before. Ten nodes with scattered clocks then got three rounds in a beat, so the old limit of two stays.

## Threads

One thread was [twice rejected](one-wait-for-a-commit.md#each-change-alone), because a long entry would hold up heartbeats.

| option | what became of it |
|---|---|
| Spare workers that block until the first is busy | Not built. A blocked worker of Tokio's can strand tasks that it has put off, and one that blocks as it parks stops others from being woken. |
| **One worker, which hands its tasks over before long work** | Chosen. That is DDL, maintenance, an old read set, a large message, or a wait for the state machine's lock. Before, such waits could block every worker. |
| Fewer threads for query nodes | Not done. One thread could not keep up with 60,000 changes a second on a crowded core, and the same threads start every query. |

## Transactions that ran twice

Each checkpoint's edits of the history counted as DDL, so blind writes that had assumed their catalog were run again. The list of such edits is part of how old entries are decided. So commits now carry a flag, and the list grows
from the first entry that has it. Edits of the members joined it too.

In three runs whose nine seconds had such reruns, there were 37 to 79. No run of the new build had any.

## The figures

The runs are [those of the columns](rows-by-column.md#the-figures), with the log in memory. They have the first version of the beats, on Tokio's timers. **The present version has not been timed.**

| | before | beats and columns, four threads | and one thread |
|---|---|---|---|
| log nodes, µs a change | 6.2, 6.6, 6.4 | 5.9, 6.1, 5.7 | 5.3, 5.2, 4.9 |
| syncs a second, on each node | 327, 328, 324 | 269, 257, 267 | 238, 253, 259 |
| context switches a second | 9,900, 9,800, 9,800 | 8,700, 7,700, 9,800 | 3,300, 3,500, 3,700 |
| mean wait on the query node, ms | 3.0, 2.9, 3.0 | 2.1, 2.2, 2.0 | 2.3, 2.2, 2.0 |
| mean consensus, ms | 2.5, 2.4, 3.9 | 3.2, 3.8, 2.6 | 5.6, 4.1, 3.4 |
| acknowledgment p50, ms | 10, 10, 10 | 9, 12, 8 | 12, 10, 9 |

- **The beats should gain more with four query nodes.** With two, the leader had few rounds to save. In one pair of runs with four, syncs fell from 409 a second to 237.
- **One thread saves about 0.8 µs, but consensus was slower with it in every pair.** Its thread shared a core with compilers, so only a quiet machine can say whether that is real. `log.threads` keeps both designs.
- **The aim of 5 ms is not shown.**
