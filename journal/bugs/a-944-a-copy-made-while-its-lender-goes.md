# A-944: A copy that is being made while its lender is dropped gives its table's keys

**Found by** an independent test of shared sequences, by a model.

**How it showed.** One transaction made `staging` like `t`, while another dropped `t_old`. Both committed, and 500 staged rows replaced others.

**Cause, by reading.** The copy names a lender that has gone before its commit, so nothing joins it to the heir. That commit should get `40001`.

**At first.** No fix was tried. `1cfe6aed` has it too.

**Fix.** [Counters live in the catalog](../counters.md), so there are no heirs.

**Tests.** The cases of A-944.
