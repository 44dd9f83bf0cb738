# A-301: Giving a source another user costs a copy

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** The new user could not write the stamp, and the changelog's remedy, `ALTER PUBLICATION … OWNER TO`, had every table copied.

**Cause.** Any write to the publication's row counted as a change, since it may have switched off deletes for a while.

**Fix.** That takes two writes. So the source [counts the row's old versions](../proving-a-mirror.md#counting-the-catalogs-updates), and goes on if there is one and the publication sends everything. The error names a `GRANT`, which never needs a copy.

**Test.** The cases of A-301 in `tests/bugs`.

**Cost.** One more look before each release of the slot. A second `OWNER TO` still costs a copy, unless the first one's old row has been vacuumed, since nothing tells the age of an old version.
