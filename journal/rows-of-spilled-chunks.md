# Reading single rows of spilled chunks

A chunk spills by column, and the only way back was a whole column, through a cache. With scattered keys no cache helps, so a partial update cost up to 32 MB for each row (LM-1), and so did a look-up (LM-4).

## Options

| option | why not |
|---|---|
| A larger cache | The spilled bytes are by definition more than fit. |
| Sort each batch by chunk, and read each column once | A batch of 1,024 rows over a gigabyte still reads a megabyte for each. |
| Have the writer send the old row, as it does for rows in files | Whether a row has spilled differs between replicas, and entries that are already in the log would still never be applied. |
| Spill in small groups of rows, or a second time by row | Every blind write that spills would pay, and scans of one column would read them all. |
| Make a copy by row when one is first needed | It can be many times larger than its dictionaries, and a full disk brings the old cost back. |
| **Pick rows out of the encoded columns** | Chosen. |

These were weighed by reasoning, and only the last was built. An encoded vector has fixed widths, and the query nodes' disk cache already read rows out of one. That lacked only a plain `NUMERIC` with exceptions, which it now finds by a binary search.
A vector's checksum covers all of it, so each page of 4 KiB gets its own, in memory. The file is unchanged.

A row still costs a few pages for each column. So apply reads the old rows of up to 1,024 changes or 8 MiB together, a column at a time, and does so before it takes the tablet's lock.

## What it takes now

On delta nodes of 1 GiB, with folding off, over 400 MB spilled, and keys in scattered order. Each was run once, in a build at `opt-level` 1 on a busy machine, so these are one node's CPU seconds and not waits.

| partial updates | before | after |
|---|---|---|
| 3,000 rows of 1,000 columns | 169 | 23 |
| 20,000 rows of 1,000 columns | not run | 133, and not yet applied after a minute |
| 100,000 rows of 100 columns | not run | 26 |

They include the writer's reads of the old rows. The cost is now linear in the commit, at about 2.5 µs for each value of a scattered row, which is one read of a page. A profile of that is flat. So a very wide table can still be
unreadable for minutes after such a commit, and then recovers. To do better, a row's values must lie together, which is the copy by row above, as an extra.

## A wrong guess

The first test set the memory for chunks to zero, and passed on the old code too. A tablet with no memory spills every 64 KiB, so its columns were small. The bug needs enough memory to gather a large run.
