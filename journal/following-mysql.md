# Following MySQL

[A source](../docs/mysql.md) for MySQL shares all that writes to Silt with [PostgreSQL's](copies-that-mend.md). These were its own choices.

**The library.** `mysql_async` had worked in a trial, but had decoded a negative `MEDIUMINT`, a zero `YEAR`, a negative `TIME(2)` and a padded `BINARY` wrongly, and gave
no rows at all for MariaDB's compressed events. So rows had to be decoded here in any case. That left the connection, whose TLS would have had other options than
a PostgreSQL source's. It is about 250 lines on the socket that the two share. The price is that Silt owns two login methods, and lacks the others.

**Both paths end in one function.** A value from the log is spelled as a query would give it, and from there the copy and the log share their code. A copy asks for
an enum's number, and multiplies a float by `1e0`, since MySQL shows only six of its digits. Signs, labels and character sets come from the catalog, so `binlog_row_metadata` need not be `FULL`.

**A position is one number, and a set of GTIDs is not.**

| option | verdict |
|---|---|
| A file and an offset | They mean nothing after a failover. Not built. |
| The set in the catalog, with every commit | Each commit would be DDL, which every node must hear of. Not built. |
| **The count of GTIDs** | Chosen. The catalog has the set as it was when the origin of the transactions last changed, and the count gives the rest. |

A server whose transactions alternate between origins pays for DDL with most commits. That was not measured.

**DDL is not parsed.** A parser that misreads one statement gives wrong rows for good. A table whose name is in the text is copied again, which is never wrong,
but is slow for an `ADD COLUMN` that MySQL does at once.

**The snapshot takes `LOCK TABLES … READ`,** and not the global read lock, which waits for every long query and stops every writer meanwhile.

**Found by reading.** With `lower_case_table_names = 1`, the catalog finds `"Orders"`, while the log has only `orders`. The copy would have worked and every change been passed over. Such a name is now refused.

**A geometry stays bytes.** Its text would lose the SRID, and the two servers do not agree on the order of the axes.

No test promotes a replica.

## Measured

`tests/bugs/kafka/source_timing.py` used MariaDB 10.11 and 5 million orders, under [the same conditions](following-kafka.md#measured) as for Kafka. A backlog's time runs from `RESUME` until its last row is visible.

| | MariaDB wrote it in | Silt | query nodes' CPU |
|---|---|---|---|
| The copy, once | | 7.6 s | 8.0 s |
| 100,000 updates of one row, of uneven keys | 4.3, 4.6, 4.2 s | 0.90, 1.03, 1.16 s | 0.8, 1.0, 1.0 s |
| 500 updates of 1,000 rows | 1.2, 1.5, 1.8 s | 2.85, 2.73, 3.02 s | 3.2, 3.1, 3.3 s |

Both images of each row were spelled as text then, although only the old one's key is used. Skipping the rest took the bulk updates from 2.21 to 2.98 s (median 2.60) down to 1.50 to 2.22 s (1.96).
That was nine backlogs each, of a table of 500,000, on three pairs of clusters in turn. **MariaDB still makes them faster,** in about 1.3 s.

An idle source showed a row 4 ms after its client had exited, and 13 ms at p99, in a fully optimised build of `490e2067`.

That build took 0.8, 2.9, 7.1, 10.3, 6.5 and 9.9 s for the six backlogs in turn. The cause was not MySQL's: each `ALTER SOURCE` counted as a failure of the task, and doubled the pause before its next run.
