# L-51, L-52: No checkpoint finishes although a log node can write to the store

**How it showed.** With two log nodes cut off from the store, each [gave way](l-35-leader-without-the-store.md) to the other, and never to the third. In L-52 only the leader's puts were lost, and it stayed.
Either way the log could only grow.

**Cause.** The heir was the follower with the longest log, whatever its link. The leader tested its own link with a listing.

**Fix.** Once its requests have failed or a checkpoint has been open for 30 seconds, the leader tries a put. If that fails, it asks the followers to try one, and hands over only to one that could.
The delta nodes' reports no longer matter.

**Tests.** The cases of both ids, which fail without the fix.

**Cost.** The leader gives way after 50 seconds or so, where it took 30. While the store is away for everyone, each log node tries a put about once a minute.
