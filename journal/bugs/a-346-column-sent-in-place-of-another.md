# A-346: A column that is sent in place of another gets its values

**Found by** an independent test of the fixes of MySQL and Kafka sources, by a model.

**How it showed.** After a change of `column.exclude.list`, older rows had the other column's values. `1cfe6aed` does not have it.

**Cause.** A new name amid old ones is taken for the proof of a rename.

**Still open.**

**Test.** The cases of A-346 in `tests/bugs/cases.txt`.
