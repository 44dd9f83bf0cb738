# A-944: A copy that is being made while its lender is dropped gives its table's keys (open)

**Found by** an independent test of shared sequences, by a model.

**How it showed.** One transaction made `staging` like `t`, while another dropped `t_old`. Both committed, and 500 staged rows replaced others.

**Cause, by reading.** The copy names a lender that has gone before its commit, so nothing joins it to the heir. That commit should get `40001`.

**Open.** No fix was tried. `1cfe6aed` has it too.

**Tests.** The cases of A-944 are expected to fail.
