# A-943: A clone that is swapped in gives its staging table's keys

**Found by** an independent test of shared sequences, by a model.

**How it showed.** `t` was replaced by its clone. All 501 staged rows then replaced others.

**Cause, by reading.** A clone has a sequence of its own, and so is no heir.

**At first.** No fix was tried. `1cfe6aed` has it too.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-943.
