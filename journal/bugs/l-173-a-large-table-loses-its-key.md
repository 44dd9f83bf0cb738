# L-173: A large table is restored without its primary key

**How it showed.** An independent tester of the operator's tools found it. With 5 million rows and a node of 1 GiB, a dump's `ADD PRIMARY KEY` got `54000`. `psql` went on, and later upserts added duplicates.

**Cause.** `pg_dump` adds keys after the rows. Adding one writes the table again in one transaction, with all its keys in memory.

**What was tried.** No change of the code. The key could be listed as an option of every table, as it is for one with a `version_column`, but PostgreSQL would then refuse every dump.
Restoring the sections in another order works, and [the documents](../../docs/tools.md#what-to-know) now give it.

**Test.** The case.

**Closed.** The write set already keeps an 8-byte hash of each key. Those are sorted an eighth at a time, and only the keys of a repeated hash are read and compared. So a key takes 9 bytes and not about 65, and a node of 1 GiB adds a key to some 15 million rows, by that arithmetic. The table must still fit in one transaction.
