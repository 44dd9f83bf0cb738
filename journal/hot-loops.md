# A benchmark for each hot loop

## The problem

A profile of one full run put five loops at 1.6 to 20 times their floors. But that run takes half an hour and 24 cores, and its waits move with the host.
The floors were prototypes in C, which nobody could run beside the product. So a change to one loop could not be judged by itself.

`make loops` now times each in seconds. [The method](../docs/performance.md#the-hot-loops) is in the manual.

## The choices

| | chosen | not chosen, and why |
|---|---|---|
| Where they live | One benchmark in `tools/loops`. Clippy checks it, and no build or test links it. | An example beside each loop: `cargo test` builds examples, and three of them would link DataFusion. |
| The harness | One function, on the thread's CPU clock. | A library: a new dependency, which by default reports time passed. That means nothing on a shared machine. |
| The floor | A bare loop in the same run, which also supplies the right answer. | Constants from the prototypes, which hold for one machine on one day. |
| Reaching the scan | SQL, on a simulated cluster, where every pool is the calling thread. | Calling a kernel: the planner chooses the kernels, so a plan made for the benchmark could time one that no query gets. |

The options on the right were not built. The cost of the first choice is that no test runs the loops, so one could fail at run time unnoticed.
`delta`, `rollup` and `statements` export a few more names, and behave as before.

## First figures

**These are from a very busy machine and the development profile, and are no baseline for a release.** It had 32 Xeon cores at 2.8 GHz, and a load of 300 to 380.
The profile has assertions and checks for overflow. To save compiling, `query`, `exec` and six other crates that hold none of the loops were not optimised at all, which raises a scan's fixed cost.
The product was that of `ae81f9a6`. Three runs had the seeds 1, 2 and 3. Figures are nanoseconds of CPU for a row.

| loop | least pass of each run | worst pass | floor in each run | the prototypes' floor |
|---|---|---|---|---|
| `copy/text` | 1,553, 1,368, 1,338 | 2,065 | 296, 246, 263 | 360, with compression |
| `apply/upsert` | 1,688, 1,376, 1,514 | 2,165 | 80, 56, 61 | 170, by column, with an imitated index |
| `index/present` | 325, 188, 198 | 342 | 14.6, 10.5, 9.5 | |
| `index/absent` | 68, 41, 45 | 78 | 14.0, 10.2, 9.8 | |
| `scan/count` | 0.55, 0.57, 0.60 | 0.79 | 0.17, 0.21, 0.17 | |
| `scan/totals` | 3.6, 2.4, 3.2 | 4.3 | 1.1, 1.1, 1.2 | 0.8 |
| `scan/by_status` | 5.0, 5.4, 5.5 | 6.5 | 1.1, 1.5, 1.4 | 0.5 |
| `scan/by_market` | 11.7, 10.6, 8.6 | 14.2 | 1.8, 2.2, 1.8 | 1.9 |
| `scan/top_players` | 52, 39, 39 | 93 | 17.8, 13.5, 12.7 | 8 |
| `rollup/by_status` | 221, 226, 170 | 328 | 4.3, 4.1, 4.4 | |
| `rollup/by_player` | 120, 98, 74 | 176 | 9.6, 10.5, 8.5 | |

The last column is from the C prototypes, which are not in the repository. Their scans used AVX-512, eight threads and cold memory, and their blocks had three statuses where these have six.
A loop took 2 to 11 s of CPU, with the making of its data.

- **CPU time does not escape the load.** At a load of about 55, `copy/text` took 828 and its floor 203. So compare in turns.
- **Tune the scan only in a release build.** A profile of a release gave `totals` 1.4, `by_status` 1.8, `by_market` 3.1 and `top_players` 25. Checks for overflow are the likely
  cause of much of the difference. No release of these loops has been run yet.
- **The floor of `by_status` is loose.** It makes six passes with AVX2. Its first form tested bytes in each pass, and took 1.8; it now widens them once for a strip.
- **The floors of `apply`, `index` and `rollup` cannot be reached.** They index an array by a dense id, which a table's keys do not allow. They say what the memory costs.

## What is left out

| loop | not timed |
|---|---|
| `copy` | Compression, the protocol, and the cost of a statement. It is one long `COPY`, in the text format. |
| `apply` | Deletes, swaps, spilling and small tables. [The example](../crates/delta/examples/apply.rs) for a whole node has swaps and small tables. |
| `index` | Pages that are not in memory, and long keys. |
| `scan` | Filters, joins, summaries and files. The rows are in chunks, and about 30 MB of them may stay in the processor's last cache. |
| `rollup` | Fetching the rows that died, which is probably most of a feed's cost. The choice of the columns to pair by is rare, so the least pass has none. The loop calls the stages itself, without `StepInterval`. |

## Do the checks notice?

Each loop was given one fault: a changed letter, a lost transaction, a wrong position, lost rows and a lost step. All five runs failed.
The rollup's was caught by the product's own check of its cells, before the comparison with the floor.
