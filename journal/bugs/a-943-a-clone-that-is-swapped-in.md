# A-943: A clone that is swapped in gives its staging table's keys (open)

**Found by** an independent test of shared sequences, by a model.

**How it showed.** `t` was replaced by its clone. All 501 staged rows then replaced others.

**Cause, by reading.** A clone has a sequence of its own, and so is no heir.

**Open.** No fix was tried. `1cfe6aed` has it too.

**Tests.** The cases of A-943 are expected to fail.
