# H-30: A lost file that `1cfe6aed` wrote cannot be made again

**Found by** a model, from reading the fix of [C-14](c-14-a-lost-file-is-not-made-again.md).

**How it showed.** A cluster folded, stopped and was upgraded, and that file was damaged. No checkpoint finished.

**Cause.** The envelopes in a file and its index have the data version, so the job gave other checksums.

**Fix.** The runner then tries once more with the data version before its own. The catalog's checksums still decide.

**Test.** The case of H-30.

**Cost.** A job that cannot be repeated is run twice in each attempt.
