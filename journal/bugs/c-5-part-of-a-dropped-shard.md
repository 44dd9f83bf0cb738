# C-5: Part of a dropped shard's first copy comes into view

**Found by** a reading of the documents by a model, and then reproduced by another.

**How it showed.** A shard was dropped while it copied, and then the only other. The table showed 18,000 to 61,000 of its 1,500,000 rows.

**Cause.** Nothing deleted those rows, and the catalog forgot that they were hidden when the last source left.

**Fix.** A source counts as feeding a table until its rewrite is done, and its task does that with no server, even after `FORCE`. What an earlier release has left hidden is adopted by the first of the table's sources that runs or leaves. That was tried once on a cluster of `1cfe6aed`, whose 39,755 hidden rows were removed.

**Test.** The cases of C-5 in `suspected_cases.py` and `shard_rewrites.py`.

**Cost.** After such a `DROP SOURCE`, others get `55000` for a write to the table until the rows are gone. The lead about `RESTORE TABLE`, `UNDROP` and backups was [run, and held](../proving-a-mirror.md#the-testers-leads): the first refuses a state with hidden rows, a fed table cannot be dropped, and a restored source settles its rewrites while it is paused.
