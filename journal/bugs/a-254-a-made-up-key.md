# A-254: With a replica identity that is not the key, a delete removed the wrong row

Found by an independent test of a real Debezium, by a model. Row 0 went in place of row 1.

**Cause.** Debezium makes up a key of zeros.

**Fix.** A delete with such a key stops the source, unless the stored row has its other values.

**Test.** The cases of A-254 in `tests/bugs`.

**Cost.** None.
