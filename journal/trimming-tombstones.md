# A node's memory for dead rows

## The problem

A query node kept every tombstone of a file in order, from the first bitmap that it had read, for all of the file's blocks. Nearly every node has some block of each large file. On eight nodes a dead row took
13.6 bytes on each, although every bitmap was published. The real table has 16 billion dead rows after 17 days, which by estimate is more than a node's whole cache. The working set did not count them.

## When to forget the order

| option | |
|---|---|
| At each published bitmap | Queries that are just older than the swap would each need the bitmap before it from the store. That once made a queue keep itself long. |
| When the tombstones are next extended | A file that has stopped losing rows would never be trimmed. |
| **In the sweep, once the horizon has passed the bitmap** | No running query is older. A busy file always has a newer bitmap than the horizon, so the sweep remembers one until the horizon reaches it. |

Only the last was built. The trimmed value is a new one that shares the masks, so a query that holds the old one is not affected. A load that began before may put the old one back, and the next sweep trims it again.

## Other nodes' blocks

That leaves a bit for each row of the whole table on every node: 14 GB of a 145 GB cache at the real size, by estimate. Compressing the masks would gain little, since a seventh dead is 0.6 bits a row.

So a value may lack blocks, and says which. Asking for a lacking block's mask is an error, never "all live". A scan says which blocks it needs, and if they are lacking it uses the path that old snapshots already had: a
second value with every block, from the snapshot's own bitmap. That then replaces the first, and the blocks that were read stay for a minute.

The first design stopped there, and would have lost something. Joiners borrow bitmaps from peers, which spares the store in a rush and works while it is away, and now no peer has a whole one. So peers lend
single blocks, and the borrower joins them. The dead rows of a whole bitmap must add up to the catalog's count. A warming node asks only for its own blocks.

It costs one more read when a node is given a block that it is neither owner nor second holder of. It then lacks that block's vectors too.

## What each gained

5.6 million rows in two files, of which 30% are deleted in 15 steps, on eight query nodes with one copy of each block. Each build ran once.

| | allocated, for a dead row on each node | tombstones in the eight caches |
|---|---|---|
| `89f9c351` | 13.6 bytes | |
| The order forgotten alone, calculated from the masks | | 5.7 MB, or 0.42 bytes for a dead row on each node |
| And only each node's own blocks | 0.6 bytes | 1.45 MB, or 0.11 |

The last is two copies of the masks, for the owner and the second holder. Nodes that were started afresh had exactly as much. The rest of the 0.6 bytes is not tombstones.

## How it is checked

A seeded test has three nodes follow one file through publications, trims under changing rosters, trips to disk and loans, and compares masks at old and new snapshots with a plain list. Four faults were planted in turn, and it caught
each: a base that is one too high, a lacking block joined as all live, a lacking block's tombstones left uncounted, and a lacking block read as all live. The simulation's SQL clients drop the tombstones of random files at every sweep.

## What is left

Tombstones since the last bitmap are still fetched for all of a file's blocks, and then dropped. That is traffic in proportion to the stream, on every node.
