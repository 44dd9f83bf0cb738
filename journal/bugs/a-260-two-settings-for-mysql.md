# A-260: Debezium changed MySQL's large unsigned numbers and early dates

Found by an independent test of a real Debezium, by a model. They arrived as -1 and in 2001.

**Cause.** The manual lacked two of Debezium's settings.

**Fix.** It has them. The changed values are valid ones, so Silt cannot tell.

**Test.** The cases of A-260 in `tests/bugs`.

**Cost.** None.
