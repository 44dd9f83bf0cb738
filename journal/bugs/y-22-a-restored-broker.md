# Y-22: A broker that was restored from its disk was followed in silence

Found by a model, while it fixed Y-1 and C-4. Its new records at old offsets were skipped.

**Cause.** Only the leader's epoch was checked, and a restored cluster uses the same epochs again.

**Fix.** Each position has a digest of its last record, which is read again at every connection.

**Test.** The cases of Y-22 in `tests/bugs`.

**Cost.** One fetch for each topic at each connection.
