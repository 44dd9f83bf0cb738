# A-259: The lag was under a second while an open transaction held up a partition

Found by an independent test of a real Debezium, by a model. A record of 15 s before was missing.

**Cause.** The last stable offset was taken for the partition's end.

**Fix.** The lag goes by the high watermark.

**Test.** The cases of A-259 in `tests/bugs`.

**Cost.** None.
