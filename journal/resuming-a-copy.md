# Resuming a copy

A copy from PostgreSQL or MySQL was read in one snapshot, which no fault outlasts (C-26). Whatever replaces that must still show no part of a copy, and only states that the server had.

The options were weighed by reasoning. Only the chosen ones were built, and their speed was not measured.

| option | verdict |
|---|---|
| Keep the snapshot open from another node | It outlasts no restart of the server, and no cut. |
| Compare what was read with a new snapshot, by `xmin` or by checksums | Deletes take a pass over every key, in one snapshot. That only moves the size at which a copy never ends. |
| Let the ordinary follower write to the hidden tables | An update can move a row from an unread page to one that was read, and PostgreSQL leaves out its large values. The source would also need two positions. |
| **Take only the changed keys from the log, and read their rows in the new snapshot** | Chosen for PostgreSQL. Every write then gives a key its value in that snapshot, so order and repeats do not matter, nor does a partition that came and went. |
| **Write the log's rows in their order** | Chosen for MySQL, whose log has whole rows, and whose keys would need spelling for the server again. |

The catalog has the position, and for each table the digest of its description and how far it has been read. The position advances while a try mends, so a long backlog is not read again either.

## What makes it safe

- No DDL is followed. Another description, a row in another shape or under another key, or a statement in MySQL's log, makes the table start over.
- The server must have the history of every snapshot whose rows were written. So a try commits its stamp before it writes, and checks the last one before it stamps. MySQL must not have restarted.
- A try raises the version of its tables' schemas, which shuts out an earlier piece whose commit was in doubt. A note that is in doubt ends the run.
- MySQL's patch used to be given by a table's last range, and is now given by the first. Otherwise a range that counted as read could lack rows.
- A slot can be given up after a shard has decided to keep its hidden rows. So it decides again just before it begins a table anew.

## What was run

| test | result |
|---|---|
| The random test of sources with a third of the reads cut, 80 rounds of seeds 7200 and 7202 on PostgreSQL | 233 copies went on, and 47,453 reads were right. |
| The same with seed 7201, on MariaDB | 22 went on, and 9,057 reads were right. |
| The same for 60 rounds of seed 7305, on MySQL | 6 went on, and 15,137 reads were right. |
| Three copies of a table of 230 MB, with cuts and kills, under a writer that moves keys. Whole and as a shard on PostgreSQL, as a shard on MariaDB, and whole on MySQL. | 17 went on, 81 reads were whole, and each mirror ended equal. |

The first runs on PostgreSQL missed the usual test's 90 seconds for a round. A task rests for up to ten seconds after each failure, even one that made progress, and the table had dozens of partitions.
The test with cuts therefore waits for 600.
