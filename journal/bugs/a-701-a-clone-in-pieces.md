# A-701: A clone of many files passes the budget of their list

**Found by** an independent test of the fix of [A-643](a-643-a-full-list-of-files-fails-a-source.md), by a model.

**How it showed.** A clone of 1,000 files was accepted, and then every table's writes got `53000`.

**Cause.** Files are announced 256 at a time, and each piece was added to a count that was a second old.

**Fix.** An announcement counts the open loads afresh, and the tables too if a load has committed since.

**Cost.** The leader walks the open loads' files for each piece. That was not measured.

**Test.** The case of A-701.
