# Plans that fell off a cliff

On schemas other than the benchmark's the scan was quick, but single plans were not. A few hundred rows that were outer-joined to a big
table's primary key read all of that table. TPC-DS took 1.4 times DuckDB's time, and one of its queries ten times. On a wide table, distinct
counts, groups by long texts and dozens of sums took up to 13 times as long.

**TPC-DS now takes 1.18 times DuckDB's time, and no query takes over about 3 times. On the wide table, 18 of 24 queries were within 2 times,
and the rest within 3.6.** Those that miss are mostly distinct counts of sparse or long values.

The figures of *after* are from an idle VM of 8 cores, with three query nodes, the optimised dev profile and one run. Those of *before* are from a
busy machine of 32 cores, where DuckDB gains more from its threads, so they only show where to look.

## Joins

Keys were [transferred](joins-by-key-filters.md) only from filtered tables, only if they were integers, and only if a table had over two million rows.

| what was wrong | what we did |
|---|---|
| A plan with one big table and two small ones was left alone, since such joins run inside the scan. But outer joins do not, nor joins to the big table's own key. | Only a true star is left alone. |
| A small table with no filter was never run for its keys. | It is, if it has far fewer rows than its partner may have values. |
| A filter was judged by the smaller of the two columns' numbers of values, so 300 keys seemed to pass everything. | The estimate stays cautious, but the filter is applied if it could be of use. |
| Texts and UUIDs had no filters. | They are hashed into the same bitmap. |
| Even one key was found by a scan. | Up to 1,024 whole keys go to the key index. |
| Keys stopped at unions, windows, limits and `NOT IN`. | They pass where that is [sound](../docs/architecture/sql.md#narrowing-a-join). A small limit is run once, and replaced by its rows. |
| Tables of a million rows had no filters at all, which was the whole of queries 15 and 40. | The threshold is 131,072 rows. |

A left join of 300 rows to the key of 5 million took 178 to 197 ms with `silt.key_filters = off`, and takes 12 to 25.

## TPC-DS

`make tpcds OPTIONS="--quick --modes auto"` gives these figures. We took the last from another runner with the same defaults. Each query runs twice, and the second run counts.

| | geometric mean, against DuckDB |
|---|---|
| before | 1.44 |
| with the joins above, plans kept by their text, threads by cost, `ROLLUP` in two steps, and `CASE` inside the scan | 1.22 |
| and with a joined table's texts hashed once for each group, and quotients in 128 bits | 1.18 |

We did not measure these changes one by one. Two runs differ by a few hundredths, so the margin under 1.2 is within the noise.

- **`EXPLAIN` alone took a third or more of a typical query's time.** A query that does not fit a generic plan paid, on its second run, for a
  failed try at one and then for an ordinary plan. A plan is now also kept for its exact text. That does nothing for a text that comes once.
- **Silt already used less CPU than DuckDB, but on fewer threads.** A partition had 2 million rows if the groups were few, whatever
  was done with each row. We considered using more threads whenever some are idle, and did not build it, because the benchmark's nodes are often
  idle and its tiles would all have become dearer. The number now follows an estimate of a row's cost, which is one for those tiles.
  More partitions make more partial groups, so some queries now use more CPU.
- **What is left** is mostly a `WITH` query that is computed again for each use, as in queries 4, 11, 14, 23 and 47, at 2.5 to 2.9 times.

## A wide table

It has 5 million rows, a million users with random 64-bit ids, and about 1.5 million URLs of 100 bytes. Each figure is Silt's time over
DuckDB's, as the best of three runs, with reuse off.

| query | before | after |
|---|---|---|
| 60 sums of one column plus a constant | 13.4 | 0.9 |
| 30 sums by region, half of them of a `CASE` | 9.8 | 1.2 |
| `LIKE`, `lower`, `position`, `length`, `split_part`, `substring` and `regexp_replace`, in seven queries | 0.6 to 4.9 | 0.5 to 1.5 |
| the top groups by a phrase, a URL, a user, or a user and a phrase | 1.2 to 2.6 | 0.9 to 1.5 |
| the top averages by a title | 3.6 | 2.0 |
| two distinct counts by 50 groups | 6.9 | 2.0 |
| distinct users; the same by phrase | 2.1; 1.9 | **2.2**; 2.0 |
| distinct URLs; distinct phrases, which takes 10 ms | 4.8; 2.9 | **2.2**; **2.6** |
| distinct users by region; the same beside three other aggregates | 2.1; 7.3 | **3.4; 3.6**, and 2.4; 2.3 without the table that is described below |
| 5 million groups by two integers | 2.5 | **2.4** |

Nearly every row of the slow ones is a partial group of its own, and crosses from one process to another. DuckDB has only one process.

**A hash table of our own** keeps whole keys in its entries, and prefetches them. It took the top users from 2.3 to 1.5. For two keys whose
groups are nearly as many as the rows it was slower than DataFusion's, so it now takes only a lone key. The table above was measured before that change.

**A wrong guess.** We took a text to be long if its minimum or maximum was. But the longest values are not kept as bounds at all, so URLs
counted as short, and got one thread on each node.

## The first query after a load

A star join of a million rows takes 8 to 10 ms warm, but took 167 and 237 ms straight after the `INSERT` that made them. That is not the join. A look-up of one
key in its place took 182 ms, and the join after that took 15. A commit is acknowledged by the log, and the first read waits while the delta
nodes apply it. We did not shorten that wait.

## A second workload

[`visits`](../docs/benchmark.md#a-second-workload) keeps these plans under a stream, with every answer checked. `silt bench --workload visits --size quick --measure 30`
on that VM held 29,000 changes a second, and all 352 answers were right. The median waits were 14 and 16 ms for the anti and outer joins, and 318 ms for
the top URLs, which was the slowest. The worst waits were 1.7 s. That run has no warm-up, so they include the first, cold queries.
