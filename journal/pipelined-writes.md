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
