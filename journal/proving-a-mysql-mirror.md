# Proving a mirror of MySQL

**The problem.** Independent tests, by models, showed that a source took GTIDs for a history (Y-2, Y-4, G-9, G-10, I-3). Unlike
[with PostgreSQL](proving-a-mirror.md), a source may write nothing in the server. And a restart, an idle day and a purge must cost no copy.

The options below were weighed by reasoning. Only the chosen ones were built, and their speed was not measured.

## The witness

| evidence | where it fails alone |
|---|---|
| A digest of the last transaction | An idle server purges it. It says nothing of commits that the log lost after it. |
| A file's name and time, and an offset | A replica has other files. A purge during a pause removes it. |
| The server's time of start, and its count of `RESET`s | Any restart. |
| A purged log that ends exactly at the position | A restored server can be in that state too, and a case now shows it. |

The first three are kept, since each covers the others' gaps. A restart together with a purge of the source's file, both while it is away, costs a copy.

Two guesses were wrong, and the new cases showed both. A place in a file was first accepted from any server, but two that started together had files of one name and second.
And a server started twice in one second, which hid a crash, so a source now waits until the uptime is a second.

The proof uses readers of its own, and the stream is still asked for by GTID. Following by offset would have saved them, but after a copy MySQL's offset
may be ahead of its GTIDs. Each connection checks that it has reached the same life of the same server.

A position from before witnesses is trusted once, if the log goes on from it and the rows [are the same](comparing-a-mirror.md). A copy at the upgrade would have been at every user's cost.

## Beginning a copy (G-17)

| option | why not |
|---|---|
| `LOCK TABLES … NOWAIT` | MySQL lacks it, and a busy table would never be free. |
| A connection for each table's lock | Too many, and writers in opposite orders would make it time out again and again. |
| MariaDB's `Binlog_snapshot_position` | Each connection gets another, and MySQL lacks it. |
| One lock at a time, and the rows of that moment from the log | Chosen. |

The locks remain because MariaDB counts a transaction in `gtid_binlog_pos` before snapshots see it, and because of prepared XA transactions (Y-10).

## Leads

- After a failover, a purged log stopped the source as "another server". The witness now names the server that last showed it, and `a_replica_that_takes_over_needs_no_copy` ends with that purge.
- A failover between a copy's snapshot and its catching up could join two histories. The copy now starts over. No case times that.
- `RESET MASTER`, during a pause or not, and DDL under `sql_log_bin = 0` have cases. Unlogged DDL that leaves the logged types alike, such as a rename, is still not seen.
- Two primaries of MariaDB that write in one domain cause copy after copy, for a transaction out of order. In four bursts no read was torn, the source never failed, and the mirror ended equal.
- I-3's case holds on MySQL 9.6 with `sync_binlog = 0`.

## The random test

`tests/bugs/mysql/source_mysql_random.py` held for 30 rounds on each of the seeds 11 to 14 with MariaDB 10.11, with 9,134 checked reads, and for 20 rounds of seed 16 with MySQL 9.6, with 3,602.
Its first form told a needless copy by `rows_copied`, and failed once. That column adds a node's report to the catalog's count, so it can count a finished copy twice for a moment,
which is the likely cause. The test now reads the nodes' logs.

Long runs on new seeds found nothing:

| build | server | seeds | rounds of each | checked reads |
|---|---|---|---|---|
| `f34dcdc8` | MariaDB | 7100, 7101 | 100 | 13,116 |
| with the fix of G-51 | MySQL | 7110, 7111 | 100 | 29,951 |
| with that of C-26 too | MariaDB | 7300, 7301 | 100 | 11,589 |
| the same | MySQL | 7303 | 80 | 13,818 |
| `9339b63e` | MariaDB | 19510 to 19513 | 150 | 40,884 |
| the same | MySQL | 19520, 19521 | 150 | 75,856 |

Seed 19521 took three runs, since in two a killed MySQL did not start again. The second kept the server's log: another process had been given the id in its socket's lock. The tests now remove that file.
