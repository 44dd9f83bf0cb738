# Two thousand tables, each written every second

Flushing each table each second would make 7.2 million objects an hour. The limit that we set ourselves was 36,000.

`silt up --store emulator`, a release build, on one virtual machine of 4 cores that also ran the clients. Forty
connections gave each of 2,000 tables one `INSERT` of two rows a second. The counts are the emulator's.

| period | puts | gets | lists |
|---|---|---|---|
| 240 s of writing: 479,899 commits, p99 6 ms | 19 | 16 | 8 |
| Folding all 2,000 with `CHECKPOINT`, in 6 s | 4,215 | 4,238 | 0 |
| The same again, when each had a file, in 8 s | 4,202 | 8,496 | 0 |
| 210 s of writing, with the hour before a fold cut to a minute (`--set fold.oldest_delta_ms=60000`) | 14,582 | 24,899 | 7 |
| 60 s idle | 0 | 0 | 0 |

Checkpoints make about 290 objects an hour. A fold of a small table makes two, its file and its key index; the other
200 puts made no objects, and will be hedges and retries. A table folds every 45 to 60 minutes, so about 1.15 times an
hour. That is **about 5,000 objects an hour**, which the run with the short hour bears out: 14,582 puts in three and a half
of them. We have not run a whole real hour.

| `SELECT count(*), sum(v), max(w)` on 50 of the tables, while they are written | object requests | median |
|---|---|---|
| Never folded | 0 | 6 ms |
| Folded, and not read before | 1, or 2 for the 4 in 100 that were hedged or retried | 55 ms |
| Again | 0 | 7 ms |

## Idle

An idle cluster writes no log entry, and asks nothing of the store but one listing for orphans every ten minutes. It is
not quite free, because the steward and the delta nodes' upkeep still walk their tablets in memory:

| cores, all seven nodes | of which the log's leader | each delta node |
|---|---|---|
| No tables: 0.05 | 0.019 | 0.004 |
| 2,000 idle tables: 0.10 | 0.043 | 0.015 |

That is 25 µs a second for a table. We left it. At 100,000 tables it would be worth a list of those that have changed.

Later we made those lists, since the promise is *no* background work. Five loops had walked every tablet: the steward's
jobs and placement, the delta's count and its search for failed tablets, and the sweep of indexes. The steward now takes
the difference of two catalogs, which share structure, and keeps alarms for what time alone can change. A slot tells
upkeep when it changes. `an_idle_table_is_not_looked_at_until_something_concerns_it` counts the visits. While other tables
are being written, an idle one still has its line in each checkpoint's manifest.
