# Apply in short turns

## The problem

At full size, apply held some tablet's lock a thousand times a second, for 2 ms each, and for 5 to 25 ms when it sealed a chunk. Every query of that table waited.
It also cost 5.7 µs a change on two replicas, of which the key map and the tombstones were 1.8 and the key indexes 1.4.

## What the profile showed

Over half of the key map's samples were on the load of a slot that had been prefetched. The slots of 1,024 changes were asked for together, then the files were
probed, and only then were they written. We think that by then the processor had lost those pages' addresses; that was not measured. The rest was the
comparison with the key in its chunk, which was made twice, and the bit of each dead row, which nothing prefetched.

## What we chose

| | |
|---|---|
| **A turn is prepared under a shared lock.** Selecting changes, looking keys up and narrowing a full chunk only read the tablet. | The lock is upgradable. With a plain one, upkeep would queue to write, and readers would queue behind it. |
| **A turn ends after 0.2 ms,** or after as long as it waited for readers. | With a fixed length, a stream of slow readers would have let apply through for a fifth of a millisecond each. |
| **Keys are prefetched 64 at a time,** and again just before they are written, with their dead bits. | |
| **A key of eight bytes is never compared.** XXH3 is a permutation of those, which a test shows by undoing it. | One bit of the entry says that its key has that length. Other keys are compared once, and not twice. |

A map from recent keys straight to their places in files was weighed again, and not built. The hot week has 43 million keys, so it would take about a gigabyte a node,
and each of a row's three or four rewrites would cost a random write to it. That is about what the probes cost now.

## The figures

`examples/apply.rs` at 800,000 changes a second with four tablets, in the `dev` profile. Old and new ran at the same moment, on a machine with a load of about 100,
and the changes were not timed one by one. The example has no readers, so how long they now wait was not measured.

| ns a change, pair by pair | before | after |
|---|---|---|
| integer keys | 2,194; 1,693; 2,090; 2,200; 1,718 | 1,888; 1,815; 1,842; 2,142; 1,677 |
| random keys | 2,228; 2,139; 2,319 | 1,996; 2,182; 2,248 |

The median pair gained 3%, the best 14%, and the worst lost 7%. That is within the noise, and far from the sixth that we expected. In one profile of both, with random keys, the key map,
the tombstones and the loop went from 1.8 times the cost of the columns to 1.6. So most of the misses only moved to the prefetches. The floor of 0.17 µs a replica is still far away.

Six faults were planted in this and in [the merged index](merged-key-index.md), one at a time, and the unit tests caught each: a level that is skipped, a continued page
that is not followed, no search after damage, a mostly dead chunk forgotten between turns, an older generation not searched again, and a dead page not fetched again.

## What is left

- Columns are now the largest part of apply, and the filters of overlapping files the next.
- A partial update that fills a chunk still seals it under the lock.
