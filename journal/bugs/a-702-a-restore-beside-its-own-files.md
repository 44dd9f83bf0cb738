# A-702: `RESTORE TABLE` is refused if its table has over half of the list of files

**Found by** an independent test of the fix of [A-643](a-643-a-full-list-of-files-fails-a-source.md), by a model. No release had it.

**How it showed.** It got `53000`, and no wait helped.

**Cause.** Its files were counted beside those that they replace.

**Fix.** A copy names the table that it replaces, and counts only for what it has beyond that one's files.

**Cost.** Until its commit, the list can be longer than its budget by that table's files.

**Test.** The case of A-702.
