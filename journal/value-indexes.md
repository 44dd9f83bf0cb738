# Value indexes, which did not pay

## The problem

At 2 billion rows, [the largest cost that rollups leave](the-model-run.md#where-a-dashboards-cpu-goes) is the scan for the bin that a range cuts. It keeps a few hundred rows of every block. In a profile,
the pass over the amounts was over a third of it.

## The options

Only the last was built. The sizes are arithmetic, for 2 billion rows.

| option | against |
|---|---|
| Rollups by exact amount and day | About 5 GB more on each of two holders, and as much again in each save. |
| A narrow copy of each block, sorted by the amount | About 15 GB for a week, in caches that were already too small. |
| A code of one byte for each amount | It is still a pass over every row. |
| **An index for each cached vector, which lists its rows by the leading bits of their values** | It takes two bytes a row, and every block is still visited. |

A node made such an index after 4 to 19 passes that it would have spared. With it came a way for later filters to test only the rows that were left. The code is `1469751a`, which `84bd7545` reverted.

## Measured

One query node with two threads scanned 50 million orders, on a busy machine. These are its milliseconds of CPU for a query, as the median of 20 after 25 others, in three alternating runs.
**The comparison is unfair to the index,** because its build had only `scan`, `part`, `store` and `core` optimised. The last row uses neither change, and shows little of that.

| filter | without | with |
|---|---|---|
| A platform, and a cut bin | 44, 40, 41 | 53, 50, 56 |
| One player | 16, 14, 14 | 17, 18, 23 |
| A game and a status, and then a time on the rows that are left | 59, 64, 51 | 98, 89, 115 |
| A platform, and half of the amounts | 60, 50, 57 | 47, 45, 57 |

No whole query gained. By a profile of the scan's own loops, the index would at best spare a sixth of the cut bin's scan.

## Wrong guesses

- **Fewer bytes were taken to mean less time.** A pass over a vector takes about 2 ns for each cache line, and a row that is tested singly took 13. So singly pays only for well under one row in six lines, where the code chose it
  at one in two. It did not prefetch, which is the first thing to try.
- **The two ends of a range were taken to be one filter.** In a cached plan they behaved as two, each too wide for the index. So the first version never used its indexes, and made them again and again. Its test
  had counted only those that were made. A scan without indexes may likewise make two passes there.
- The rest of such a scan is the visit to each block, which no index inside a block can spare. As [before](what-was-still-scanned.md#wrong-guesses), 0.2 ns probably needs a cut bin that visits none.
