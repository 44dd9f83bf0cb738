# H-50: A repeatable clone has a column that was replaced after its snapshot

**Found by** an independent test of transactions, by a model, as a lead.

**How it showed.** Another session dropped a column and added one of that name. The clone had the new one's default, where the snapshot had the old values.

**Cause.** A clone is of a later checkpoint, and checked only that no row had been written since.

**Fix.** It also gets `40001` if a column's name has gone to another column.

**Test.** The case of H-50.
