# L-113: A node whose endpoint moves while its witnesses are silent goes on with the copy (open)

**How it showed.** An independent review of [L-78](l-78-an-endpoint-that-moves.md) killed the delta nodes, and switched the log nodes' endpoint to a fresh copy. The leader made its marks there. When all were given the original again, they refused it as an old copy.

**Cause.** A witness that is down, fails, or is silent for a few seconds counts as agreeing.

**What is at stake.** By reading, no row is dropped for it. A checkpoint still ends only if the leader's own store has every new file and pack, so that store is whole, though the manifest may be there alone. In the other
direction, a job's output can be only in its runner's copy. The table then fails with `XX001`, and the log is not truncated, until those objects have been copied.

**Considered, but not built.**

- A checkpoint could demand that some delta node has seen its manifest. That keeps the manifest in the original, but not the marks, so the case would still fail. It would need a longer wait for a slow link, and witnesses in the simulation, which has none.
- A mark could demand the same. Then the line would stand still while the delta nodes are away, and could not show that the log has gone back over those writes.
- The other log nodes could be witnesses too. That helps only if they have not moved with the leader.

**Test.** The case of L-113, which is expected to fail.
