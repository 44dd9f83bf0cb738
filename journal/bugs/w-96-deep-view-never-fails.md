# W-96: A deep view that could not be planned never gave its error

**How it showed.** A test of [X-70](x-70-column-takes-over-a-name.md) nested views beyond the limit of 64. The query kept a core busy until it was cancelled.

**Cause.** Several passes look up each name, and only a view that had been planned was remembered. So a failure was tried again at each level, for each try of the level above.

**Fix.** A query remembers its views' failures too.

**Test.** The case of W-96.

**Cost.** None.
