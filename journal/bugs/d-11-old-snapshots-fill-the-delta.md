# D-11: Read-only snapshots kill both delta nodes

**Who found it.** The directed review of `d69194e`.

**How it showed.** Sixteen old snapshots of one large tablet were read after a restart, and each got its own copy of the keys.

**Cause.** Rehydrated tablets were bounded only by `delta.budget_bytes`, which includes the disk.

**Fix.** Their keys may take half of what the live tablets leave of `delta.unspillable_bytes`, and they are filled one at a time. The coldest
go first, as soon as another snapshot is asked for. The snapshot that was read last always stays, or it could never be read.

**Test.** The case `reading_old_snapshots_does_not_kill_the_delta_nodes`.

**Cost.** Readers of several large old snapshots wait for each other, and their tablets may be restored again and again. One snapshot could
still pass the bound, until [F-40](f-40-one-old-snapshot-passes-the-memory.md).
