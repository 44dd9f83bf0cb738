# One form for columns, and two counts for a snapshot

## The problem

A column passes through four hands: the delta's chunks, the network, the reader's cache and the scan. Measurements
made before any code was written, on 100 million generated orders, said that the last one decides everything. Five
dashboards a second kept 27.5 cores busy on DataFusion's Parquet scan and 8.5 on Arrow arrays in memory, while a plain
loop over narrow codes was 9 to 13 times faster than the latter. So the cache must hold narrow codes. The question was
what the other three hold.

## Options

These were weighed on paper, not measured.

| option | for | against |
|---|---|---|
| Arrow in the delta and on the wire, narrow codes in the cache | Arrow IPC is ready-made. | A chunk is two to three times larger (16 bytes for each string view, 8 for each integer), and every reader narrows it again. |
| Arrow batches in the log too | One format from end to end. | A source's transaction brings most of its tables one or two rows. A batch of two rows is nearly all header. |
| Rows in the log, narrow vectors everywhere after | Narrowing happens where the rows arrive, and a reader caches what it is sent. | Two formats of our own, both small. |

We took the third. `core::row` is the log's form and `part::Vector` is everyone else's.

## What followed from it

**Four classes of value.** Below the SQL layer a value is an `i64`, an `f64`, an `i128` or bytes. Widening `INT` to
`BIGINT` then changes nothing that is stored or hashed, which keys need. Other widenings convert on read.

**A block is 65,536 rows,** for chunks and for Parquet row groups alike. It is the unit of caching and of pruning, and
a dictionary code always fits 16 bits. The cost is more requests on a cold scan than million-row groups would need:
about 1,500 ranges for each column of 100 million rows.

**A snapshot of a part is two counts.** Rows and tombstones are both append-only, so the part at any LSN is its first
`rows` rows minus its first `dead` tombstones. The first plan kept an LSN beside each cached tombstone. With counts, a
worker can tell without asking anyone whether its cache is enough, and can check the mask that it built by counting
its bits.

**Parquet's own statistics and checksums are not used by Silt.** Its minimums and maximums leave NaN out, and NaN sorts
above every number, so pruning by them could drop rows. The footer therefore carries our own bounds, and a CRC for each
column of each block. The file is still ordinary Parquet to other readers.
