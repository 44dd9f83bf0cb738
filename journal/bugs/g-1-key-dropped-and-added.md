# G-1: Rows are lost while a table is without its key

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** Under `REPLICA IDENTITY FULL`, a transaction dropped the primary key, loaded duplicates, deleted the older ones and added the key again. The mirror had 100 rows of 150.

**Cause.** The stream names no key under that identity, and a look knew a key only by its columns.

**Fix.** A key is also known by its constraint and its index's file. If both differ, and rows came without a key, the table is copied. Either alone would copy too often: widening a column replaces the constraint, and `REINDEX` the file. The same mistake let a partition have another identity for a while, so its description is now checked too.

**Test.** `rows_that_are_loaded_while_the_key_is_dropped_stay`, and the other cases of G-1.

**Cost.** Swapping the primary key of a busy `FULL` table for an equal one takes a copy. So does widening the key of one that is partitioned.
