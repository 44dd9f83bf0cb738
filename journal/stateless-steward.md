# A steward that remembers nothing

## A job is a call

The design asks for job timeouts, prompt aborts when a runner dies or restarts, and safety when two stewards run. The
options were weighed on paper.

| option | for | against |
|---|---|---|
| Runners watch the catalog for jobs with their name | A job survives a change of leader. | A restarted runner must tell its own jobs from its predecessor's; failures need a second channel back. |
| The steward calls the runner, and the job lasts as long as the call | One rule: an open job with no call is aborted. A dropped call stops the work. | A change of leader throws away the jobs in progress. |

We took the second. Most jobs last seconds. The bad case is a change of leader during the one fold of a 20 GB delta.

## An idle log must stay idle

Cuts and horizons are log entries, so "cut when the log has moved" would never stop. Comparing catalogs would miss a
source's sequence. Instead the steward remembers which LSNs were its own chores, and acts only on the last entry that
was not. Every simulated history ends by checking that the log has come to rest.

## `CHECKPOINT` folds alone

A fold may not publish a bitmap for a file that an open compaction has taken. A bitmap is a set, not a sequence, so the
compaction could no longer tell which rows were dead at its own, earlier start. It follows that a fold can vouch for a
whole tablet only when no other job is open on it. So a `CHECKPOINT` holds back new compactions, waits for the open
ones, and then folds. Ordinary folds go on meanwhile.

## Chunks are sliced, not spilled

A fold must take the whole delta, which may be 20 GB. An external sort would give files that do not overlap. Slices of
256 MiB give files that do, but need no disk and no second code path, and compaction merges overlapping files anyway.

## What the tests found

The simulation passed on its first run but for one test's own set-up, which was suspicious, so we planted bugs:

| planted | stories | random histories (3 seeds) |
|---|---|---|
| Publish bitmaps for a compaction's inputs | caught | missed |
| Collect retired objects before a checkpoint has passed them | caught | missed |
| Sweep the objects of an open job | caught | caught |
| Drop markers in compaction | caught | caught |

The histories miss the first because the runner notices, fails, and is tried again; and the second because it needs a
restart within a window of a second or so.

Running seeds 3 to 119 then failed twice (38 and 79): a scan found an object missing. The collector was right. The
harness read without a pin, a file at a time, for longer than the horizon's lag; the horizon was past its snapshot in
each failure that we looked at. It now pins as a query node does, and a missing object still fails the test.

That failure did not replay from its seed. Tokio's `watch` wakes its waiters in an order that cannot be seeded, and
both the steward and the delta had several on one channel. With those gone, `a_seed_replays_exactly` holds.

Seed 24 then found a real stall, and replayed it. A short network cut left a checkpoint waiting for a request that would
never be answered. The replica was alive, so nobody hedged, and the cut stayed open for the whole of a two-minute
timeout while the log grew. Jobs and the delta's figures had the same flaw. Long timeouts were there so that slow work
would finish. Now each of the three starts short and doubles with every failure, which serves both ends.
