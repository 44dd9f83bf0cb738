# Appending to a table in bulk

## The problem

A bulk load needed an empty table, and did not survive its coordinator. So a table of 100 billion rows was one statement of at least 40 minutes, with 12 TB of shuffle,
which any fault of that node began again. The only other way was the log, for 23 hours.

## The options

Only the last was built, and none was timed.

| option | for | against |
|---|---|---|
| A load that outlives its coordinator | Still one commit. | Its list of tasks must be durable, and the store holds the whole shuffle until the end. |
| Add the files to the live tablets | Writers could go on. | Every reader of the log assumes that rows come only by writes. Each replica would look up every loaded key inside one step of apply. |
| Append unasked, whenever the keys are new | No new option. | A `COPY` that other writers could not make fail would now fail, and would rebuild the table's views. |
| **Replace the tablets as before, and let the new ones keep the old files** | Everything that follows the log already knows this edit. | The table must be at rest, and the keys new. |

Resuming then needs nothing new. Each piece is a transaction with a source and a sequence. `silt load` gives each location a source of its own, and not a number in one sequence, so that
adding a location or changing their order cannot make it pass over the wrong one.

A key that is in a file is refused even if its row is dead, since it may have a version that the new row must beat. Tombstoning the old rows instead would need new bitmaps in the commit.

## What nearly went wrong

We first let compactions go on, since they change no live row. But if the store loses a job's output before a checkpoint has passed it, that is made again by replaying its *tablet*, and the commit
retires that tablet. The loss would have been taken for a loaded file's, and the log truncated. So no compaction begins during an append, and it waits until a checkpoint has the table's files.
That can add half a minute to a piece.

In the simulation's usual workload no append committed in twelve seeds, because a table is never quiet for a fold and a checkpoint. Appends have seeds of their own, with longer silences.
Three of those forty then found a fault: an append got `55000` if a checkpoint finished just as it asked for the last one's catalog. It now asks again.

An [independent check](one-way-to-reuse.md#the-tests) made 69 appends beside summaries, clones and a materialized view, and found no wrong answer.

## What is left

- With random keys, each append reads all of the table's indexes.
- The first piece decides the number of tablets. If that is too few, they split between pieces, and the table is written again.
