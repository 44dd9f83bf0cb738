# AR-2: Some values change a fingerprint (open)

**Found by** an independent test, by a model.

**How it showed.** Booleans, nulls, a minus after a keyword, lists of casts, and a list that passes the 4,096 bytes of text that are kept each gave another fingerprint.

**Cause,** as read. The first two are kept as words, the minus passes for a subtraction, only lists of bare values are folded, and the text is hashed after it is cut. A fix will change those statements' fingerprints once.

**Fix.** None has been tried yet.

**Test.** Its case in `tests/bugs/operations/recorded_costs.py`, which is expected to fail.
