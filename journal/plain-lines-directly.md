# Plain lines of a `COPY`, directly

**The problem.** In [the full run](where-the-time-goes.md) the query nodes' network threads took 3.1 cores, more than anything else. A transaction of the stream has several `COPY`s, most of a row or two.
Each readied a decoder, a row and a writer, which was 1% of those nodes' CPU. Decoding was 9%, since each value was held, and only then encoded.

## The options

| option | what became of it |
|---|---|
| **A plan that is kept with the statement, and fields encoded as they are parsed** | Chosen. It knows no errors and no special cases, and hands the rest of its statement to the decoder at the first line that is not plain. |
| **No notes of names and schemas in a transaction that assumes its catalog** | Chosen. The log refuses such a commit after any DDL at all. The notes were 0.5% of the profile. |
| **Count a column's nulls only if some row has one** | Chosen. That pass was 0.3%. |
| Columns straight from `COPY` | Not built. A transaction has too few rows for columns, which pay only for a whole proposal, and its own reads need rows. Transposing is 4%. |
| Fewer async threads on a query node | Not built. Only 13% of those threads' time is the kernel's, and one node may have to serve look-ups on all its cores. |
| Keep each statement's resolved name | Not built. It is 1.3%, and the key would need the catalog, the role, the path and the temporary schema. |

## The figures

One cluster had an old and a new query node, and an old and a new delta node, which changed places between runs. So both builds met the same load at the same moment.
These are development builds on four cores of a machine whose load was about 60. The stream ran alone, at 60,000 changes a second from 120 sources. Each run has a new seed, and measures 15 s.

| µs of CPU for a change | before | after |
|---|---|---|
| a query node | 8.54, 8.46, 9.16 | 7.39, 7.77, 8.28 |
| a delta node, which these changes do not touch | 4.43, 4.32, 4.67 | 6.36, 4.36, 4.76 |

**A query node gains 8 to 13%, or about 0.9 µs, so the aim of 10 µs for all roles is missed.** The three changes were measured only together. We did not find out why the first run's new delta node was dearer. A fold runs on one replica only.

A seeded test gives the same lines to the plan and to the decoder. It caught a planted fault that let a null into a `NOT NULL` column.

## Transactions that still ran twice

The full run started 14 blind writes a second again, with no DDL. They came about seven to a node, every two seconds, as all those in flight would after one edit. Published heat had become an edit of its pool, which was not in the list of
[upkeep](one-round-for-a-beat.md#transactions-that-ran-twice). It is now, from data version 18. A unit test shows the decision, and no run has been made since.

## Three pages of the feed at once

On many machines a delta node that was behind read 55 pages a second with idle cores, since it asked for the next page only when it had unpacked the last. It now asks first. That has not been measured, because loopback has no such wait.

## What is left

- **The key index waits for page tables.** It is 13% of a delta node, and about two fifths of the samples in its main loop fall just after a prefetch. Random reads of 1 GiB took 22 ns on this machine, and 9.5 with huge pages. Only a third of a delta node's heap had those, and log nodes have none.
  Purging in units of 2 MiB might keep them. With a million orders, turning them off changed nothing (4.41 µs against 4.39), so this needs a run at full size.
- **An acknowledgment's 7 ms** is about 2 for the beat, 0.5 to pack the proposal, and 4 for the round trip, in which a sync takes 1.2. A shorter beat would cut the first two, but the log's CPU follows the number of rounds. So the aims of 5 ms and 10 µs pull against each other.
