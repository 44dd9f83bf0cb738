# A-760: A Kafka mirror from before the upgrade stays wrong where a new one tells

**Found by** an independent test of the upgrade, by a model. **It is open, and no fix has been built.**

**How it shows.** Connect repeats its snapshot after ten rows were deleted. They stay, with no `error`. And a snapshot of one row ends a warning about a column.

**Cause.** `1cfe6aed` did not note whether a table had rows before its source. So each of its tables is taken to have had some, and [is not counted](y-66-a-busy-table-ends-a-warning.md). `RECOPY TABLE` ends that.

| option | objection |
|---|---|
| Take every old table to have only its topic's rows | That also allows a copy unasked, which would lose a user's own rows. |
| Only count it | A table with a user's own rows would have an `error` that no snapshot ends. This is the likeliest fix, with a mark that tells old tables from new ones. |

**Tests.** The cases of A-760 in `tests/bugs/cases.txt` have the warning about a column.
