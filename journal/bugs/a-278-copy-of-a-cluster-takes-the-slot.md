# A-278: A copy of a cluster takes the original's slot

**Found by** an independent test of scaling and moving clusters, by a model.

**How it showed.** A cluster's folders and bucket were copied and started elsewhere. The original's source copied its table again, and then failed.

**Cause.** The copy has the original's epoch, so it owned the same slot and publication.

**Fix.** A source notes its cluster's store and the addresses of its log nodes. If it finds all of them changed, it takes a new name for its publication, gives up the slot and pauses, as in a cluster from a backup.

**Test.** `a_copy_of_a_cluster_pauses_its_source_and_then_makes_its_own_slot`, and `a_cluster_that_moves_to_other_addresses_keeps_its_slot`.

**Cost.** A cluster that moves in both ways at once needs `RESUME` and a copy, and its old slot is left to the operator. A copy whose store has the same URL at another endpoint is not noticed.
