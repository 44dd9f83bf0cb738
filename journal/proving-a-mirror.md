# Proving a mirror

Independent tests, by models, found nine ways in which a mirror of PostgreSQL differed from it while its source said `following`. They had one mistake in common:
the source assumed that nothing had happened unless it saw a sign. It now needs a proof, both of the server's history and of each table's shape.

## The history

| option | verdict |
|---|---|
| The system id, the timeline and the end of the log | It was what we had. A disk that is put back has the first two, and soon passes the third. |
| The last transaction, sent again at each connection | Chosen. It writes nothing. But it holds the slot, and says nothing of what a copy or a look saw. |
| The slot's own position, once that has passed the transaction | It was the first plan for idle sources. The slot's file can outlive the log's tail, so it proves nothing. |
| A message by `pg_logical_emit_message` | Every other reader of the log would get ours, and we would get theirs, of any size. Not built. |
| A table of our own | It needs a schema and more rights, and others' publications would take it in. Not built. |
| **A stamp in the publication's comment** | Chosen, for copies, DDL and idle times. It is transactional, needs no new right, and goes with the publication. |

A stamp follows the server's clock, since a counter would repeat after a restore. The same comment tells an old cluster that a restored one has taken over.
The witness is kept among the task's offsets, so it is committed with the position and changes no format. A source from before has none, so its first connection is trusted.

## The shape

Event triggers would be exact, but need a superuser and miss `TRUNCATE`. So every commit waits for a look whose snapshot sees all its transactions.
A backlog needs one look. A source that keeps up rests for three times a look's length between two, or a second at most.

A look says what has changed, but not where in the stream. So the transactions in doubt are committed together with the DDL. That is given up while more than 16 MiB of
log remain, since a day's backlog fits no commit, and a new column must not cost a copy.

What comes and goes between two looks is caught by the rows that it sent. Copying at every new partition would have been simpler, and would have copied a table with daily partitions every day.

**What is still not proved.** Transactions' ids give the order of their first writes, and not of their commits. So two labels that no look has seen can swap names unnoticed, in a transaction that
began to write before the rows that use them. The other way round, a label looks new once in four billion transactions, which costs a copy.
