# Following PostgreSQL

Silt is meant to be fed from other databases, and could be fed only by clients that write SQL. This is the first slice of
[sources](../docs/sources.md). Its rule is that whatever it cannot follow is refused, or stops the source with a reason.
[Copies that mend](copies-that-mend.md) has since replaced its copy and most of its stops.

## Choices

**The library.** `pg_walstream` 0.10 had worked in a trial. Its manifest turns on `serde` in `chrono` and `smallvec`, which would change
how Arrow and DataFusion are built, so it was not added. `postgres-protocol` was there already, and gives the logins and the messages to
the server. What comes back is about 100 lines to frame and 100 to decode. The price is that there is no TLS yet.

**`CREATE SOURCE` only reads.** The task makes the publication and the slot, and removes them after `DROP SOURCE`. So both statements can be
rolled back, and a crash between the two databases leaves nothing that nobody owns.

**One commit for the copy.** The rows, the first position and the end of the `55000` are one entry, so there is no state in between. The copy reads
in the slot's own snapshot (`USE_SNAPSHOT`), since one connection has nobody to export it to. It cannot be larger than a transaction.

**A slot for each run that copies.** The log refuses a paused run's commits, but PostgreSQL would still obey it. With one name, it could wake
and replace the slot that its successor follows. So the name has the generation, and a run drops only lower ones.

**Unchanged large values are read from the mirror.** A partial update would do while the key stays the same, but not when it changes. Changes are gathered by
key, each remembers the key under which its old values are stored, and those are looked up together. So there is one way for both.

**The status message gives a saved position only when that moves.** A server that shuts down waits until its client's flush position is its own
end, or the write position if the flush position is zero. A checkpoint can be 30 s away, or blocked. So every other status has a zero there.

**An idle source commits its position.** Otherwise the slot would have to pass Silt's position in order to advance, and that is how a gap is told.

**DDL is found by looking.** `ALTER … TYPE … USING` with the same type changes every row and sends none. It changes both the table's file and the
column's row in the catalog, so the source stops when both differ from what `CREATE SOURCE` saw. That is too eager: a new default and a `TRUNCATE`
a month apart look the same. Keeping the baseline up to date would narrow it.

**A mistake.** At first the connection for those looks was a replication connection too, so that there was only one kind. A test with eight
sources used up the default ten `max_wal_senders`, which a real standby needs as well. It is now an ordinary one.

## Measured

These are four runs of an **unoptimised** build, with both databases on one machine of 32 cores whose load average was between 60 and 140.
They show that it works at this size, and not how fast it can be. The tables were `pgbench`'s at scale 10. A delay runs from PostgreSQL's
commit until a polling query has seen the row.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| `CREATE SOURCE` | 57 ms | 62 ms | 40 ms | 29 ms |
| the copy of a million rows | 4.6 s | 5.0 s | 3.9 s | 4.1 s |
| one transaction that updates them all | 11.6 s | 14.4 s | 10.1 s | 11.3 s |
| delay when idle, p50 and p99 | 53, 127 ms | 37, 83 ms | 31, 47 ms | 34, 58 ms |
| for comparison, an `INSERT` and a `SELECT` sent straight to Silt | not timed | 41, 75 ms | 29, 42 ms | 39, 57 ms |
| delay under 1,000 of `pgbench`'s transactions a second | 84, 148 ms | 55, 122 ms | 34, 55 ms | 58, 123 ms |

The count and a weighted sum agreed with PostgreSQL's after each run. The first delays looked like a wait in the source, but Silt's own write and
read took as long.
