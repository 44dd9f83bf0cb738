# Parking the records of DDL

**The problem.** The reply to DDL waited two seconds for its row in `silt.query_history`, and then went ahead, because an operator must be able to drop a table in a cluster that takes no rows.
If that node then died, the history never said who had dropped the table. This was first seen by reading. A case then showed it on `89f9c351`, with a full log.

Its first try did not: one heavy table was refused, and the history's small write went through. Only many light writers reach the log's last tenth.

| option | |
|---|---|
| Wait for as long as it takes | A `DROP` would hang exactly when it is the remedy. |
| Put the row in the DDL's own commit | That commit then has rows, so a full log or delta refuses it. |
| Warn the client | The record is still lost. |
| **After the two seconds, put the record in the catalog** | Chosen. Such an entry passes every budget. The first query node writes parked records to the table, and then removes them. A record has its key from the start, so both nodes may write it. |

Only the chosen option was built. It costs nothing unless the wait has run out.

**What is left.** The catalog holds 1,024 records, and further ones wait in their node's memory. A node that dies between a commit and its reply leaves no record, and its client no answer.
