# A-345: A column that is added as the last is dropped has no default in older rows

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** Older rows had nulls, and `error` said so. `1cfe6aed` does not have it.

**Cause.** Debezium's records do not tell that from a rename, for which the default would be wrong.

**Still open.**

**Test.** The cases of A-345 in `tests/bugs/cases.txt`.
