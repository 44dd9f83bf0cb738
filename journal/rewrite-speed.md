# What a rewritten row costs

The stream is 360,000 rows of 200 bytes a second, and ingest, folds and compactions are to fit in 8 cores together. The
[model](compaction-policy.md) says that each folded row is written about 3.2 times in all, so the inner loop matters.

## The loop

One encoding serves every `order_by`: each row gets bytes that sort as its columns do, followed by its key, and the first
16 of them sit beside the row's number. Each block is sorted alone, and runs are merged by sorting what lies below a safe
bound with the standard library's stable sort, which finds the runs. We did not try a loser tree: the profile gave it
nothing to win.

## Alone

`cargo run --release -p silt-fold --example rewrite_speed`, on one core of a shared machine (load 5 to 8), with a fifth
of the input dead. Files took 79 bytes a row, and their indexes 7.

| allocator | fold, ns for each row written | compaction |
|---|---|---|
| glibc, with a compaction's inputs all decoded first | 1,452 | 2,557 |
| mimalloc, streamed; two runs | 2,107 and 1,737 | 1,864 and 2,681 |

The guess was that sorting and gathering would lead, and that the server's allocator would remove the page faults seen
under glibc. Both were wrong. In `perf`, 43% of the time was the kernel zeroing fresh pages, which is slow and erratic
on this virtual machine. Then came `memmove` at 9%, LZ4 at 8% and `memcmp` at 4%. The merge and its sort were under 2%.
So the next gain is in reusing buffers, not in the algorithm.

## In a cluster

`silt bench --size quick --orders 8000000 --dashboards 0 --warm-up 5 --measure 35 -- --set
log.log_budget_bytes=1200000000`, a release build, while other work kept the 32 cores at a load of about 100.

The stream of 400,000 changes a second was held. Over 35 s the delta nodes' background threads used 28.6 s of CPU, a
fifth of it in the kernel, and jobs wrote 13.2 million rows: 2.2 µs a row, and 0.8 of a core. The delta nodes used 3.9
cores in all, the log 1.5 and the gateways 1.5. At the model's steady state of about 860,000 rows written a second,
rewriting would take 1.9 cores, which is at the edge of the 8. That has not been measured.

The preload ran at 515,000 rows a second on that busy machine. Its first fold read 1.3 GB in one job, and took 18.6 s:
until its first split finishes, a table has one fold at a time, and that fold encodes three blocks at once.
