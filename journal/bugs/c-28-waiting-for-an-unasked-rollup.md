# C-28: A reader waits ten seconds for a rollup that nobody asked for

**How it showed.** A review of the documents, by a model, found it. In the case, a sum of one row times out after 9 s, because its table's automatic rollup waits for the store.

**Cause.** Readers of large tables already weighed the wait against a scan. Those of a table with under a million rows in files always waited, so that a view could be tried on a sample.

**Fix.** That exception is now only for materialized views.

**Test.** The case of C-28.

**Cost.** After a large commit, more readers of small tables scan.
