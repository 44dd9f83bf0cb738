# F-2: A copy of a cluster, with its own addresses and store, takes the original over

**Who found it.** The directed review of `d69194e`.

**How it showed.** A copy of a running cluster's folder was started on other ports. The original's log nodes exited as replaced, and its other nodes followed the copy's log.

**The cause.** A log node asked the addresses on its disk, whatever `--join` said, and claimed its voter id there with a higher generation.

**The fix.** A node that claims a new address records that it is moving. Until a voter that is not moving has answered it, or every voter has, it asks only its `--join`. In a copy every node is moving, so they find only
each other, and need no consent. The mark is on disk, because after a restart a node cannot otherwise be told from one whose peers have all been replaced.

**The tests.** The log's `copies::`, and `stores::a_copy_with_its_own_store_is_a_cluster_of_its_own`. The same copy on the original's store is `stores::a_copy_on_the_same_store_stops_and_the_idle_original_goes_on`.

**The cost.** A node that moves with its disk can no longer find its peers if every address in its `--join` is out of date.

**What is left.** A copy whose `--join` names the original is a replacement of its nodes, and is taken for one. The addresses in the copy's catalog were [a bug of their own](l-20-copy-reads-the-original.md).
