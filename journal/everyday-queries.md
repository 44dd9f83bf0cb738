# Everyday queries

Off the benchmark's tiles, Silt took 2.7 times as long as DuckDB, and 12 times at worst. Two medians in one query timed out on a node of 4 GiB.

**It now takes 1.27 times as long on one node and 1.60 on four. Both miss their aims, of under 1.2 and under 1.6.** On one node, 18 queries of the
kinds that fell off cliffs are all within 2.6 times at 10 million rows. They were not run at 100 million.

## Method

`make everyday` gave these figures, with 10 million sales on nine cores of a busy machine. Each is the median of three runs, and every answer was checked. The builds were
run once each, and not alternately. DuckDB's own times moved by up to two times between runs, so only large differences mean anything.
*Before* is about `1cfe6aed`. The *first build* has every change below but the last two. *Final* is `8d627ef4`, built with assertions, which also check the order of each window's input.

| geometric mean of Silt's time over DuckDB's, and the worst | before | first build | final |
|---|---|---|---|
| 14 ordinary queries, one node | 2.73; 12.5 | 1.27; 6.3 | 1.27; 4.7 |
| the same, four nodes of 4 GiB | 3.10; 9.0 | 1.60; 9.6 | 1.60; 10.1 |
| 18 cliffs, one node | 2.30; 11.2 | 0.85; 11.2 | 0.87; 2.6 |
| the same, at a million rows | | | 1.11; 4.0 |

The final means include an export that other work took from 964 ms to 248.

## Each change

Times are milliseconds on one node, before and in the first build. The changes were not built one by one, so each row names a query that mostly depends on it.

| change | query | before | after |
|---|---|---|---|
| Drop outranked rows before the exchange and the sort | `top_per_group` | 3,030 | 52 |
| Plan `DISTINCT ON` as such a window | `latest_distinct_on`; `latest_of_few` | 11,927; 3,464 | 468; 156 |
| Compute windows by columns, and sort all held rows at once by the bytes in which keys differ. These two were not timed apart. | `window_lag`; `sessions`; `moving_average` | 1,363; 2,853; 1,129 | 363; 714; 339 |
| Collect values in vectors, select and do not sort, on all cores | `percentiles`; `product_percentiles` | 247; 3,022 | 75; 306 |
| Find a JSON member by its quotes and brackets | `json_fields` | 627 | 124 |
| Stop hashing rows that do not repeat | `distinct_strings`; `string_groups` | 2,936; 833 | 396; 571 |
| Keep a text searcher between rows, and ask for memory less often | `text_functions` | 993 | 371 |
| Give quotients all nine cores, and not five | `money_ratio_filter` | 218 | 153 |
| The same for floats, with a shorter step for a deviation | `float_sums` | 102 | 55 |
| Let a float's aggregate stand beside distinct counts that get a scan each | `distinct_counts` | 585 | 155 |
| Divide 64-bit numbers in one step: 19 ns and not 49 in a loop of its own (first build, then final) | `money_ratio_filter` | 153 | 87 |
| Do not hash a day's groups again, and count a computed key as many values (likewise) | `daily_customers` | 1,317 | 163 |

**Why two medians timed out.** The scan told the query how wide its partial groups were, and a group's list of values is hundreds of kilobytes. So the query started again with
batches of a few rows. DataFusion's `array_agg` also goes through all its batches whenever it is asked its size. We found this by reading the code. Lists are no longer noted,
and two medians of 2 million rows on a node of 4 GiB take 0.19 s, where they were cancelled at 15 s.

## Options that were not taken

- **DataFusion's `PartitionedTopKExec`** keeps a heap of rows for each group, in place of the sort, and we saw no way for it to spill. Ours only filters by 64 bits of the first key, so it can give
  up at any time and the sort still decides. We did not time DataFusion's.
- **A visitor for `serde_json`** would have avoided the map but still checked each value. Stored JSON is known to be valid. It was not timed.

## Wrong guesses

- Choosing a number's first digit group without a branch was slower: 27 ns against 19.
- Giving a funnel's counts one grouping first made it slower, 1,064 ms against 547, because the one scan got fewer threads than the two had. With the new estimate it takes 320.
- A cold scan once took 48 ms. The folder had been queried before, so the node had loaded those columns as it started. The tool now times it only on new data.

## What is left

- **Ratios of money** take 4.3 and 4.7 times DuckDB's time, which divides floats. A comparison could try floats first, and divide exactly only near a tie.
- **On four nodes,** distinct strings take 10 times, string groups 6, and daily distinct counts 4.9. The likely cause is that their groups are estimated as few, so one node merges them all.
- **On four nodes of 4 GiB, `product_percentiles` gets `53200` on `8d627ef4`, where it took 3.1 s before.** Probably one node merges all 20 million decimals. `two_medians` went the other way, from `53200` to 156 ms.
  It still fails on `13df1255`, where lists grow by half and a query may take three quarters of the memory for queries. An untried remedy is to choose the number of mergers by the values that are collected, and not by the groups.
- **The cold scan** was not changed, and takes 0.4 to 0.5 s, or 0.9 s on four nodes. By its code it waits once for footers and once for each 128 MB of vectors. Its waits were not counted.
- Frames with a `RANGE` offset, and aggregates with an `ORDER BY`, still go row by row.
