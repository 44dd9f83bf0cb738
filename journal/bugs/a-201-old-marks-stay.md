# A-201: Old marks stay after the leader has been on a copy (open)

**How it showed.** In seed 34007 of [the audit](../audit-rounds.md), most endpoints led to a copy of the store and back. Long after every table was dropped, the bucket still had two records of
mark 10 beside those of mark 92 (P59). Nothing was lost. `0ea95f3a` deletes them, so this came with the listings that start late.

**Cause,** by reading. The leader remembers up to where it has deleted old records, and lists only from there. While it is on a copy, those deletes go to the copy. A new leader looks back only eight marks.

**What was tried.** Nothing. A fix could set that place back after a round of the lease has failed, or let the sweep of the whole bucket delete old records.

**Test.** The case, which is expected to fail. It holds on `0ea95f3a`.
