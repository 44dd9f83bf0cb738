# L-113: A leader whose endpoint moves while its witnesses are silent leaves the original behind

**How it showed.** An independent review of [L-78](l-78-an-endpoint-that-moves.md) killed the delta nodes, and switched the log nodes' endpoint to a fresh copy. The leader made its marks there. When all were given the original again,
they refused it as an old copy, for good. An independent audit met the same at random, as A-61.

**Cause.** A witness that was down, failed, or was silent for a few seconds counted as agreeing.

**Fix.** Marks still go on, but those that follow a mark which no delta node has seen are counted in the catalog, and no store is an old copy for lacking them. The count goes back to zero once a delta node sees the last mark, and
falls when one reports its store's last mark for a checkpoint. A checkpoint ends only once a delta node has seen its manifest, so the original lacks nothing but marks. Back on the original, the leader puts its last mark there and goes on.

**What was rejected.** To make no mark until the last has been seen. The line would then stand still while the delta nodes are away, and could not show that the log had gone back over those writes.

**What was left.** A new leader whose store had another address than the last mark needed no witness, since that was taken for the operator's move. That was part of [L-130](l-130-a-copy-still-wins.md).

**Tests.** The cases of L-113. The simulation's nodes now answer as witnesses.

**Cost.** No checkpoint ends while no delta node can read the store, even if only the catalog has changed. A copy that was made after the last witnessed mark is not yet called old. The catalog has a new field and the log two new commands,
in data version 14, and a witness's answer has a new field.
