# R-6: `rows_copied` counts a copy twice as it ends

**How it showed.** Two cases failed once each, since they read `silt.sources` just after a copy. A model that looked for flaky tests found more that do so. An independent test of sources saw it too, as A-802.

**Cause.** The column added the node's last report to the catalog's count of the copies that have ended. That report still had the same rows until the next one came.

**Fix.** A report counts only while the catalog says that a copy is due.

**Test.** The case of R-6. The cases of interrupted copies of PostgreSQL, which had been made to wait, again read the count at once.

**Cost.** None.

**Not changed.** If another copy is due before the next report, the count is too high until then.
