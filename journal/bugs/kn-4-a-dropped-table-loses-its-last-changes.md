# KN-4: A dropped table loses its last changes

**Who found it.** It was a stated limit. An independent test, by a model, showed what it does to a transaction.

**How it showed.** A transaction wrote two of PostgreSQL's tables, and one was dropped before the source had read it. The source failed. After `ALTER SOURCE … DROP TABLE`, the mirror had half of the transaction.

**Cause.** A look at the catalog is ahead of the stream. It finds the table missing, and stops the source at once.

**Fixed for a renamed table.** That is still described, by its oid. The source writes a stamp, follows every table up to there, and only then fails. MySQL's log has a `DROP` in its place, and that source already committed what came before.

**Open for a dropped one.** The first fix followed it too, as the mirror had last seen it. That gave [a wrong mirror](ah-6-a-rewritten-and-dropped-table.md), and was undone.
A rewrite sends no rows, and a connection's first row of a table always comes with its description. So an update and a drop give the same stream and the same catalog, with a rewrite before them or without. A source must take the last changes in both histories, or in neither.
An event trigger in the server could tell the two apart, but takes a superuser.

**Cost.** After a rename, the source fails a second or two later.

**Test.** The cases of KN-4 in `retired_tables`. `a_table_that_postgres_has_dropped_keeps_its_last_changes` is expected to fail.
