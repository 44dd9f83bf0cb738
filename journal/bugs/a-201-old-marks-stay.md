# A-201: Old marks stay after the leader has been on a copy

**How it showed.** In seed 34007 of [the audit](../audit-rounds.md), most endpoints led to a copy of the store and back. Long after every table was dropped, the bucket still had two records of
mark 10 beside those of mark 92 (P59). Nothing was lost. `0ea95f3a` deletes them, so this came with the listings that start late.

**Cause,** by reading. The leader remembers up to where it has deleted old records, and lists only from there. While it is on a copy, those deletes go to the copy. A new leader looks back only eight marks.

**Fix.** If a renewal does not find the record that the last one put, the store is not the one that was tidied, and the whole line is listed once.
Looking for the record that had been spared did not work: under writes that is a mark's first, which is put in both stores.
Listing it in every sweep would also do, but would walk all of a versioned bucket's delete markers each time.

**Test.** The case, which also holds on `0ea95f3a`.
