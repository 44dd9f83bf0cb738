# L-122: One mark that lands in an empty store makes it pass for the cluster's

**How it showed.** The case of [L-77](l-77-a-store-without-its-disk.md) failed once on a busy machine: when the store had its disk back, every node stopped. That run's logs were not kept, so the cause was found by reading.
A case that puts such a mark by hand ends in the same way.

**Cause.** Any mark stood in for the object `cluster`. A put of one that was under way when the store restarted without its disk was retried into the empty bucket. The leader then went on marking there, and the original became an old copy.

**Fix.** It takes two records of the line to stand in for that object. The leader keeps two, and puts no second one beside a lone record unless `cluster` is there.

**What was left.** Two puts of different records could be under way at that moment. That was [L-140](l-140-two-marks-in-an-empty-store.md).

**Test.** The case of L-122.

**Cost.** A store that has lost both `cluster` and one of its two records is refused.
