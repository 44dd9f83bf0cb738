# What is promised beyond the frozen list

These are the promises that the user documents of `23853d40` add to those of `89f9c351`. A page `docs/x.md` is written as x, and `docs/architecture/x.md` as arch/x.

## New promises

### Row-level security

1. Policies `FOR SELECT`, `BYPASSRLS`, `FORCE` and `security_invoker` mean what they do in PostgreSQL 15, on mirrors too. [row-security]
2. Only the owner changes them. A change is transactional, and holds on every node once it is acknowledged. [row-security]
3. A bound role's query, cursor, `COPY … TO` or subquery of a write has only its rows. None of its expressions meets another row, so no error quotes one. [row-security]
4. A bound role cannot write, truncate, clone or restore the table, or use its sequence (`42501`). An open write fails at its commit if the role has become bound. [row-security]
5. Its `EXPLAIN` has the logical plan and no counts. System tables show it no sizes of that table, and the history no `bytes_read` or `peak_bytes`. [row-security; watching]
6. Under `row_security = off` a filtered query gets `42501`, so a dump never has part of a table. [row-security]
7. A `REPEATABLE READ READ ONLY` query gets `40001` once its policies have changed. [row-security]
8. In the past, a row must pass the policies of both then and today, and a revoked entitlement stays revoked. [row-security]
9. A view reads by its owner's policies, or with `security_invoker` by its reader's. A materialized view uses its owner's, and gets `0A000` if they depend on the session. [row-security]
10. A policy follows renamed columns, tables and roles, and a mirror's new copy. It is in backups, dumps, clones and undropped tables. [row-security]
11. To drop or retype what a policy uses is `2BP01`. A source that drops such a column stops. [row-security]
12. Policies prune scans and use rollups, and tenants share one plan under `column = value`. A `security_barrier` view uses rollups too. [row-security; CHANGELOG]
13. Behind PgBouncer, `SET LOCAL` and `SET LOCAL ROLE` choose the tenant. A role's time limit holds after `SET ROLE` to it. [row-security; security]

### Sort keys, expiry and loads

14. A sort key can be changed online, on mirrors too. It holds up no writer, and changes no answer. [old-tables]
15. Rows older than a `ttl` are removed by ordinary deletes. A null never expires, a row that is made young in time stays, and views stay exact. [old-tables]
16. Once a change of the `ttl` has returned, the old one deletes nothing. A dump and `UNDROP` keep it, and `CLONE` and `LIKE` do not. [old-tables]
17. One wrong clock expires nothing. A jump of ten minutes, an outage or a restore holds expiry until a superuser sets it on. [old-tables]
18. `COPY … (APPEND)` is a bulk load into a table that has rows. An old key gets `23505`, and a raced load `40001`. [loading]
19. `silt load --append --resume` loads each location once. [loading]
20. The `_EXPORTING` object of a failed export stops no load of the next. [loading]

### Queries

21. A join on `=` spills, within `engine.spill_bytes`. So do an aggregate and a lone distinct count of texts. [sql; CHANGELOG]
22. A role other than `silt` may use seven eighths of the spill disk that others have left. [security]
23. A query that lacks memory only because of others waits while they advance. [sql]
24. A busy node refuses large queries only once 16 are waiting. A flood of small ones does not starve the large. [settings; arch/sql]
25. `arg_max`, `arg_min`, `max_by` and `min_by` give the value of a row with the greatest or least rank, and pass over null ranks. [functions]
26. Bounds from functions and joined rows, a table's ends, the leaders of groups, and Bloom filters change no answer. [arch/sql; arch/scan]
27. An untyped parameter has one type in all its places, PostgreSQL's, with `Describe` or without. The listed forms get `42P08`. [sql]
28. A look-up by key does not wait while a large commit is applied. [CHANGELOG]
29. A materialized view may be larger than one node's memory. Its two copies are in two zones, and its build ends however long it takes. [materialized-views; CHANGELOG]
30. An automatic rollup that saves less than it costs is dropped. `CREATE MATERIALIZED VIEW` has a notice if reads will be costly. [materialized-views]
31. `silt.query_history` has `cpu_ms`, `bytes_read`, `peak_bytes` and `fingerprint`. The record of DDL is safe before its commit is acknowledged. [watching]

### Counters, DDL and dumps

32. A table shares its counters with its `LIKE` copies, clones and undropped self. No drop, rename or swap makes two of them draw one key. [sql]
33. Only a counter's sole user can move it back. `UNDROP`, `RESTORE TABLE` and `CLONE … AS OF` move it past the rows that return. [sql]
34. Another role's copy gives no right to the counter. An open transaction that has drawn from it gets `40001` if another sets it. [sql]
35. A dump keeps shared counters shared, and the upgrade joins a table with its copies. [sql; CHANGELOG]
36. An open write gets `40001` if others add a column and later drop one. [sql]
37. A view that needs its grouped key restores rightly, or fails with an error. [tools]

### Sources

38. A query of a paused or failed source's table gets a notice. [sources]
39. With `silt.max_source_lag`, a query of a staler mirror gets `55000`, through views, rollups and policies, and inside writes. [sources]
40. A mirror from Kafka serves only values that a record carried or that you gave. Any read of a held column gets `55000`, in clones and the past too. [kafka]
41. A held column is released by a backfill, an incremental snapshot or `FILL`. `FILL` changes only the rows that lack it, survives a crash, and holds for late records and later copies. [kafka]
42. Where a record has two meanings the source stops and asks. A plain `RESUME` is refused, and answers are kept for later copies. [kafka]
43. A copy from a blocking snapshot lets no row go back. A `TRUNCATE` of one table of a shared topic removes only its rows. [kafka; CHANGELOG]
44. Only three listed things go unnoticed in a topic. [kafka]

### Running a cluster

45. A cluster of `89f9c351` upgrades to data version 18 with all its data, and its Kafka mirrors need no new copy. [formats; CHANGELOG]
46. Silt never gives up a dropped or truncated table by itself, even if the bucket lacks one of its objects. [recovery]
47. `--keep` spares for 30 days the last snapshot from before a restart of every log node. [recovery]
48. A node refuses to start on a directory bucket, and an error of a KMS key says so. [deploy]
49. A block's two holders are in different zones, on disk too. A joiner whose memory is still filling fast gets no work. [deploy; scaling]
50. A lost file is made again byte for byte, with the encodings of its version. [formats]

One frozen promise is withdrawn: P157, by which a new column from Kafka got its default. [promises]

## Expected failures that were added

`tests/bugs/open.txt` gains three ids, and no other. It loses the ids of Kafka, of shared sequences, and a few more.

| id | what fails |
|---|---|
| A-987 | After a restore, a narrow column gets `2200H` if it shares its counter with a wider one. |
| A-988 | A reader's `LIKE` copy can use up the counter of a dropped table. |
| A-989 | A dump loses a default if two tables use each other's sequences. |

O-62 stays open, with two more of its cases marked as fixed.

## Limits that were written down after a failing run

| limit | the run | where |
|---|---|---|
| The clocks are believed when the first `ttl` is set. | An audit expired 1,000 young rows. That order was then fixed, and only its author has checked the fix. | old-tables; README |
| A small table that is joined inside a scan does not spill. | `53200` with 24 MiB, in the twenty-second round. It was added to O-62. | known-issues |
| A distinct aggregate that no rewrite turns into groups does not spill. | The runs of "Queries that finish". It is in O-62. | known-issues |
| A query may hold 1.5 times its limit, where a test allowed 1.25. | That test failed in 2 runs of 7, and was loosened. | journal/flaky-tests |
| A copy from a blocking snapshot may stop and ask after ten seconds of silence. | Y-41's random case failed, and now allows that stop. | kafka; journal/audit-rounds |
| Three things in a topic go unnoticed. | Pairs of histories with the same records. They were open bugs before. | kafka; README |
| An incremental snapshot of a partitioned table can leave a column held. | A column stayed held in a test of held columns. | kafka |
| Some older copies keep separate counters. | The independent test of counters. | CHANGELOG; README |
| A `--data-only` dump of a shared identity fails in PostgreSQL, which also cuts its long names. | The second independent test of counters. | sql |
| A few views that need their grouped key no longer restore. | The attack on 56 views, of which eight were absent. | tools |
| A `name` beside a `CHAR(n)`, and one form of grouping sets, get `0A000`. | Open bugs with wrong answers. | sql |
| A parameter that becomes a `SMALLINT` takes 40000. A long computed `VALUES` plans slowly. | The attack on parameters. | testing |
| A `count(*)` behind a very large commit can get `40001`. At a load of 300, some statements had no answer in two minutes. | Test runs. They have no case. | testing |
| The headline run does not count, and `viewers`, `headroom`, `cold`, `purge`, `rescale`, `big-delta`, `slope` and `elastic` miss. | The benchmark. | README; performance |

## Is each feature finished?

An attack counts if the journal says that a model which had not written the feature made it.

| feature | tests | page | independent attack |
|---|---|---|---|
| Row-level security | yes | row-security | Yes, and three rounds of the audit. None had a mirror from Kafka. |
| A new sort key | yes | old-tables | Only the audit's `leases`, on a small table, and one script. Not on mirrors. |
| Expiry | yes | old-tables | Yes, in two rounds. Not the last fix of the clocks. |
| Loads that append | yes | loading | Yes. None names `--resume`. |
| Joins that spill | yes | sql | Yes: 321 runs, of which 49 got `53200`. |
| Aggregates that spill, and waits for memory | yes | sql | Run by the audit, but not aimed at. |
| New pruning | yes | arch/sql | Yes: 3,700 queries. |
| Leaders of groups, `arg_max`, quotients | yes | arch/sql; functions | Yes. |
| Bloom filters | yes | arch/scan | Yes, in two rounds. |
| Summaries of a node's share | yes | arch/reuse | Yes. |
| Divided rollups | yes | materialized-views | Yes, with forced settings only. |
| One type for a parameter | yes | sql | Yes: 340 statements. |
| Shared counters | yes | sql | Yes, twice. The upgrade's joining was only read the second time. |
| The fence for moved columns | yes | sql | Yes. |
| Views that need no key | yes | tools | Yes. |
| Held columns and questions | yes | kafka | Yes. |
| Stale mirrors | one case | sources | **No.** |
| Costs in the history of queries | one module | watching | **No.** |
| Admission of small and large queries | yes | settings | Large queries only. |
| Spared backups of an image | yes | recovery | **No:** the audit had restarts, and no image. |
| Directory buckets and KMS errors | unit tests | deploy | **No.** |

## Verdicts

One tester, a model, tried `23853d40` for about 35 minutes on real clusters, with PostgreSQL 15 as the judge. *Held* means that nothing was found in that time.

| promises | verdict | evidence |
|---|---|---|
| 1, 10, 11 | **Broken** on a mirror from Kafka | TU-2: a rename or drop of a policy's column opens later rows. A source from PostgreSQL held for 14 migrations. |
| 10 | **Broken** for clones and undropped tables | TU-3 and TU-5: a policy whose subquery has lost a column passes every row. |
| 8 | **Broken** | TU-4: the same in the past. Otherwise 1,150 answers held. |
| 5, with P499 | **Broken** through a view | TU-1: `EXPLAIN` prints a hidden row's value. |
| 27 | **Broken,** rarely | TU-6: a trailing space beside a `CHAR(n)`. No number or time differed in 4,809 statements. |
| 2, 3, 4, 9, 12 | held | 5,200 answers, half of them with hidden rows that fail any expression; 29,000 reads through 68 faults; up to 9,999 policies. |
| 13 | partly checked | `SET LOCAL`, roles and pipelines, with no PgBouncer. |
| 14 | held | 3,000 answers across changes of the order, some on files of the old one. One mirror from Kafka. |
| 21 | held on nodes of 1 GiB | With 24 MiB for a query, 4 of 176 got `53200`. Two of those are O-62, and two were in an aggregate that should spill. |
| 25, 26 | held | 12,500 answers. |
| 32, 33 | held | 13,000 keys across 1,300 swaps under faults, and five histories of undo. |
| 38, 39 | held | A source from PostgreSQL, through pauses, new copies and a lost slot. No answer was staler than its limit. |
| 15, 40, 41 | partly checked | One or two histories each, under policies. |
| All others | not tried | |

Row-level security should not count as finished until TU-1 to TU-5 are fixed. Stale mirrors have now had an attack. The costs in the history of queries, spared backups and directory buckets still have none.

TU-1 to TU-5 have since been fixed, and TU-6 but for the form of AH-5: see [their pages](bugs/README.md). Another model then attacked the three features that had had no attack. It found AR-1 and AR-2 in the costs, and AR-6 in the errors of KMS. Spared backups and directory buckets held.
