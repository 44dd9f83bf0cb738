# A-262: Records that expired during the copy after a `TRUNCATE` were missed

Found by an independent test of a real Debezium, by a model. The table lacked two rows after a stop and a `SKIP`.

**Cause.** The copy started over from whatever the topic still had.

**Fix.** Most `TRUNCATE`s need no copy now. One that does keeps its mirror's offsets until it is in, and stops at a gap after them.

**Test.** The cases of A-262 in `tests/bugs`.

**Cost.** None.
