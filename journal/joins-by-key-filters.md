# Joins of big tables, and TPC-H

## The problem

Silt is to take at most 1.3 times as long as stock DataFusion on TPC-H at scale factor 10, after three rows in ten have
been updated or deleted. `make tpch` measures it: a default cluster (two query nodes, two delta nodes, three log nodes)
takes turns with DataFusion 55 on the same cores, and every answer is compared. Aggregates are not reused.

- In each table but `nation` and `region`, two rows in ten are updated and one is deleted, scattered evenly. No
  `CHECKPOINT` follows. Of `lineitem`'s 72 million stored rows, 18 million are dead.
- DataFusion gets Snappy Parquet files of just the live rows, in key order, from the page cache. It has no memory limit,
  and keeps its dynamic filters. One setting differs from its defaults: literals are decimals, or query 6 is wrong.

The first run showed that scanning was not the trouble, even with a quarter of the rows dead. Joins were. Queries 18 and
21 ran out of their 2 GiB, and three more took 1.5 to 3.2 times as long as DataFusion. It joins in the order written, and takes
a join to be no larger than its smaller side. So it shuffled all of `lineitem` between the nodes, and built tables of it.

## The options

| option | against |
|---|---|
| Statistics, and a search for the best order | Sketches to keep true through deletes, or samples to fetch. The best order still scans, widens and shuffles every row of query 17's inner aggregate. |
| DataFusion's dynamic filters, repaired | They pass from a join to a scan in one process. Ours are on other nodes, and have started by then. |
| Run the filtered inputs first, and put their keys in the other scans | The filtered tables are scanned twice, and the steps are in a row. |

We built only the third; the others were not measured. It is known as semi-join reduction, or predicate transfer. It
suits Silt because a snapshot never changes, so a second scan sees the same rows; because a scan of one narrow column
costs a few nanoseconds a row, where shuffling and joining it cost about 100; and because a set of keys travels in the
scan's spec, so that nothing about distribution had to change. The first scans also count their rows, which is enough
to choose each join's sides. The order of joins is still the one written.

## The figures

Milliseconds on one 8-core VM, three rounds after one to warm up. "Before" is a single round on an earlier load, during which
the delta was folded; its queries 11 to 16 are slow on both sides. Between the two, the scan's kernels changed as well:
query 1's gain is theirs.

| query | before, against DataFusion | Silt | DataFusion | ratio of medians |
|---|---|---|---|---|
| 1 | 526 against 815 | 139, 114, 119 | 812, 719, 756 | 0.16 |
| 2 | 121 against 196 | 147, 96, 77 | 200, 185, 209 | 0.48 |
| 3 | 175 against 508 | 358, 203, 207 | 490, 463, 483 | 0.43 |
| 4 | 898 against 284 | 140, 139, 125 | 253, 287, 261 | 0.53 |
| 5 | 437 against 715 | 200, 188, 182 | 742, 701, 659 | 0.27 |
| 6 | 27 against 267 | 21, 20, 22 | 277, 279, 277 | 0.07 |
| 7 | 2353 against 1287 | 204, 237, 191 | 1206, 1225, 1160 | 0.17 |
| 8 | 250 against 728 | 251, 234, 238 | 758, 788, 802 | 0.30 |
| 9 | 1082 against 1278 | 595, 576, 541 | 1306, 1247, 1307 | 0.44 |
| 10 | 629 against 700 | 273, 296, 278 | 616, 610, 629 | 0.45 |
| 11 | 160 against 404 | 76, 74, 70 | 143, 187, 148 | 0.50 |
| 12 | 645 against 842 | 96, 96, 99 | 446, 419, 457 | 0.22 |
| 13 | 956 against 1345 | 564, 510, 533 | 765, 826, 749 | 0.70 |
| 14 | 286 against 460 | 127, 128, 118 | 261, 280, 258 | 0.49 |
| 15 | 351 against 1028 | 98, 96, 97 | 541, 525, 517 | 0.18 |
| 16 | 426 against 547 | 127, 149, 120 | 244, 215, 201 | 0.59 |
| 17 | 2627 against 1764 | 231, 227, 210 | 1359, 1337, 1374 | 0.17 |
| 18 | out of memory | 1313, 1260, 1288 | 2457, 2521, 2529 | 0.51 |
| 19 | 424 against 640 | 114, 124, 108 | 460, 473, 411 | 0.25 |
| 20 | 402 against 479 | 121, 113, 118 | 428, 481, 470 | 0.25 |
| 21 | out of memory | 531, 527, 568 | 1885, 1788, 1882 | 0.28 |
| 22 | 115 against 117 | 117, 115, 117 | 127, 133, 126 | 0.92 |
| all | | 5841, 5524, 5426 | 15776, 15689, 15664 | **0.35** |

Three earlier builds gave 0.41 (key filters, but the old kernels), 0.40 and 0.36. A first round is often slow: query 3
took 358 ms, and query 4 once took 317 against DataFusion's 275. With one query node it is also 0.35 (5212, 5360 and
4954 against 15002, 14384 and 14739). More than two, and nodes on separate machines, were not measured.

## The first few rows

DataFusion's dynamic filters also serve `ORDER BY … LIMIT`. In their place, `fused/top_k.rs` keeps a bar, and reads first
the blocks whose bounds promise most. Two of us wrote it at once; the one on narrow codes was kept, and given the other's
order of blocks. Five columns of the first 50 rows of `lineitem`, in ms, over three alternating starts of each build:

| order | no bar | now |
|---|---|---|
| By the key, descending | 76–97 | 4–6 |
| By price, which is scattered | 78–87 | 10–23 |
| By date, of one shipping mode | 34–36 | 6–15 |
| By line number, so that a quarter of the rows tie | 67–77 | 46–55 |

The version that was dropped had no filter on codes, and made the last of these slower: 82–95.

## What went wrong on the way

- **Query 18 had no filter on any table,** only a `HAVING`, and was still 1.4 times DataFusion's time. Such groups are
  now run for their keys too. Those keys filter the groups' own scan, so the second run is nearly free.
- **That lost the null group.** A null never has a partner in a join, so filters dropped it. But it is a group's key like
  any other. Random queries found this within a minute, before it had landed. Spreading a query by force takes every step
  that is allowed, so the `.slt` files and the random queries test the rules on tiny tables.
- **A filter of 208 keys passed 82,000 rows.** At 32 bits a key it was 4 KB. No filter is now sized for fewer than 16,384.
- **We first ran a scan for its keys only if it could help a third as many rows.** Query 9 then shuffled 13 million
  orders to find partners for 2 million lines. It is now a twelfth. Query 12 gained most, from 193 ms to about 105.

## What it costs, and what is left

- A query with one big table and up to two small ones is left alone: its joins run inside the scan.
- An input whose filters pass most of its rows is scanned in vain, until it has given 4 million rows or 60% of its table.
  A `HAVING` that passes many groups is computed twice. Neither case was timed.
- Only integers and dates are transferred. A join on text or UUIDs gains nothing. [That has since changed.](no-cliffs.md)
- A scan with a key filter does not reuse aggregates. `EXPLAIN` runs the first scans, as it does scalar subqueries.
- Each task of a spread query had its own share of the memory. [That has since been fixed.](uncounted-memory.md)
