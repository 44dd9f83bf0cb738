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
| Let queries share too | `INSERT …; SELECT pg_sleep(5); SELECT …` would not see what PostgreSQL's last query sees. |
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
