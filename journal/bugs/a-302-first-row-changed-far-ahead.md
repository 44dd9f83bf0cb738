# A-302: A new partition whose first row changes far ahead costs a copy

**Found by** an independent test of the fixes of sources and shards, by a model.

**How it showed.** One transaction made a partition and filled it, 30 MB of other changes followed, and then an update of its first row. The table was copied again.

**Cause.** That row is sought in the server's present, to rule out a `TRUNCATE`. The commit could not wait for the stream to account for it, since it was full.

**Fix.** The source reads on without writing, until the stream has told what became of the row, and then starts again from its position. Committing in doubt was rejected, since it could show truncated rows.

**Test.** The cases of A-302 in `tests/bugs`.

**Cost.** Such a backlog is read twice. While another table of the source is being copied, it still costs a copy.
