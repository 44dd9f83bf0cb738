# Writes that arrive together

## One snapshot for a pipeline

[The fix for W-5](bugs/w-5-write-misses-alter.md) gave every write a snapshot of its own. A transaction of the benchmark has 8.5 `COPY`s, and
so waited for 7.5 more snapshots, one after another. At 3.5 ms each they were 26 ms of an acknowledgment's 44.

A statement must see what was acknowledged before its client *sent* it. A snapshot that was asked for after its bytes arrived does, however
much later the statement runs. So the session counts the bytes that have arrived, and a write shares the last snapshot if it lies within the
count from when that was asked for. No clock decides anything.

At 400,000 changes a second, those later snapshots went from 13,345 a second to 10, by `silt_log_snapshot_seconds_count`.

| not chosen | why |
|---|---|
| Let queries share too | A query that follows a slow one in its string would miss what was committed meanwhile, which it sees in PostgreSQL. |
| Read a whole transaction into the buffer first | The busiest source sends 260 kB at once, and a connection has 64 KiB. `FIONREAD` counts what the kernel has, with no memory. Under TLS it cannot, so there a snapshot serves one read. |

## Batches by key

A JDBC sink or psycopg's `executemany` sends 500 runs of one statement, and then commits. Each `UPDATE … WHERE id = $1` planned a query, asked the
delta for its key, and became a step and a batch of its own. Three things were changed together, since each alone leaves a cost for every row:

- [`by_key.rs`](../crates/statements/src/sql/by_key.rs) changes one row with no query.
- The session looks ahead in its buffer for more `Bind`s of the statement, and the first run fetches the rows of them all. `ON CONFLICT` does the same.
- Successive statements' changes are joined into one step, and into few batches.

| one run each, on nine cores of a busy machine | a shared snapshot | and these | PostgreSQL |
|---|---|---|---|
| upserts a second | 24,000 | 28,900 | 47,600 |
| updates by key | 348 | 21,200 | 68,500 |
| deletes by key | 376 | 26,400 | 60,600 |
| one string of 2,000 inserts, ms | 40 | 29 | 20 |

| not chosen | why |
|---|---|
| Rewrite the batch as one `UPDATE … FROM (VALUES …)` | A key that repeats, a row's own count and the place of an error would all have to be put back afterwards. A cache can change none of them. |
| Make a delete by key blind | Its count would be a guess, and drivers check it. |

## Repeats

What was left was flat: no function of ours had over 6% of the query node's time. Each run found its table, checked its names, readied a writer and moved
large futures. So the runs that directly follow a first are now [carried out together](../crates/statements/src/sql/repeats.rs). If anything is amiss they are left to run singly, so no error needs mapping back to its row.

These are milliseconds for psycopg to execute 500, without the commit: the fifth fastest of 50 batches. The machine was overloaded, and the columns were not taken alternately.

| | one at a time | together | PostgreSQL |
|---|---|---|---|
| upserts | 12.1 | 8.4 | 6.2 to 10.7 |
| updates by key | 13.5 | 10.7 | 5.6 to 7.2 |
| deletes by key | 12.0 | 10.5 | 5.3 to 6.1 |
| the commit | 2.2 | 2.2 | 0.5 |

**That is still slower than PostgreSQL.** The client itself takes 4 to 6 ms. The rest is probably round trips: the last statements to arrive need a
snapshot and a look-up of their own. A value that needs the engine, a `version_column` in an `UPDATE` or a `DELETE`, and a key that is no integer, text, date or UUID still plan a query for each row.

In three alternating runs on that machine, with the commits, in thousands of rows a second:

| | Silt | PostgreSQL |
|---|---|---|
| upserts | 22, 31, 35 | 55, 42, 52 |
| updates by key | 22, 22, 25 | 62, 39, 65 |
| deletes by key | 27, 34, 34 | 12, 51, 69 |
| one string of 2,000 inserts, ms | 28, 28, 31 | 34, 14, 20 |

**A flaky test was right.** Under load it once counted a repeat of an `INSERT` with a subquery. Such runs were refused only if there were two or more, so a single one ran with
the state of the statement before it. A snapshot that aged just before the last run made that case. Repeats are now told apart by type, and not by their number.

**Measured again,** after [the changes to commits](one-wait-for-a-commit.md), in three alternating runs on a machine with a load of 100:

| thousands of rows a second | Silt | PostgreSQL |
|---|---|---|
| upserts | 28, 27, 26 | 28, 29, 28 |
| updates by key | 21, 21, 21 | 32, 32, 35 |
| deletes by key | 25, 26, 25 | 41, 38, 42 |
| one string of 2,000 inserts, ms (a median of 40) | 39 | 32 |

A batch ends with a snapshot, a look-up and a commit, which took 5.5 ms there for a single row. The query node's profile is flat, with allocation first at 12%.

After those runs, a delete whose condition is only its key stopped fetching the row. The key index gives its count, which saves a round trip to the delta, or a read of every column from a file.

With an optimised build of `1cfe6aed` on such a machine, updates ran at 25, 24 and 26 thousand a second against PostgreSQL's 36, 34 and 32, and deletes at 29, 27 and 28 against 44, 41 and 44.
An update's last statements wait for three trips in turn: the snapshot, the key index and the rows. The key index could return the rows that are in chunks, but that was not built.
