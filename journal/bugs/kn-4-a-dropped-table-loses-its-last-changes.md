# KN-4: A dropped table loses its last changes

**Who found it.** It was a stated limit. An independent test, by a model, showed what it does to a transaction.

**How it showed.** A transaction wrote two of PostgreSQL's tables, and one was dropped before the source had read it. The source failed. After `ALTER SOURCE … DROP TABLE`, the mirror had half of the transaction.

**Cause.** A look at the catalog is ahead of the stream. It found the table missing, and stopped the source at once.

**Fix.** A missing table is upcoming DDL, like any other. The source writes a stamp, follows every table up to there, and only then fails. A table that was renamed is still checked, by its oid. A copy of other tables goes on beside it.
MySQL's log has the `DROP` in its place, and that source already committed what came before.

**Cost.** The source fails a second or two later. The catalog says nothing of a dropped table, so DDL just before the drop that left its columns alone, such as dropping a partition, is never shown.
If the table needs a new copy, its last changes are still lost, since there is nothing to copy.

**Test.** The two cases of `retired_tables`. That of MySQL held before.
