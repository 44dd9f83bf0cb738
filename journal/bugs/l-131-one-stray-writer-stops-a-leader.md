# L-131: One delta node whose endpoint has moved stops a leader that has the original

**How it showed.** In an independent audit (seed 29103), a delta node's endpoint led to a fresh copy while every other node was killed and started again. The new leader stopped, saying that its store was a copy. It was the original.

**Cause.** A node that has written already decides about a new node's probe, since [all writers are taken to have one store](k-30-leader-on-a-copy.md). An endpoint that [moves under a running node](l-78-an-endpoint-that-moves.md) breaks that.
Each later leader is judged in the same way, until the endpoint is mended. No row is at risk: a node that stops has written nothing.

**Fix.** A node whose probe is missed waits, and warns with the names of those that miss it. It stops only if they are most of the log nodes and delta nodes, and nothing shows that a leader has had its store: the last mark there was put at
another address, and none has come since. A first version looked only at the address. It stopped a sound delta node that spelled it in another way, in a case of [L-130](l-130-a-copy-still-wins.md).

**Test.** The case of L-131, which now also mends the endpoint, and demands a fold.

**Cost.** A node on a mirror, or on a copy at the original's address, now waits where it stopped. Folds can wait with it, until it is mended or stopped.
