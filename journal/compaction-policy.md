# Merging like with like

## The problem

A fold of Lanternfall's `orders` is mostly today's rows, but 2% of updates fall anywhere in history. So every fresh
file spans the whole sort order and overlaps every other. A levelled policy, which merges a file with all that it
overlaps, would rewrite the table at each fold. Yet doing nothing leaves five versions of each order for the week's
scans to step over.

## What we chose

Files are merged only with their like: those that are mostly dead, those that are small and of one size, and those
that are big and of one *width*, where width is the number of other files that end inside a file's range. That needs no
notion of distance, so it works for text as for time. A fresh file is wide and a settled one narrow, so they never meet.

A job's output is cut every 64 MiB (more in big tablets). The cut is what separates old rows from those that still
change: the old end of a merged output goes to files that then hardly die.

## The numbers

`cargo run --release -p silt-fold --example compaction_model` plays 30 minutes of the stream on one of eight tablets,
with the real planner and make-believe files. It is a model: jobs take no time, and nothing is deleted. "Read" is the
rows in blocks that a window cannot skip, delta included, for each live row in the window.

| dead share | fan-in | file MiB | rows written for each folded | read: day | week | all | files | jobs a minute |
|---|---|---|---|---|---|---|---|---|
| never | 6 | 64 | 2.38 | 1.82 | 1.56 | 1.26 | 55 | 5.3 |
| 0.5 | 6 | 64 | 2.73 | 1.78 | 1.29 | 1.13 | 48 | 8.9 |
| **0.4** | **6** | **64** | **3.18** | **1.70** | **1.24** | **1.13** | **47** | **8.3** |
| 0.3 | 6 | 64 | 3.74 | 1.62 | 1.19 | 1.08 | 45 | 9.6 |
| 0.2 | 6 | 64 | 5.17 | 1.47 | 1.12 | 1.06 | 43 | 12.4 |
| 0.1 | 6 | 64 | 8.91 | 1.34 | 1.06 | 1.04 | 41 | 22.2 |
| 0.3 | 3 | 64 | 5.57 | 1.46 | 1.15 | 1.08 | 48 | 16.1 |
| 0.3 | 4 | 64 | 4.70 | 1.49 | 1.16 | 1.08 | 45 | 13.3 |
| 0.3 | 8 | 64 | 3.57 | 1.62 | 1.18 | 1.08 | 47 | 9.5 |
| 0.3 | 6 | 32 | 3.71 | 1.41 | 1.15 | 1.07 | 84 | 19.4 |
| 0.3 | 6 | 128 | 3.53 | 1.64 | 1.20 | 1.07 | 25 | 6.9 |
| 0.3 | 6 | 256 | 3.30 | 1.67 | 1.23 | 1.10 | 14 | 6.0 |

(The rows that vary fan-in and size were taken while the default dead share was still 0.3.)

The first guess was 0.3. But a row costs a microsecond or two to rewrite, and a few nanoseconds to scan. Going from 0.4
to 0.3 rewrites about 150,000 more rows a second to spare the week's scans 4% of theirs, and every rewritten row must
also be warmed again by a reader. So 0.4.

Two things were not expected. With no dead-share rule at all, the merges of small and of overlapping files already keep
the week at 1.56, and cost most of the amplification. And the day's window gains little from any of these settings,
because most of what it reads in vain is the delta and the last few folds. Files of 32 MiB do help it (1.41 against
1.62) at no cost in rows written, for twice the files and jobs. That is the knob to try if the day's tiles are the
bottleneck and there are objects to spare.

## What the model missed

A real cluster (the run in [rewrite-speed.md](rewrite-speed.md)) had only 8 million orders, so its rows died about
twelve times as fast as the model's. Its log showed one tablet rewriting the same rows every three to six seconds: 18 MB,
then 11, then 6. Each job was justified when it began, and stale when it ended. Now a compaction that reads less than
one full file waits until 15 s after the tablet's last. That run has not been repeated since.

## Loops that the planner must not enter

These were found on paper, while writing it. Each would have kept an idle cluster busy for ever.

- Very wide rows fill a block, and very narrow ones an index, before they fill a file. Such a file looked small, and six
  would have merged into six. The catalog now records a file's largest block, and "small" means small in all three ways.
- A job that memory limits to one input merges nothing. It always takes two.
- Files whose bounds are unknown, or all one value, cannot be made to stop overlapping. They do not count as overlapping.

A tiny hot table has a worse loop, though a finite one: its one file passes the dead share again and again, and 2,000
of those would spend the hour's objects. So a compaction must free 2 MiB, and small tablets are purged by their folds.
