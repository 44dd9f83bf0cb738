# F-37: Thousands of files of very wide tables take a delta node past its memory (open)

**How it showed.** Tables of 1,500 columns and 1,024 tablets had four rows in each tablet. In a `CHECKPOINT`, delta nodes of 1 GiB reached 1,045 to 1,165 MiB after some 800 files, and the
log's leader 860 MiB. Near the limit they folded three tablets a second.

**Cause.** Probably the catalog, which no budget covers. It has about 100 bytes for each column of each file, and a delta node holds it twice: its client's, and its dispatcher's. That is by
reading and arithmetic, and no profile was taken.

**Tried.** Counting the true memory of small vectors ([O-33](o-33-wide-chunks-after-alter.md)) was not enough. A limit on one table's tablets times columns would only take more tables to pass.

**First fix.** The list is now kept encoded, in groups of 32 columns, and a group is decoded only when it is used. No format has changed. Two such tables then folded to the end, in 2,171 jobs, and
the delta nodes stayed under 880 MiB. Without that they reached 1,155 MiB after 854 jobs. By arithmetic a file of 1,500 columns now takes 20 to 30 kB instead of 170, or more if its bounds are long texts.

**What that left.** With 1,500 texts of 64 bytes in each, delta nodes of 1 GiB passed it after about 800 files,
and had 1,690 MiB after 1,840. The log's leader then had 2,065 MiB.

**Second fix.** A new file has [4 KiB for its bounds](../../crates/core/src/catalog/file_columns.rs), however wide it is. The sort key comes first, then the primary key, and texts come last. The list also said which
columns a file has. Now only a column whose id is above all that are listed counts as added later, and any other that is missing has unknown bounds.
Three tables of those texts then folded to the end, in two runs of two. In the one that was watched, the delta nodes peaked at 922 and 958 MiB.

**What is left.** Old files keep their lists until they are rewritten. The number of files [has no bound](../../docs/architecture/memory.md#what-is-not-bounded), in wide tables or narrow ones. A file's entry has up to 5 kB, but a node holds it several times.
In an independent review, each file with full bounds added about 12 kB to a query node's peak, 20 kB to a delta node's and 30 kB to that of the log's leader, which passed 1 GiB at some 27,000 files.
Bounds that a filter has used take more, since they are also kept decoded.
Only a catalog that can leave memory, or a limit on files, would end that.

**Third fix.** A node decoded a file's bounds again for each catalog and manifest that it read, and the leader holds up to six. Equal lists now share their memory. Apart from that, a scan finds its files in
[a tree of the sort key's bounds](../../crates/scan/src/reader/file_tree.rs), and a look-up by their ids. These are one run each of `tests/stress/many_files.py`, with 35,000 files of full bounds, on a busy machine.
The first three rows are the sharing's, and the last two the tree's, though other work landed between the two builds.

| | limit | before | after |
|---|---|---|---|
| the log's leader at its peak, MiB | 1,340 | **1,621** | 1,247 |
| a delta node | 1,024 | **1,305** | 877 |
| the query node | 1,024 | 957 | 617 |
| the query node's CPU for a scan of three files, ms | | 27.2 | 1.1 |
| and for a look-up | | 5.1 | 2.3 |

Nothing bounded the files yet. Each checkpoint still encodes the whole catalog several times. A budget of 1 KiB would shrink those too, but a table of 100 numbers would lose bounds.
A delta node still walks its tablet's files to count their tombstones, and so do the planner's estimate of a column's distinct values and each pass of warming.

**Cost.** A filter on a column that did not fit prunes blocks but not files, and the planner estimates it without bounds. An older build would misread such a list, so this is data version 15.
Storing or sending a file's entry decodes its list first. That has not been timed. A group that has been used is held in both forms.

**Fourth fix.** The list has a budget, `log.file_list_bytes`, which is a twelfth of what a log node has beyond its baseline. The leader counts the list at most once a second, and above the budget refuses writes and the files of loads with `53000`.
That is admission control, so no entry is decided otherwise. Its cost is that a cluster with small log nodes stops taking rows, deletes included, at under half of the files that took it past its memory.
Folds are never refused, since the log could then not be truncated. So the rows that are already accepted can still add a file to each tablet, and for that the bug stays open. The budget does not know of a node that is smaller than the leader.

**Tests.** `file_columns::tests`, and the cases. `many_files_keep_every_node_within_its_memory` now accepts that refusal after 15,000 files, and goes on sending all its writes. The two of wide tables come too near the limit to be required to hold.
