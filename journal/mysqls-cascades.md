# MySQL's cascades and XA transactions

InnoDB changes a cascade's rows below the layer that writes the binary log. [The first source](following-mysql.md) therefore refused any table with `CASCADE` or `SET NULL`,
which many frameworks give to every foreign key.

## Cascades

| option | verdict |
|---|---|
| Copy the child again after each delete of a parent | Always right, but a busy table would be copied for ever. It is the fallback. |
| Ask the server which children are left | The server is ahead of the log, so no snapshot would be at one commit. Not built. |
| A `DELETE … WHERE` in Silt for each parent | Silt has no index on the child's key, so each is a scan. Not built. |
| One such statement for all of a commit's parents | Wrong if a key is used again within the commit, as by `REPLACE`. Not built. |
| **Queue the changes, fetch all their children by one scan, and replay them in order** | Chosen. |

The replay holds every row that the queue has touched, and those hide the mirror's. So it is exact however keys are reused, and a commit costs one scan of each foreign key.
The parent need not be mirrored, since its rows are in the log anyway. A table in the middle must be, because the log lacks its deleted rows.

**Collations were the hard part.** The child `'ABC '` refers to the parent `'abc'`, and `'é'` to `'e'`. Silt has no collations, and textual keys are too common to refuse. So the scan
fetches every row that might be equal, and a new copy is made unless each is the very same text.

`tests/bugs/source_timing.py cascade` had 2 million orders of 200,000 players, spread unevenly. The build was `e44c38e6`, optimised with assertions on, on nine cores. The machine's load average was about 190.

| | MariaDB | Silt | query nodes' CPU |
|---|---|---|---|
| 10,000 deletes of a player, each followed by an update of an order | 2.63, 3.11, 3.52 s | 1.10, 1.17, 1.15 s | 1.6, 1.5, 1.3 s |

A lone delete was visible 13 ms after its client had exited, and 22 ms at p99. Nothing was copied again, and the sums were right. **The scan grows with the child's table,** and no larger one was timed.

MySQL 9.6 logs its cascades unless `innodb_native_foreign_keys` is set. Silt's scan then finds nothing left to change. The cases set that option, and have passed with MySQL 9.6, MySQL 8.0.33 and MariaDB 10.11.

## XA

The rows are logged at `XA PREPARE`, and the decision is a later transaction.

| option | verdict |
|---|---|
| Keep the rows in memory, and let the position pass them | After a crash they are gone, so any `XA COMMIT` of an unknown id would need a copy of everything. Not built. |
| Also keep the position of the oldest undecided one, and read again from there | It never holds anything up, but needs a second set of GTIDs. Not built. |
| **Apply them at once, and commit nothing until they are decided** | Chosen, at about 40 lines. A rollback costs a new copy, and transactions that always overlap hold the source up. |

**This found a silent loss.** In MariaDB, `LOCK TABLES` does not wait for a prepared transaction whose client has gone. The copy lacked its rows, and the log after the copy had only `XA COMMIT`.
With `autocommit` off, InnoDB locks the tables too, and does wait.

## Not mended: a copy can abort a writer

Under load, the case of random cascades once got error 1213 from MariaDB while a new copy began. `LOCK TABLES a READ, b READ` holds `a` while it waits for a transaction that has
written to `b`. If that then writes to `a`, the server rolls it back. Two plain sessions show this with `autocommit` on or off, so the first source had it too. But a cascade makes copies of several tables more common.

It breaks the promise that a source never harms its server, and is the known issue A-220. Two remedies are untried. Locking without waiting cannot deadlock, but may never succeed on a busy table.
MariaDB can also tell a snapshot's position with no lock, though a prepared XA transaction would then need a check of its own.
