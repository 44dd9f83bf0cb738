# A-621: Two slow servers hold up every comparison of their node

**Found by** an independent test of the fix of G-51, by a model.

**How it showed.** A tiny source followed nothing for over 50 seconds, while two others waited for their servers.

**Cause.** A node compared two tables at a time, and a turn was kept while the server was read.

**Fix.** A turn is taken only to scan a large mirror, which waits for no server.

**Test.** `other_servers_comparisons_hold_up_no_source`.

**Cost.** Any number of sources may read their servers at once, each with one batch of rows.
