# G-40: A shard stalls for ten minutes when another widens a column

**Found by** a random test of the fix of A-263, by a model.

**How it showed.** Three of five shards stopped committing, with no error, as a fourth changed a column's scale.

**Cause.** Rows that were made for an earlier schema are converted at the commit. If the new one would have given them other values, that needs the snapshot in which the old one was seen, which a source never notes. So the commit failed with an error that may pass, and was sent 1,200 times.

**Fix.** The rows of a source's table are simply converted. They are read as the shard's own types, and nobody else writes their keys.

**Test.** `a_shards_copy_goes_on_while_another_widens_a_column`.

**Cost.** None.
