# The speed of sources

A source should follow as fast as PostgreSQL can decode, show a commit within 100 ms, and be one of 800. `tools/sources/measure.py` times that, and checks the rows afterwards.

These runs used PostgreSQL 15 with `fsync` off, and an optimised build of `84d4eba6` with assertions on. Silt had two query nodes and two delta nodes, of 2 GiB each.
All but the copy had nine cores for both databases, on a machine whose load average was between 40 and 330. **So trust the CPU times more than the waits.**

Two things had changed since [the first slice](following-postgresql.md): rows are decoded while the last commit is in flight, and only updates that leave out a large value are gathered by key.
They were not timed apart, nor against that slice.

## Against `pg_recvlogical`

Each read the same backlog in turn. Silt's time runs from `RESUME` until a query sees the last row. Both first read the log from the slot's restart point, so later runs take longer.
Silt's times also include [a pause after `RESUME`](following-mysql.md#measured), which has since been cut.

| backlog | `pg_recvlogical` | Silt | query nodes' CPU |
|---|---|---|---|
| 100,000 of `pgbench`'s transactions | 1.85, 4.09, 4.63 s | 1.79, 3.44, 4.64 s | 0.5, 0.9, 1.1 s |
| 500 updates of 1,000 rows | 2.52, 4.67, 4.47 s | 2.69, 4.06, 4.14 s | 0.6, 0.9, 1.2 s |

The limit is PostgreSQL's one decoding process.

## From a commit until it is visible

Under 1,000 of `pgbench`'s transactions a second, for 20 s each:

| run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| p50 | 25 ms | 22 ms | 15 ms | 17 ms | 14 ms | 13 ms |
| p99 | 560 ms | 229 ms | 32 ms | 62 ms | 53 ms | 36 ms |

The last three were on another cluster, half an hour later. The cause of the first two tails was not found.

## Large things

One run, with a table of two integers:

| | time | CPU of query, log and delta nodes | the most memory of each |
|---|---|---|---|
| A copy of 50 million rows | 58 s | 18, 32, 74 s | 224, 435, 1,749 MiB |
| A transaction of 5 million, as one commit | 16 s | 5.8, 2.4, 1.3 s | 555, 490, 1,749 MiB |

The second ends when a later row of another table is visible, so it leaves out most of the delta's work. A bulk load would spare the copy the log and the delta, which are 85% of its cost.

## 800 sources

They were spread over 50 servers. Making and copying them all took 28 to 39 s. Idle, they cost Silt half a core, and each query node had about 200 MiB.

| | changes a second | Silt's CPU | delay, p50 and p99 |
|---|---|---|---|
| All cores shared, twice | 39,600 | 0.5 cores | 5 to 19 s |
| The 50 servers kept off two cores | 33,900 | 1.7 cores | 93, 308 ms |

The first result looked like a stall in Silt. But its cores were full, and PostgreSQL's 1,600 processes had left it a twentieth of them. With the servers on seven cores,
they could not write 40,000 a second. Every table was right in the end.

## Measured again

These runs had nine cores for both databases, on a machine whose load average was between 57 and 280. The builds were optimised. Every table was right in the end.

| | runs |
|---|---|
| From a commit until it is visible, under `pgbench`, p50/p99 | 10/17, 9/17, 9/20 ms |
| 100,000 of `pgbench`'s transactions: `pg_recvlogical`, then Silt | 7.73 and 5.96, 8.98 and 7.99, 9.36 and 7.65 s |
| 500 updates of 1,000 rows: the same | 8.20 and 7.70, 7.27 and 7.15, 8.57 and 8.72 s |

**With 800 sources, the limit had been PostgreSQL's CPU.** Each source decodes all of its server's log, so fewer now share a server. And each looks at the catalog every four seconds,
by two long queries, which are now prepared. The two changes were not timed apart, but the idle cost has no changes to decode, and so should be mostly the second's.

The probe had also flattered Silt: it had an idle source to itself. It now writes to one of the 800 at random, each of which commits at most every 40 ms.

| | 40 servers, before | 100 servers, `e44c38e6` with assertions on |
|---|---|---|
| Changes a second, in transactions of ten, of 40,000 asked | 28,655, 26,691, 28,110 | 39,885, 39,872, 40,080 |
| Delay, p50/p99 | 74/288, 88/270, 70/246 ms | 45/147, 40/107, 37/118 ms |
| PostgreSQL's cores, idle and busy | 1.1 and 5.6 | 0.4 and 3.7 |
| Silt's cores, idle | 0.6 | 0.5 |
| Silt's cores, busy: query, log and delta nodes | 1.1, 0.5, 0.2 | 1.2, 0.9, 0.3 |
| The most memory of a query, log and delta node | 251, 284, 205 MiB | 265, 300, 208 MiB |
| Making and copying them all | 32 s | 27 s |

PostgreSQL's cores leave out the sessions that made the changes. **With 800 sources, p99 is still over 100 ms.** A shorter interval between commits was not tried.
