# A rollup's cells: sorted runs of narrow columns

## The problem

The first rollups were persistent maps of boxed groups. A group took a few hundred bytes, a counted value about a hundred, and a reader could only have all of them.
A dashboard's rollups have from ten to tens of millions of cells, take 650,000 signed rows a second, and are read by one game and one window at a time.

## The options

| option | why not, or what it gave |
|---|---|
| A tree of columnar leaves, copied on write | Not built. A few thousand scattered changes touch most leaves, so each version would copy most of the rollup. |
| Runs with masks of superseded cells, as tables have | Not built. A reader would see each key once, but every change would need a look-up in every run. Upkeep is paid far more often than reads. |
| Cells as the scan's vectors, under a real `ScanExec` | Designed, and dropped. The fused operators would have come free, but a holder on another node must add a slice up by itself anyway. Vectors also have unsorted dictionaries and take eight bytes for an hour. |
| **Runs that are only ever added, with codes that sort as their values do** | Built. One routine sums rows, merges runs and answers readers, and sees only small integers. |

Since runs commute, a half-done merge is itself a version. So there is no background task with a second copy, and a merge can stop after any block.

## The roofline

A cell of four keys and three measures is 18 bytes. To sum or merge one takes about 25 passes over arrays in the second-level cache: two to four for each column, and
six to nine for the radix sort. About twelve of them scatter or gather, at a nanosecond or so each, so the floor is about 15 ns for each time that a cell is rewritten. A read is one pass
for each key and one scatter for each measure: 0.3 to 3 ns.

## What each change gave

`examples/measure_cells.rs` builds from 10 million rows with Zipf keys, and then takes changes to the last week. It ran on one core of a machine whose load was over 100, so single
figures vary by half. These are medians of three runs, in which the versions ran side by side. They are nanoseconds a row, to sum and to merge, in runs of 1,000 rows.

| version | game, hour, status: 0.5 million cells | game, country, platform, hour: 6 million | hour, platform, player: 11 million |
|---|---|---|---|
| The first, `8992c052` | 69 + 98 | 101 + 209 | 70 + 397 |
| AVX2 loops, keys unpacked from the sorted integers, a direct table before the hash map | 51 + 64 | 74 + 124 | 44 + 201 |
| Eight runs merged at a time, not four | 51 + 53 | 62 + 86 | 40 + 185 |
| The same, measured again later with Silt's allocator | 42 + 46 | 46 + 91 | 31 + 163 |
| About one block in each step of a merge | 31 + 36 | 45 + 97 | 40 + 154 |
| Sixteen runs at a time, which was not kept | 33 + 34 | 47 + 48 | 34 + 142 |

- In runs of 16,000 rows the first column is 18 + 19 ns, and a rollup of six cells costs 6 ns. A cell takes 18 to 20 bytes.
- **One rewrite is within twice the floor, but a large rollup misses the aim of tens of nanoseconds a row.** It rewrites a change four times on the way down, and three cells of its largest run for each that reaches it.
- The smaller steps gain nothing that can be told from noise. They are kept because a step had grown to eight blocks, which held its thread for several milliseconds.
- Sixteen runs at a time made one game's week of the second rollup 1.7 times slower to read, and gained clearly in only one column.
- Totals that lay together by slot were quicker for a million groups, 95 ms against 131, but could not be vectorised. With a prefetch and Silt's allocator the columns take 58 ms.

| slice | cells visited | time |
|---|---|---|
| One game's week, by status | about 3,000 | 37 µs |
| A week's totals | 3.6 million | 1 ms |
| A week by country and platform | 3.6 million | 8 ms |
| A week by player, in a million groups | 6.3 million | 52 ms |
| Each game's greatest amount of a week, by adding up every cell | 7 million | 183 ms |
| The same, from the ends of each hour's stretch | | 34 ms, and 400 rows for the plan above in place of 1.3 million |

## Sharing the evaluation of identical queries

It was not built. In `viewers`, the busiest game has 17% of 1,000 dashboards a second, so each of four nodes gets one of its tiles every 24 ms. Only queries that arrive before one snapshot is asked
for may share, which is a few milliseconds' worth. By that arithmetic about one tile in a hundred would be saved.
