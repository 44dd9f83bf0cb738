# Telling a real write from a row that looks the same

## The problem

A commit learned from the log which of its keys *may* have been written, and then compared their rows in two snapshots. Five bugs came from what that leaves out.
Equal rows hide a write of the same bytes ([WR-5](bugs/wr-5-two-updates-of-one-row-both-commit.md)). A row that is there both times hides a delete and an insert
([WR-2](bugs/wr-2-a-delete-takes-a-new-row.md)). The read set lacked skipped rows ([WR-3](bugs/wr-3-an-upsert-does-not-guard-skipped-rows.md)), nothing was checked before the commit
([WR-4](bugs/wr-4-a-block-sees-half-a-transaction.md)), and each statement chose its own repair ([WR-1](bugs/wr-1-a-lone-repeatable-write-loses-updates.md)).

## The options

These were weighed by reading the code. Only the last was built.

| option | why, or why not |
|---|---|
| Believe the hash | It fails a block for a change that its version made void, and for a write that a later statement had already seen, since statements share a read set. It cannot see deletes. |
| Store an LSN with each row | It is exact for ever, and blind writes would pay for it in the delta and in every file. |
| Mark deletes in the log's ring of hashes | Every batch would have to be decoded, or carry a second list. It changes what is replicated, and covers only a second or two of a fast stream. |
| Ask the delta which rows died | That was the first guess. But its answer has gaps after a large commit, counts the compaction of a chunk as deaths, and does not tell a delete from an update. |
| Start over whenever a key has conflicted | A large `UPDATE` under a stream would always end under a table lock, for its whole length. |
| **Read the log's entries** | They have every key, version and action. Only a transaction that has already met a conflict reads them, and it decodes only the batches that have one of its hashes. No format changes. |

[W-181](bugs/w-181-a-search-for-each-statement.md) had shown the danger of that: a search for each statement took minutes. So all the steps of a table share one search in a round. It is
made only for rows that look the same, and only if the leader's history of hashes does not clear them.

## Skipped rows

To write them back unchanged would have needed no new code, and would have made them locks in both directions. But `WHERE a IS DISTINCT FROM EXCLUDED.a` is there to spare the writes, and
others would get `40001` for rows that nobody changed. So they only join the read set. Two blocks that both only skip a row therefore do not exclude each other. In PostgreSQL they take turns.

## What it costs

- A block gets `40001` where it used to commit, if another wrote the same values to one of its rows.
- A statement in a block takes one more call to the leader if it reads rows that the block has changed, and the table has been written since.
- Each repair of a lone `UPDATE` or `DELETE` reads the entries since its last round, of all tables. If a staged commit of its table is among them, it reads from the last checkpoint.
- If those entries are gone, a lone statement starts over if a table that its subqueries read has been written. Otherwise it takes the row that has the key, as it would have had it begun later.
- A lone statement under `REPEATABLE READ` always starts over, so a large one can make its table's writers wait for as long as it takes.

One gap is left, [WR-20](bugs/wr-20-a-write-that-the-log-has-forgotten.md). None of these costs was timed. Blind writes run none of the new code.

## The commit loop

It had eight places that started over, most with their own test of whether the statement is lone. They now all say that the transaction was overtaken, and one place decides what follows.
A lone statement also gave up after 32 rounds under locks, which a busy machine showed by letting short leases run out. It no longer does.

## The random test

`tests/bugs/writes/random_races.py` needed to hold a lone statement between its snapshot and its commit, without sleeping. The statement reads a table that only the store has, during an outage of the store.
Twenty races share each outage. PostgreSQL runs the same race behind an advisory lock, and then the other orders.
Before the fixes, 24 of its 300 seeds went wrong, with some for each of the five bugs. After them, none of 1,800 did.
