# A-950: Rows that are staged after a swap's `setval`, in its transaction, get keys that the table gives again

**Found by** an independent test of shared sequences, by a model.

**How it showed.** One transaction swapped `t`, dropped the old one, called `setval`, and staged rows. Those then replaced the next rows of `t`.

**Cause, by reading.** Until the commit, `staging` takes values from the dropped lender, and the heir's new sequence does not skip them.

**At first.** No fix was tried. `1cfe6aed` has it too.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-950.
