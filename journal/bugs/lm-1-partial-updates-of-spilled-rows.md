# LM-1: Partial updates of spilled rows make a table unreadable

**Who found it.** An independent test of `89f9c351`, by a model.

**How it showed.** On nodes of 1 GiB, a transaction inserted 300,000 rows of 1 kB and set one column of 100,000. It committed in two seconds. Then no query of the table and no checkpoint ended, even after a restart.

**Cause.** Apply read each spilled column whole, 31 MB, for each row. The cache had 16 MiB. The compaction of a chunk and a peek read rows in the same way.

**Fix.** A row is picked out of the pages that hold it, and the rows of a batch are read together. See [the design](../rows-of-spilled-chunks.md).

**Cost.** Spilling sums its bytes once more, and the sums take a thousandth of the spilled bytes in memory. Whole columns are no longer cached.

**Test.** `tests/bugs/delta/spilled_rows.py` counts the bytes that the nodes read for each row. That was 3.6 MB.
