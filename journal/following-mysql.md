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

Its speed has not been measured, and no test promotes a replica.
