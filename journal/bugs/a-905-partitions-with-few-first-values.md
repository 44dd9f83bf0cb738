# A-905: A partitioned table of MySQL whose key begins with few values is copied from its start after each cut

**How it showed.** An independent test of the fix of [A-804](a-804-partitions-are-sorted.md), by a model, cut the copy of a small partitioned table with the key `(a, b)` and 19 values of `a`. All 13 tries began at its start. That fix caused this.

**Cause.** A partitioned table is read in no order, so only ranges of the first column remain, and one with few values cannot be divided.

**Not fixed.** The order might be kept where the whole key is of integers, which was not tried.

**Test.** Its case in `tests/bugs/mysql/last_keys.py`, which is expected to fail. It makes six cuts.
