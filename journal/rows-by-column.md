# Rows by column in the log

**The problem.** A change cost about 20 µs of CPU in all, and the three logs wrote 245 bytes for it. A large table's rows were dealt into a stream for each
column and compressed, and each delta node then put the rows together again, only to take them apart for its chunks. In profiles, Zstandard and the
dealing were 18% of a query node. Decompressing, joining and appending were about a fifth of a delta node.

## The options

| option | what became of it |
|---|---|
| Columns from `COPY` on, in every write set | Not built. Repairs, overlays, checks and conversions all read rows, and most batches have a row or two. Encoding rows and reading them again is about 5% of a query node. |
| **Columns from the proposal to the chunk** | Chosen. A proposal gathers the rows of several transactions, so it is the first place where a table has many. |
| Integers in blocks of 64, each with its own width | Not built. They would have to be unpacked, and each of eight tablets would then touch most cache lines of every column. With one width, a tablet reads its rows where they lie. |
| A new type of batch in apply | Not needed. A batch by column keeps its keys and versions as before, and each row is only a number. Looking keys up is the same for both forms. |

- **Integers have no entropy code.** A column that is mostly alike but has one far value takes its whole width in every row, where Zstandard shrank it. Only this workload was measured.
- **Hexadecimal texts are halved and then still compressed,** so that repeated ones shrink further.
- **Partial updates and stagings** travel by column, but become rows on arrival. So do all writes for a node that is catching up, or whose feed is filtered. A test applies one history in both forms and demands the same chunks.
- **A table needs 48 changes, and 128 bytes for each column.** Without the second rule, 48 deletes from a very wide table would take 200 kB in a delta node's queue.

## `COPY`

A line was searched for its end, then for each field, and each text again for its encoding. Now one pass over 64 bytes at a time finds all of that, and integers are read eight digits at once.
A line with a quote or an escape goes the old way, and a random test compares the two. A batch's buffer is reserved once, varints are written with no loop, and a write
no longer copies its table's column names.

## The figures

These are builds of the development profile on four cores of a machine whose load was over 120. The stream ran alone: 120,000 changes a second from 240 sources, over 2,000 tables and two query nodes.
Each figure is from nine seconds, and three seeds alternated. "After" has the columns, `COPY` and [the beats](one-round-for-a-beat.md), and its six runs differ only in the log's threads.

| for a change | before | after |
|---|---|---|
| bytes in each log | 76, 77, 78 | 63 in all six |
| query nodes, µs | 7.5, 7.9, 7.7 | 7.7, 7.3, 7.0 and 7.0, 7.5, 6.6 |
| delta nodes, µs | 7.4, 7.5, 7.3 | 7.6, 6.9, 7.0 and 6.7, 7.3, 6.3 |

The bytes are the columns' alone. **The CPU fell by about 7% and 6%, which is near this machine's noise, and far less than the 6 µs that we had estimated.** The runs cannot tell the columns from `COPY`.
By single profiles, the symbols that parse and encode rows went from 17% of a query node to 15%. The beats also make a fifth more proposals, since Tokio's timers had stretched the delay to 5 ms.

**What is left has no peak.** We had guessed that rows were much of a query node's cost, but about a quarter goes to beginning and ending statements, mostly in cache misses on 2,000 tables' names and schemas.
Zstandard still takes 7%. A fifth of the new line reader is one stall, where a value is copied through the stack.
