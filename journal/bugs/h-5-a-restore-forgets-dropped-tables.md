# H-5: A restore in place forgets the dropped tables that its checkpoint saved

**How it showed.** An independent test of the operator's tools, by a model, found it. `UNDROP` gave `55000` for a table that was dropped between the last two checkpoints.

**Cause.** The log records their manifest after the checkpoint's LSN, so the checkpoint's own catalog has them as unsaved.

**Fix.** The restore reads the other manifests of that checkpoint, and knows a departed table there by its tablets. That needs no new format, so it also serves a bucket that `1cfe6aed` wrote. A table that a restored cluster lacks now says so, where it used to deny that it had been dropped.

**Test.** The cases of H-5.

**Cost.** A few more reads in a restore.
