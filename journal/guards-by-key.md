# Read-modify-write is validated by key

## The problem

`UPDATE`, `DELETE … WHERE` and `ON CONFLICT DO NOTHING` read at a snapshot and write by key. They must lose no update
while 400,000 other changes a second go by, and must never fail because of them.

## Options

These were weighed on paper; only the third was built.

1. **A condition on the table.** Commit only if the table has had no write since. On a busy table that is never true, so
   the leader must park the table's writes for every such statement. This was the first design. Proposals carry many
   tables, so each statement would stall the whole stream for a few round trips.
2. **A fixed array of last-write LSNs, indexed by key hash.** No parking, and constant memory. But with a million
   slots and 4,000 writes in a 10 ms window, a statement on 1,000 rows meets about four false conflicts each time, and
   never commits.
3. **A ring of recent batches' key hashes,** in the ledger. A batch already carries its hashes apart from its rows, so
   an ordinary write only adds a reference to the ring. A guard scans the hashes written since its snapshot.

## Why parking is still there

Validation by key cannot guarantee progress. A statement over a thousand hot rows, which the stream changes 3,000
times a second, loses every round of 3 ms. So a loser asks the leader for a **hold** on the table, reads only the
suspect keys again, and commits. Safety never rests on the hold, and a statement that meets no conflict parks nobody.

## What it replaced

A partial update sends the old row as a hint, and the hint goes stale if a fold both starts and finishes after it was
read. For large transactions the first design kept chunks alive, in packs too, until they committed. That is now one
more kind of guard: it passes if no fold finished since, *or* if its keys were not written since. The gateway answers
both kinds of conflict the same way, and the delta keeps nothing extra.

## When a key is not the row

Checking again by key took a row whose key had changed for a deleted one, and an audit saw 71 of 300 increments made. Starting over
whenever a key has gone would punish every large statement under a stream of deletes, and would miss a key that another row has taken.
A flag in the log's conflict would miss a move between that verdict and the second read. So the catalog says when a table's keys last
changed, and a statement that has suspects starts over if that is after its read. Each such `UPDATE` costs a catalog edit. The
alternatives were weighed on paper, and the cost was not measured.
