# L-152: A load that begins on a copy of the store is told that its input does not exist

**How it showed.** It is what the fix of [L-141](l-141-a-load-blames-its-input-for-a-copy.md) left. The load got `58P01`, where a fault should give a retryable error (P47).

**Cause.** The input is listed through the same endpoint as the store.

**Fix.** That error too is given only once the log nodes and delta nodes have looked for the coordinator's probe. If one misses it, the load gets `40001`.

**Test.** The case of L-152.

**Cost.** A load with a wrong name takes a few more requests to fail, and five seconds more while a log node or delta node is silent. It gets `40001` if its node cannot write to the store. Just after a restart of everything it takes eight seconds.
