# A-345: A column that is added as the last is dropped has no default in older rows

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Older rows had nulls, and `error` said so. `1cfe6aed` does not have it.

**Cause.** Debezium's records do not tell that from a rename, for which the default would be wrong.

**Fix.** The record before is read again. A rename keeps the default, so a column with another one is taken for new, and older rows get that.

**Cost.** A rename and a `SET DEFAULT` with no record between them give the same records, and then the default is wrong. So `error` still asks for a snapshot.
If both columns have the same default, older rows get nulls, as for a rename.

**Test.** The cases of A-345 in `tests/bugs`.
