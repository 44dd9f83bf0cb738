# L-151: A node that has missed a deleted object stops folds or loads once it loses the store

**How it showed.** An independent review of [L-130](l-130-a-copy-still-wins.md) deleted a bulk load's file between the coordinator's look and a follower's, and then took the store from that follower. No bulk load succeeded again, although there was only one store.

**Cause.** Any miss was an objection, even of an object that had been collected meanwhile. It stood until that node agreed with the one that had heard it, which might not ask again for days.

**Fix.** After a miss, the node that asked looks again itself. If the object is gone, the step fails and nobody has objected. And only the leader, which keeps asking, [holds to an objection](l-150-an-objection-is-forgotten.md) for more than a minute.

**Test.** The case of L-151.

**Cost.** One more request for each object, after a miss.
