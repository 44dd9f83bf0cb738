# E-9: A suspended rollup writes a row's value to `node.log`

**Found by** an independent test of rights, secrets and erasure, by a model.

**How it showed.** The error of a cast quoted the value, which stayed after the row was erased.

**Cause.** The whole error was logged. So was that of a source which stopped at a row.

**Fix.** `Error::without_values` gives only the SQLSTATE of an error that users' data can cause. The system table still has the text.

**Tests.** The cases of E-9 in `tests/bugs`.

**Cost.** The log says less.
