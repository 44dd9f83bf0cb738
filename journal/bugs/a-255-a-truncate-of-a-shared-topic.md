# A-255: A `TRUNCATE` of one table emptied all that shared its topic

Found by an independent test of a real Debezium, by a model. The other partition's rows were lost.

**Cause.** `source.table` was not read.

**Fix.** The mirror is emptied only once every table with rows has been truncated. Until then `error` says that truncated rows remain.

**Test.** The cases of A-255 in `tests/bugs`.

**Cost.** They do remain, since no record tells whose a stored row is.
