# A-920: A staging table that was rebuilt from itself parts from its table at a swap

**Found by** an independent test of the whole system, by a model.

**How it showed.** `staging` was replaced by its own `LIKE` copy. After a swap of `t` and the drop of the old one, both gave the same keys, and staged rows replaced 501 others.

**Cause, by reading.** The copy is its own original, so it looks as much like a table that was swapped in as `t` does, and each is its own heir.

**At first.** No fix was tried. `1cfe6aed` has it too. Two fixes of this class have each left gaps, since they find heirs by name. One sequence that outlives its table would close it, but the manual promises each copy a sequence of its own.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-920.
