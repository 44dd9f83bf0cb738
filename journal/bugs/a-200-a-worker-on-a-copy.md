# A-200: A worker on a copy of the store makes other nodes call a file lost (open)

**How it showed.** In seed 34006 of [the audit](../audit-rounds.md), a query node was restarted on a fresh copy of the store. Within a second, a spread query on another node got
`XX001` for a file that a load had just written. That code is not retryable, and says that stored bytes are missing, which they were not (P47). No row was lost, and no answer was wrong.
`0ea95f3a` does the same, so the new fence did not bring it.

**Cause,** by reading. The fence proves a node's store by a probe only before its first write, and a fresh copy passes the check at the start. A worker that only reads is never checked again.
Its error for an absent object then reaches the client as it is. With default settings that was seen only in the first queries after a fold, probably because a peer's cache lends the file later.

**What was tried.** Nothing. A fix could have the coordinator run such a task again itself, and believe only its own store. A worker could also ask the fence before it calls an object lost, as a load's does since L-141.

**Test.** The case, which is expected to fail. It turns the caches off.
