# Readers behind a large commit

## The problem

An update of 10 million rows stopped look-ups of its table for 6 to 31 s, and the aim is 0.5 s at ten times that size. Its pieces reach the delta nodes early, but are only kept. Their keys are resolved and their rows appended
at the commit, and a reader waits until its tablet has applied everything up to its snapshot.

## The options

| option | why, or why not |
|---|---|
| Apply faster | At 100 million rows it would take 200 million a second. |
| Let readers use the snapshot before the commit, until it is applied | Small writes that follow it in the log have been acknowledged, and must be seen. To hold those instead would stop the stream. |
| Apply first the keys that a reader asks for | A row's position depends on every change before it, and replicas must agree on positions. |
| **Answer look-ups from the tablet's queue** | Chosen. A row's values depend only on the changes to its own key. It needs no new format of the log, and changes no position. It does nothing for scans. |
| Apply pieces as they come, into hidden chunks | Not built. It is the only option that helps scans, and they would still have to fetch all the new rows. |

**Hidden chunks** need a new step in the log, because old entries must give their old positions. Each later write must look in the hidden keys too, to move a pending tombstone to its own row. Each swap must move the pending tombstones of the files that it replaces.
And the key map must take in millions of keys at once, so it needs two levels.

## How a look-up peeks

- **It races the usual way, after 50 ms.** So a look-up that is not held up costs nothing more, and a peek may refuse whatever is hard: an `ALTER`, a split, or a version that a swap may forget.
- **Each staged batch keeps four bytes of each key's hash, sorted.** A Bloom filter for each of thousands of batches would send every peek to dozens of them, which may have spilled.
- **It does not ask how far apply has got within a batch.** A key's version never falls, so making its last changes again leaves it as it was. That would be false if a table's changes could be with and without versions.

## The figures

An `UPDATE` of all 10 million rows of a table of four tablets, beside 15,000 changes a second to its newest tenth. One client looks up the last key or a random one. These are development builds, alternately,
with the whole cluster on four cores of a machine whose load was about 100. The run did not check the values that were read.

| seconds | before | after |
|---|---|---|
| the worst look-up | 10.6, 13.1, 10.5 | 0.62, 0.44, 0.32 |
| the worst small write | 0.48, 1.01, 0.91 | 1.37, 1.19, 0.69 |
| the `UPDATE` | 16, 34, 24 | 30, 23, 24 |

**It has not been run at 100 million rows.** Three more runs, two before and one after, ended early: a `count(*)` that had waited for the commit failed with `40001`, since its snapshot had grown too old meanwhile.

A seeded test compares peeks with apply wherever a turn has ended, and caught a planted fault that passed over changes of an equal version. The replicas' histories check peeks against a map, and half of the simulation's seeds peek at once.

## What is left

- Scans still wait, and one that waits for long can fail as those did.
- If the writes behind the commit fill the node's queues, it stops reading the log, and look-ups wait too. That takes about 6 s of the benchmark's whole stream. Those writes could spill as staged ones do.
