# H-7: A rehearsal's backup replaces the real one

**How it showed.** An independent test of the operator's tools, by a model, found it. A restored cluster backed up to the place that it came from, and `--keep 1` deleted all the original's snapshots.

**Cause.** A place knew only the first ancestor of its cluster.

**Fix.** Each entry names its author. A cluster that lacks what the latest snapshot has is refused, and `--keep` drops only a cluster's own snapshots, until `--take-over`. See [Sharing a backup](../sharing-a-backup.md). Damage to `silt-backup` no longer lets a stranger in, and `silt check --from` reports it.

**Test.** The cases of H-7.

**Cost.** After a restore, or a move of the store, `--keep` spares the earlier snapshots until the flag has been given once.
