# C-21: One damaged table stops every table's checkpoints

**Found by** a model's reading of the documented limits against the promises. It was part of [L-114](l-114-a-restore-needs-replaced-objects.md).

**How it showed.** No checkpoint finished once a table that could not be rebuilt had been written. The log filled, and every table's writes were refused.

**Cause.** Only a replica could save a tablet, so the log had the only copy of those writes.

**Fix.** The leader [saves the tablet's part of the log](../../crates/delta/src/checkpoint/carried.rs) in packs, beside its last whole state. Only this option was built.

| option | |
|---|---|
| Refuse the table's writes | The writes from before the damage was seen would still hold the log. |
| Keep the old manifest, and every edit since | The delta nodes' dispatcher could replay it as it is. But it grows with other tables' jobs, and keeps the bounds of their erased rows. |
| **Save only the steps that each tablet must apply** | Chosen. The routing of edits to tablets is now written twice. |

The log is still kept if a job's output since the last checkpoint is lost and cannot be made again, because only the log can make it.

**Cost.** While a tablet is damaged, the leader reads the log since the last checkpoint twice for each checkpoint. Its table gets `53000` once the saved steps are large. A snapshot that has such steps cannot be cloned from,
and `silt check` verifies only that tablet's checksums. The collector always reads the last manifest before it deletes retired objects. Manifests, packs and the catalog each have a new member in data version 17.

**Tests.** The cases of C-21. One had asserted that the checkpoint waits. It now asserts that it finishes, and still that the table has every row.
