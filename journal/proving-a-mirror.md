# Proving a mirror

Independent tests, by models, found nine ways in which a mirror of PostgreSQL differed from it while its source said `following`. They had one mistake in common:
the source assumed that nothing had happened unless it saw a sign. It now needs a proof, both of the server's history and of each table's shape.

## The history

| option | verdict |
|---|---|
| The system id, the timeline and the end of the log | It was what we had. A disk that is put back has the first two, and soon passes the third. |
| The last transaction, sent again at each connection | Chosen. It writes nothing. But it holds the slot, and says nothing of what a copy or a look saw. |
| The slot's own position, once that has passed the transaction | It was the first plan for idle sources. The slot's file can outlive the log's tail, so it proves nothing. |
| A message by `pg_logical_emit_message` | Every other reader of the log would get ours, and we would get theirs, of any size. Not built. |
| A table of our own | It needs a schema and more rights, and others' publications would take it in. Not built. |
| **A stamp in the publication's comment** | Chosen, for copies, DDL and idle times. It is transactional, needs no new right, and goes with the publication. |

A stamp follows the server's clock, since a counter would repeat after a restore. The same comment tells an old cluster that a restored one has taken over.
The witness is kept among the task's offsets, so it is committed with the position and changes no format. A source from before has none, so its first connection is trusted.

## The shape

Event triggers would be exact, but need a superuser and miss `TRUNCATE`. So every commit waits for a look whose snapshot sees all its transactions.
A backlog needs one look. A source that keeps up rests for three times a look's length between two, or a second at most.

A look says what has changed, but not where in the stream. So the transactions in doubt are committed together with the DDL. That is given up while more than 16 MiB of
log remain, since a day's backlog fits no commit, and a new column must not cost a copy.

What comes and goes between two looks is caught by the rows that it sent. Copying at every new partition would have been simpler, and would have copied a table with daily partitions every day.

### Counting the catalog's updates

A new label that was used and then renamed was first caught by the labels in the rows, and by the order of transactions' ids. That is the order of their first writes, and not of their commits.
So it missed a swap of names (A-304), and copied when an older transaction used a new label (A-303).

| option | verdict |
|---|---|
| Copy if rows use one of several labels that no look has seen | Sound, but many migrations add two labels and use them. |
| Read the doubtful rows back from the server | They may have changed far ahead of the stream. |
| The times of commits | They need `track_commit_timestamp`, and so a restart. |
| **Count a label's old versions, by `currtid2`** | Chosen. The slot keeps them for just as long as it can send a row with an old name. It needs no right. In a trial they outlasted `VACUUM FREEZE`, `VACUUM FULL` and a crash. |

The same count tells `OWNER TO` from a publication that was narrowed and widened again (A-301). `currtid2` is not in PostgreSQL's manual. A server without it would give an error at a new label, and no wrong rows.

## What it costs

The delay from PostgreSQL's commit until a query sees the row, for 500 inserts. The source had 20 tables, and another client updated one row every 2 ms or so.
The two development builds took turns on one busy machine of 32 cores, with a load average of about 35.

| p50, p99 | run 1 | run 2 | run 3 |
|---|---|---|---|
| `1cfe6aed` | 14, 41 ms | 13, 36 ms | 15, 39 ms |
| with a look before each commit | 24, 47 ms | 28, 68 ms | 35, 80 ms |

A look takes longer with more tables and partitions, and the delay grows with it. That was not measured.

## The testers' leads

| lead | outcome |
|---|---|
| A new partition's rows are committed while its description waits behind a later column. | True by reading. A commit now records the partitions and labels that its look found, even while columns wait. No case shows the loss. |
| A column that is added, dropped and added again across looks takes the first one's values. | True by reading. The count of a table's columns now changes only once the stream has passed it, so the gap shows. No case forces that timing. |
| A look waits only for the latest transaction. | It is I-7. |
| `lag_seconds` is reset at a position that may be 4 s old. | True by reading. It is now the time at which that position was asked for, which is every second. |
| `idle_session_timeout` and `transaction_timeout` end a source's connections. | The first was shown, and has a case. Both are now switched off in its sessions. |
| A rival moves the slot between its check and the stream's start. | No: it is checked again while the stream holds it. |
| I-4 with a renamed or added column, with a crash and without. | All four were run, and held: what the mirror had shown outlasted the crash. |
| A standby is promoted. | It was run, with one that lacked a mirrored row. The source waited while it was a standby, and then copied its rows. |
| Silt is restored under load, and has hidden rows then. | It was run in place and from a backup, for a table and a shard, each in the middle of a copy. Every read was whole. `RESTORE TABLE` of the shard's state got `55000`, and a later `UNDROP` was right. |
| Copies of over 32 MiB under faults, and cut links. | They [held](resuming-a-copy.md#what-was-run). |
| `CONNECTION` to another server leaves a slot on the old one. | True, and its notice names what is left. After a failover the old server cannot be reached at all. |
| The bucket is out for over ten minutes. | It was run for eleven, under a light writer. The source followed throughout, all 633 reads were whole, and nothing was copied. |
| Full or failing disks under a source, and a query node that is cut off from only some peers. | Not run. A source commits as any client does, and the audit has those faults for clients. |

The random test found a needless copy in the first fix: a new partition's first row was missed because a transaction that had yet to arrive had changed it. The commit now waits for the stream.
It then passed 80 rounds on each of six other seeds, two each with PostgreSQL 14, 15 and 18, which checked 16,410 reads. Both of its short runs fail on `1cfe6aed`.

Long runs on new seeds found nothing. `f34dcdc8` held for 150 rounds of 7100 and 7101, and 200 of 7102 to 7105, with 59,015 checked reads. Once copies could go on, 100 rounds of 7300 and 7301 held, with 6,240.
`9339b63e` held for 200 rounds of each of 19500 to 19503, with 41,709.
