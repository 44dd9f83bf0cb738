# What a blind write may promise

**The problem.** An upsert reads nothing, so it never waits and never conflicts. Several wrong answers came from promising more than such a write can know. The main job's writes are all blind,
so no fix could add a round trip to them.

## Its count (K-23, A-114)

| option | result |
|---|---|
| Ask the delta for the keys' versions, as `0ea95f3a` did | Two round trips for each batch, and still wrong in a race, after a `TRUNCATE`, or with a delta node away. Two blocks that outrank each other on different keys have counts that fit no order. |
| A read set for each upsert | Exact, at a seventh of the throughput: see [K-23](bugs/k-23-ignored-upsert-is-returned.md). |
| **Count the changes that were sent** | True in every order. `RETURNING` tells which won, and only it pays for a read set. |

The last deletes about 400 lines, a message between nodes, a budget of memory, and the second read of a bulk load's rows.
