# A-413: A label that only the new primary has stops the source

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** The source failed, and said that a message was malformed.

**Cause.** The comparison read the log by the old labels before it checked them.

**Fix.** It checks the definition first, and has only that table copied.

**Test.** The cases of A-413 in `tests/bugs`.

**Cost.** None.
