# H-12: Two backups with `--keep` leave nothing to restore

**How it showed.** An independent test of backups, by a model, found it. With one listing delayed, both exited with 0, and the only snapshot lacked its manifest.

**Cause.** A backup took its number after it had checked its objects. Its deletes could also reach an object that a later snapshot needed.

**Fix.** It takes its number first, and deletes only what no later entry may name. See [Sharing a backup](../sharing-a-backup.md).

**Test.** The cases of H-12.

**Cost.** Two more listings of `snapshots/`. A file that returns to the cluster after `--keep` has passed it is copied again, even if an older snapshot has it.
