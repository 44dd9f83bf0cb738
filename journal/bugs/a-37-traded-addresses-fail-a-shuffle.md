# A-37: A query in stages fails with `XX000` after two query nodes trade addresses

**How it showed.** In an independent audit (seed 28003), three seconds after the trade. The coordinator logged "WorkerConnections stream for partition 4 was already consumed". No answer was wrong, and plain restarts do not cause it.

**Cause.** Not confirmed. For a moment the catalog has the other node at the coordinator's own address.

**Test.** The case of A-37, which met the error in 6 of 1,023 queries.
