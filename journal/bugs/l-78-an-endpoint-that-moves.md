# L-78: A running node's endpoint comes to lead to a fresh copy of the store

**How it showed.** A proxy between a delta node and the store was switched to a fresh copy, as a failover to a replicated bucket might. The node folded rows into the copy, and the table gave `XX001`.

**Cause.** A node [puts a probe](k-30-leader-on-a-copy.md) only before its first write. After that, a copy shows only once it lacks two marks.

**Fixed in part.** Those who need a job's output fetch it before the swap. If one of them cannot, the runner now has the leader look for a probe, and the job fails if that is not found.

**Still open.** A leader whose endpoint moves puts its marks and manifests in the copy, and until two marks are made a delta node can put a checkpoint's packs there, or a fold that no other node fetches. Nothing is deleted in the original, but neither store is then whole.
A probe before every mark and every pack would catch one node that moves, at about six more requests each. It was not tried. If all the log nodes and delta nodes move together, no node can tell.

**Tests.** The cases of L-78. That of the log nodes is expected to fail.

**Cost.** A job whose output someone could not fetch in time takes a probe, and waits up to two seconds for the leader.
