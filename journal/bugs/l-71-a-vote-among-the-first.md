# L-71, L-76: After a restart, the first nodes to answer can move the cluster to a copy of its store

**How it showed.** An independent review of [K-30's fix](k-30-leader-on-a-copy.md) restarted everything, with two log nodes on a copy and the delta nodes late. Those two of five wrote to the copy, or stopped
the sound log node (L-71). With all three log nodes on a copy that lacked the last fold, and the delta nodes paused, that copy became the store, without the fold's rows (L-76).

**Cause.** Where no node had written yet, the greater number of those that answered decided, however few they were and whatever their store held.

**Fix.** If the answers differ, it takes most of all the log nodes and delta nodes to decide, absent ones included. Unless all of them agree, the store must also hold every object that the catalog and
the last checkpoint refer to. Until then the node warns, and writes nothing but its probe.

**What was rejected.** To demand a whole store always. One lost object would then stop every fold after the next restart.

**Tests.** The cases of L-71 and L-76.

**Cost.** After a restart of everything with a node absent, the leader lists the bucket once. If an object was lost as well, folds and checkpoints waited for that node. That was [L-85](l-85-a-lost-object-and-an-absent-node.md), whose fix asks for a whole store less often.
