# Look-ups by key, idle nodes and the autoscaler

## One wait for a look-up

A look-up that missed the cache read the file's footer, and then a whole block of every column. On the benchmark's `orders` that was
two waits for the store and 5.5 MB. On a fleet of 200 nearly every look-up misses, because it runs on whichever node has the client.

Reading single Parquet pages saves the bytes. But the footer says where the page index is, and the page index says where the pages
are, so the usual way makes three waits in a row. Something other than the store has to say where the pages are.

| option | why not |
|---|---|
| Keep the page index in the catalog | Every node has the whole catalog, and a billion rows have about two million pages. |
| Have every query node cache every footer | It costs each new node a request for each file, and most would never be used. |
| Guess a page's place from the size of its column | Pages of text differ in size, and a wrong guess is a second wait. |
| Send every look-up to the block's holder | It has only the columns that scans use, so it would wait for the store too. |
| **Keep a page directory for each block in the key index** | Chosen. Delta nodes have the indexes on their disks already. |

Only the chosen one was built. A directory has each column's type and compression, and the size and checksum of each page. That is
enough to decode a page with no footer, by giving the Parquet library the footer of an imaginary file of one page. The query node asks
a delta node for the directory only when it lacks the columns, and caches it. That costs a round trip more than sending it with the
key's position would, but a warm look-up carries nothing extra, and neither does a plan.

Numbers used to be one page for each block, and the benchmark's numbers alone come close to 2 MB a block. They are now pages of 16,384
rows. Pages that are within 64 KiB of each other are read with one request. The price of this design is requests: a look-up makes
several at once where it made two in a row, and it waits for the slowest.

Columns that scans keep cached are taken from the block's holder, which has 20 ms to answer and never fetches on the asker's behalf.
Files from before data version 5 have no directories, and are read as before until a compaction rewrites them.

We loaded 1.5 million of the benchmark's orders, restarted the cluster, and looked up 40 keys with `SELECT *` on four nodes in turn.

| | before | after |
|---|---|---|
| Bytes for a look-up, median and most | 5.74 and 5.78 MB | 0.92 and 1.55 MB |
| Requests, median | 2, after one for the footer if that is not cached | 9.5, all at once |
| The table's files | 131,370,639 bytes | 131,387,470 |
| Its key indexes | 5,567,264 bytes | 5,597,611 |

The counts include hedged requests. The bytes still grow with the number of columns, so a much wider table can exceed 2 MB. The time
of a look-up, a cold scan or a fold was not compared between optimised builds.

`cargo test --workspace --test cluster lookups` counts the emulator's bytes. To count waits, it takes the store away, and checks that every
byte is asked for before any has come back.

We got the test of holders wrong three times, and the code was right each time. Its table split into files that were small enough to
be fetched whole, its values compressed into another such file, and warming put the whole table on every node.

## An idle query node

We measured a query node with no client for 20 s, by the scheduler's statistics for its threads and the byte counts of its sockets. The
stream was about 10,000 rows a second into 20 tables, through another node. The machine was busy, which inflates CPU time.

| each second | CPU | wake-ups | sent | received |
|---|---|---|---|---|
| A quiet cluster | 5.1 ms | 77 | 1.2 kB | 1.1 kB |
| With the stream | 6.4 ms | 75 | 1.4 kB | 1.7 kB |
| With the stream, just after a query of the busiest table | 6.1 ms | 82 | 1.4 kB | 1.7 kB |

That is about half a percent of a core, so we removed nothing. What is left is five heartbeats a second, and a poll of each of the
three log nodes twice a second, by which failures and changes of leader are noticed. A node also keeps its share of the hot tables
warm, which is real work at a larger size, but it stops topping up 90 s after the cluster's last query.

## The autoscaler, from end to end

One VM of 8 cores ran `silt up --autoscale 2..6 --set engine.threads=1`, so that a node was about a core. `pgbench` grouped 20 million
rows through the first two nodes, with reuse off, and checked every answer. This is one run.

| from | load | nodes serving | queries a second | mean wait |
|---|---|---|---|---|
| 0 s | 4 queries a second | 2 | 4 | 85 ms |
| 20 s | 8 clients without a pause | 4 at 29 s, and 6 at 37 s | 21, then 40 | 380 ms, then 200 |
| 40 s | 48 clients | 6 | 47 | 1,000 ms |
| 100 s | 4 queries a second | 4 at 139 s, 3 at 151 s, and 2 at 165 s | 4 | 33 ms, rising to between 70 and 104 |

None of the 3,997 queries failed or was wrong. New nodes were serving about two seconds after they appeared.
