# L-131: One delta node whose endpoint has moved stops a leader that has the original (open)

**How it showed.** In an independent audit (seed 29103), a delta node's endpoint led to a fresh copy while every other node was killed and started again. The new leader stopped, saying that its store was a copy. It was the original.

**Cause.** A node that has written already decides about a new node's probe, since [all writers are taken to have one store](k-30-leader-on-a-copy.md). An endpoint that [moves under a running node](l-78-an-endpoint-that-moves.md) breaks that.
Each later leader is judged in the same way, until the endpoint is mended. No row is at risk: a node that stops has written nothing.

**What a fix needs.** The new node cannot tell this from its own start on a copy. It could wait instead of stopping, if its store has the address of the last mark. That has not been tried.

**Test.** The case of L-131.
