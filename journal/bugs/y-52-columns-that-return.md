# Y-52: A column that returns, or that Debezium had left out, is wrong in older rows

**Found by** a model, from a lead of an independent test of connectors.

**How it showed.** A column that was dropped and added again kept its old values. One that was taken out of `column.exclude.list` gave older rows its default. `error` was null.

**Cause.** Both passed for ordinary columns, though the records show them: the first is missing from one in between, and the second appears amid others, where PostgreSQL adds none.

**Fix.** `suspicions/columns.rs` (in `89f9c351`) follows which columns the records have. `error` names such a column until a snapshot has come, and the second kind gets no default.
The true values are in no record. The first kind looks like a rename that is undone, or a column that was excluded for a while, so its old values are kept.

**Test.** The cases of Y-52 in `tests/bugs`.

**Cost.** A snapshot of only some rows clears the warning too, and an incremental one does so at its first row.
