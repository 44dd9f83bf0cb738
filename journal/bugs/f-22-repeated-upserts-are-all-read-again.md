# F-22: A transaction of repeated upserts stops a feed for seconds

**How it showed.** 10,000 partial upserts of 100 keys, beside a feed of those keys, took 36 s to commit and held the feed up for 8 s. Before the fix of D-1 that took 0.1 s.

**Cause.** To price its repeated updates, that fix made the transaction's hints conflict with any write. Each statement was then read again by itself, in each round, and at last under a lock.

**Fix.** The repeated keys have a read set of their own, which covers no statement. After a conflict on it, their rows are read together and only measured.
A table with no column of variable length needs no such read set.

**Test.** `entry_cost::repeated_partial_updates_are_priced_again_but_not_read_again_after_a_conflict`.

**Cost.** None. The commit takes under a second.
