# A-200: A worker on a copy of the store makes other nodes call a file lost

**How it showed.** In seed 34006 of [the audit](../audit-rounds.md), a query node was restarted on a fresh copy of the store. Within a second, a spread query on another node got
`XX001` for a file that a load had just written. That code is not retryable, and says that stored bytes are missing, which they were not (P47). No row was lost, and no answer was wrong.
`0ea95f3a` does the same, so the new fence did not bring it.

**Cause,** by reading. The fence proves a node's store by a probe only before its first write, and a fresh copy passes the check at the start. A worker that only reads is never checked again.
Its error for an absent object then reaches the client as it is. With default settings that was seen only in the first queries after a fold, probably because a peer's cache lends the file later.

**Fix.** Before a query node's store calls any object lost, the log nodes and delta nodes look for it. If one finds it, or none can look, the error is retryable and names the node.
That covers coordinators too, which running the task again at the coordinator would not. It takes no write, so it works on a store that refuses puts.

**Test.** The case, which turns the caches off. The audit no longer excuses `XX001` while endpoints lead to different stores (C-47).

**Cost.** A read of an object that is really gone takes one more round of calls to fail, and half a second more if a witness is silent.
