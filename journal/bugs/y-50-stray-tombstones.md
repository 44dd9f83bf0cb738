# Y-50: A tombstone that is parted from its delete removes a later row

**Found by** a model, in the search for the cause of Y-41.

**How it showed.** A row was deleted and inserted again. The producer then repeated a batch that began with the delete's tombstone, and the row went, in silence.
In a simulation it also stopped topics of one partition, at a change of key.

**Cause.** A tombstone was ignored only just after its delete, and otherwise taken for all that compaction had left of one. A retry or a new partition parts them too.

**Fix.** The position notes how far a partition has had holes. Past that, a tombstone does nothing, if the topic's records have positions.

**Test.** The case of Y-50 in `tests/bugs`.

**Cost.** A tombstone that another program writes to such a topic no longer deletes a row.
