# Loading a table from files

## The problem

A row that goes through the log is staged, replicated, applied on two delta nodes and then folded. That is right for a stream, but a table's
first billion rows would wait on one leader and one delta budget. An empty table needs none of it, because there is no key to look up and
no row to tombstone. The aim was five million rows a second on 16 machines, with every promise kept.

The hard part is that the input is in no useful order. A tablet is a range of the key's hash, so every object has rows of every tablet,
and a key may recur anywhere.

## The options

Only the last was built. The others were rejected by reasoning, not by measurement.

| option | for | against |
|---|---|---|
| Each reader writes one file for each tablet | No shuffle. | With T tablets a file is a Tth of a reader's memory, so everything is compacted again. |
| Shuffle by a finer hash, so that one task sees all the rows of a key | Duplicates vanish in memory. | Requests grow as readers times writers. Every file spans the whole `order_by`, so zone maps are useless until compaction. |
| Write sorted runs, shuffle only keys, then merge by ranges | The best files from any input. | Three passes, the same growth of requests, and the most code. |
| Partition on local disks | No temporary objects. | A lost node takes its part of every tablet with it. |
| **Shuffle by tablet through the store, and write stretches of the input** | Files of full size from the fold's own writer. Input that is in order stays so. Any task can run again anywhere. | A key may be in two files, which takes a further phase. |

That phase reads only key indexes, and only where their ranges overlap. It could have published a bitmap of the rows that lose. But then the
delta would need bitmaps at the commit, and a new table would start with dead rows. So the files that have losers are written again.

Four smaller choices followed.

- **The commit is an operation of a transaction**, not a message of maintenance. Drivers open a transaction without being asked, and
  sequence numbers and rights are checked there already.
- **A load has a job's id, but is not a job.** Garbage collection protects its folder in the same way. A job also holds the horizon, which a
  load of an hour must not do.
- **The commit replaces the tablets.** Splitting first would leave an aborted load's table with many empty tablets, and splitting afterwards would rewrite it all.
- **The new tablets count as folded through the commit.** A partial update carries a hint that its row was not in the base. Without this, a hint from
  before the load would still look fresh.

## The rates

Each query node had a machine of 4 cores and `--memory 12GiB`. Sixteen such machines also ran one shard each of the emulator, with its default
latencies, and all the shards served every run. Two more machines held three log nodes and two delta nodes. The build was the `dev` profile at
optimization level 2, not `--release`.

The rows have the 19 columns of the benchmark's orders, in order of `created_at`, and were written as Parquet by `COPY … TO`. A time is that of the whole
`silt load`, with the replicas' indexes and the commit. Where there are two figures, there were two runs.

| machines | rows | seconds | million rows a second | reading | writing | duplicates | files |
|---|---|---|---|---|---|---|---|
| 1 | 15 M | 20.7, 18.0 | 0.72, 0.83 | 10.7, 9.1 | 8.9, 7.4 | | 16 |
| 4 | 60 M | 24.7, 31.9 | 2.4, 1.9 | 11.8, 11.5 | 10.1, 17.8 | 0.9 | 52 |
| 16 | 240 M | 40.8, 41.1 | **5.9, 5.8** | 16.0, 21.4 | 17.8, 13.1 | 1.1, 1.0 | 200 |
| 16, random keys of which 5.4% recur | 240 M | 58.8 | 4.1 | 15.3 | 17.2 | 18.8 | |
| 4, through the log | 15 M | 53.0 | 0.28 | 3.6 | | | |

A row takes about 63 bytes in the input, 123 in the shuffle and 77 in the base. The coordinator's peak was 4.4 GB. On another machine, two nodes of
`--memory 1GiB` loaded 8 million rows with a peak of 837 MiB.

## What the simulation catches

Five bugs were planted, one at a time, and the default 80 seeds caught each. They are in `planted_bugs.py`.

| bug | first seed to fail | how it showed |
|---|---|---|
| The commit overlooks a write. | 0 | The oracle saw a load commit after one. |
| An open load's objects are collected. | 2 | A reader missed a file. |
| A table that has only markers counts as empty. | 7 | A key differed from the model. |
| The earlier of two duplicates wins. | 8 | A key differed from the model. |
| A hint from before the load stays fresh. | 71, and no other | A replica could not apply a partial update. |

## What is left

- Sixteen machines are under eight times as fast as one. The single node had sixteen shards of the emulator to itself, while sixteen nodes shared their
  cores with them. A phase also waits for its slowest task. How much each of these costs was not measured.
- With recurring keys spread evenly, 192 files were written twice, and the rate missed the aim.
- CSV and JSON were not timed, and nothing was run against a real store.
- Two nodes of `--memory 1GiB` loaded 1.9 GB of rows of 32 KB each, from CSV and from Parquet, with a peak of 910 MiB. But an export straight after the first
  load failed with `53000`, because its node was full. It passed when it was run again, and the cause was not found.
  It has since been run again on such nodes, with rows of that size, straight after loads from CSV and from Parquet: four exports at `0696dfe` and four after [O-31](bugs/o-31-wide-rows-do-not-spill.md).
  All passed, and the peak was 919 MiB. O-31 showed that a node can count as full while its threads keep hundreds of megabytes that have been freed. That would fit, and [a later run](loose-ends.md#the-export-that-got-53000) showed the failure on the old build only.
