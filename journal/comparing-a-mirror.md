# Comparing a mirror

Five bugs left a mirror of MySQL wrong with no error, though the server's log went on from the source's position: a run without the log (Y-40), a restore beside it (A-372),
and replicas that had skipped a transaction or had their own (A-370, A-371, A-373). A witness proves a log, and none of them had broken the log. Each takes a restart or another server.

## What was tried

We read all that a source's user can see of the system tables, 79 in MariaDB 10.11 and 91 in MySQL 9.6, less those of its session. We did so after two plain restarts, and after a run without the log that updated two rows.

| option | verdict |
|---|---|
| The log's files and GTIDs | The unlogged run left no file, event or number. |
| A table's `update_time` and statistics | They were the same as after a plain restart. |
| InnoDB's LSN, or its last transaction id | They move, but nothing records them at a shutdown. MariaDB's LSN gained 554 and 0 over the plain restarts, and 492 over the unlogged run. |
| The time between two files of the log | A server that was only down has it too. |
| A copy after every restart | Sound, but it writes every table again, and rebuilds its rollups. |
| A count of rows | It misses updates. |
| A running checksum, committed with the position | Each change would need its whole old row read, and older mirrors have none. Not built. |
| **A checksum of both sides' rows** | Chosen. It needs no new right, lock or format. |

Both sides are encoded as the mirror stores them, so no spelling matters. The two snapshots are of different instants, and the log's rows in between make up for that, as they do for a copy.

## What it costs

A table of 1,000,000 narrow rows in MariaDB had one writer of a few hot keys. The build was unoptimized, and the machine busy. Two comparisons took 18 and 19 seconds, and one copy 16.
With twice the rows, two took 38 and 51 seconds, and two more had not ended after 60, at a load average of over 300.
So it takes about as long as a copy, but writes nothing.

## Whether new changes wait

| option | verdict |
|---|---|
| For 20 seconds at most | It was the first design, so that a restart would not leave a large mirror hours out of date. But a mirror that did differ showed states that never were (G-51). |
| Follow on, and refuse queries meanwhile | Never wrong, but old rows are of more use than none. Not built. |
| Have the server compute its checksum | It would send no rows, but each type would need spelling alike in two dialects, and the mirror must still be read. Not built. |
| **To the end** | Chosen. It costs only lag, which `lag_seconds` and `error` show. |

A source that waits cannot work off a backlog first, and the backlog's rows fit no memory. But the checksum is a sum, and the log has each change's whole old row, so the old is subtracted and the new added.
That is stricter too: it notices a row that changed unseen and was later overwritten, whose states in between would have been shown wrongly.
But a sum has no order, and A-370's case failed at once: a replica's own insert and delete cancelled out, and were then followed after a later insert. A change that lies before the source's position in the log now leads to a copy.

## What remains

A change under `sql_log_bin = 0` needs no restart, and so is found only at the next. Two runs without the log in one backlog are missed if the second exactly undoes the first. The comparison of a table starts over if it is interrupted, and that of all if the server restarts again.
