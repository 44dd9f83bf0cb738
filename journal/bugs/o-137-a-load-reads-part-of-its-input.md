# O-137: A load on a copy of the store is acknowledged with only a part of its input

**How it showed.** It was found by reading, beside [A-110](a-110-an-export-goes-to-a-copy.md). The only query node's endpoint led to a copy that had one of the two objects under a prefix.
A load of that prefix into a table with rows was acknowledged, without the rows of the other.

**Cause.** A bulk load has a log node look for its files. A load through the log reads its shuffle back itself, so no other node had to share its store.

**Fix.** It confirms one object of its shuffle in the same way, before its rows join the transaction.

**Test.** The case of O-137.

**Cost.** If the cluster's store is a bucket, such a load takes a few more requests, and two seconds more while a log node or delta node is silent. Like a bulk load, it gets `40001` if no log node can read the store, or while the nodes have different stores.

**Limits.** The input is listed once, since objects may rightly be added during a load. So an endpoint that comes back from the copy between that listing and the shuffle is not noticed.

**Attack.** An independent tester ran loads under the faults of [A-110's attack](a-110-an-export-goes-to-a-copy.md), and some 860 beside checkpoints. None failed but as the cost says. A load of no rows escaped the check ([O-139](o-139-a-load-of-no-rows-from-a-copy.md)).
