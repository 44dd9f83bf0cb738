# H-43: `silt node --restore-from` cannot choose a snapshot

**Found by** a model's reading of the code, during an independent test.

**How it showed.** The log nodes stopped with [H-21](h-21-a-rehearsal-is-the-latest-snapshot.md)'s refusal, which asks for `--snapshot`.

**Cause.** Only `silt restore` had that option.

**Fix.** `silt node` has it too, and reads `SILT_RESTORE_SNAPSHOT`.

**Cost.** None.

**Tests.** The case of H-43.
