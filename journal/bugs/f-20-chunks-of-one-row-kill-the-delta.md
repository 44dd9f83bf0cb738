# F-20: Many chunks of a few rows kill both replicas

**How it showed.** An independent review added a column and wrote 700 rows, 60 times in one transaction, to a table of 1,500 columns and 256 tablets.
It committed, and both delta nodes of 1 GiB passed 1.5 GiB.

**Cause.** Each `ALTER` ends every tablet's open chunk, and each chunk keeps the bounds of all its columns in memory, however few its rows. Nothing priced that.

**Fix.** A writer counts the chunks that it may begin as memory that cannot spill, and a delta node counts each chunk's own size.

**Test.** `entry_cost::a_write_is_charged_for_the_chunks_that_it_begins`.

**Cost.** A transaction whose new chunks can never fit gets `54000`. The first 8 MiB of them are free, since a writer cannot tell which chunks are open.
Those are counted once a delta node has applied them.
