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

To come.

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
- Only integers and dates are transferred. A join on text or UUIDs gains nothing.
- A scan with a key filter does not reuse aggregates. `EXPLAIN` runs the first scans, as it does scalar subqueries.
- Each task of a spread query has its own share of the memory, so one query can hold more than half of a node's.
