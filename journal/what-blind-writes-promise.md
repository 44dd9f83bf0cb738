# What a blind write may promise

**The problem.** An upsert reads nothing, so it never waits and never conflicts. Several wrong answers came from promising more than such a write can know. The main job's writes are all blind,
so no fix could add a round trip to them.

## Its count (K-23, A-114)

| option | result |
|---|---|
| Ask the delta for the keys' versions, as `0ea95f3a` did | Two round trips for each batch, and still wrong in a race, after a `TRUNCATE`, or with a delta node away. Two blocks that outrank each other on different keys have counts that fit no order. |
| A read set for each upsert | Exact, at a seventh of the throughput: see [K-23](bugs/k-23-ignored-upsert-is-returned.md). |
| **Count the changes that were sent** | True in every order. `RETURNING` tells which won, and only it pays for a read set. |

The last deletes about 400 lines, a message between nodes, a budget of memory, and the second read of a bulk load's rows.

## A reload, and a lock

A row that was acknowledged between another's `TRUNCATE` and its `COMMIT` was ordered first, and so was gone. The order is valid, but nobody was told, and PostgreSQL keeps the row.

| option | result |
|---|---|
| Make the writer wait, under the log's table lock | It is PostgreSQL's outcome. But an idle client would stop a feed for as long as it liked, and a wait of over a minute is `40001` anyway. It was not built. |
| Fail the writer | It has been acknowledged before the log knows of the reload. |
| **Fail the reload, by a read set of the whole table** | Writers pay nothing, and no format changes. A table that is written without pause cannot be reloaded in a block. |

`LOCK` already had such a read set, but a transaction with no writes never sent it. It now takes one snapshot at its commit, which has each table's last write.

## The right to replace

`INSERT` alone could destroy any row, so no keyed table could be append-only. A role that lacks `UPDATE` now takes the path of generated keys: its keys are looked up, and join the read set.
A role that has it stays blind, and only adds that privilege to those which the log checks again at the commit.
To have the delta refuse the change would keep every insert blind, but the delta applies an entry after it has been acknowledged, and so can tell nobody.

## Rows with an old default (A-116, A-121, A-122)

A write that an `ALTER` overtakes counts as before it, but replaces rows that were written after it. Two earlier fixes marked the schema, and so failed writers of other keys. It was thought that a sound one needed the LSN of the `ALTER`.
That was a wrong guess: the statement saw the old schema, so its own snapshot is earlier, and a read set of its keys from there is enough.

The read set is kept for each table, beside the steps. On a step it would have replaced the step's own kind of repair, and among the locks a savepoint would have undone it.
A rename or a dropped column changes no value, and so adds none. The hot path pays one insert into a small map for each statement.

## A staging table's keys

`LIKE … INCLUDING DEFAULTS` gave the copy a sequence of its own. Its keys were then given to the original as plain values, and the upsert replaced the rows that had them.

| option | result |
|---|---|
| Refuse the form | It is how staging tables are made every day. |
| Share by the sequence's id | `setval` gives the original a new id, and older copies already have their original's. |
| Share as PostgreSQL does, and refuse to drop the original | It breaks the rebuild of a table by copy, drop and rename, which works today. |
| **Name the original's column, and hand its count over when it goes** | One field of a sequence, and a small set in the catalog so that a drop searches only the tables that borrow. |

Both tables take from one range on each node, so a lone client still sees 1, 2, 3, and a table that borrows nothing pays nothing.

## What it cost

One client wrote new keys to a table of five columns on one query node, three times in turn with each table. The two builds had the same optimisation and ran one after the other, on a machine that was busy with other work.
A row is the median of 150 lone inserts, and a `COPY` has 300,000 rows.

| write | a row, before | a row, after | `COPY`, before | `COPY`, after |
|---|---|---|---|---|
| A plain upsert | 2.5 to 3.4 ms | 2.8 to 3.1 ms | 0.12 to 0.17 s | 0.12 to 0.13 s |
| With a `version_column` | 4.8 to 5.6 ms | 3.1 to 3.6 ms | 0.45 to 0.49 s | 0.12 to 0.22 s |
| By a role that lacks `UPDATE` | 3.4 to 3.7 ms | 5.1 to 6.0 ms | 0.13 to 0.14 s | 0.35 to 0.70 s |
