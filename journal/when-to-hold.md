# What a statement does when its guard fails

[Guards are by key](guards-by-key.md). This is the other half: what the gateway does about a conflict.

## Repair, do not restart

Restarting a statement is simple, but its next attempt is as long as its last, and as likely to lose. So the gateway
reads only the suspected keys again, and runs the same query with just its target replaced by those rows. That also is
exactly PostgreSQL's `READ COMMITTED`: subqueries stay as first read. One invariant keeps it small: **the keys that a
run has read are the keys that it changes.** So a run's guard is its own hashes, and redoing a key is making it void
and appending a new run. Two things do not fit, and start over: an `UPDATE` of keys, and a repair after an `ALTER`
(the old query does not know the new column, and would write it back empty).

Inside `BEGIN` the client has already seen a count, so nothing is redone. The suspects' rows are compared at the two
snapshots, through the transaction's own earlier writes, and only a real difference is `40001`.

## Are holds needed?

Measured on 2027-01-04 with `silt up` at its defaults, by switching holds off in a scratch build. The server crates
were unoptimised and the machine was very busy (load about 70 on 32 cores), so only the comparison means anything. One
run of 8 s each, from Python threads spread over both query nodes.

| | with holds | without |
|---|---|---|
| 16 clients, `UPDATE t SET n = n + 1 WHERE id = 1`: statements | 877 | 809 |
| their median, p99 and worst | 144, 300, 365 ms | 109, 800, 1,345 ms |
| `UPDATE t SET n = n + 1` on 1,000 rows that 16 clients upsert: statements | 190 | none; cancelled at 20 s |
| its median and worst | 41, 81 ms | |
| the upserts' median and p99 | 8, 27 ms | 9, 25 ms |

On one hot key a hold buys fairness, not throughput. Under a stream it is the difference between finishing and not.

A hold parks a whole table, so it comes late. The first retry does without. So does any round of over 100 ms, while
rounds are still shrinking by a quarter: a huge statement should catch up before it makes the stream wait. These two
thresholds are guesses, not measurements.

## When the ledger has forgotten

The ledger keeps 32 MiB of recent hashes: by arithmetic, under ten seconds of the full stream. A statement that takes
longer is told "suspect every key", and reading them all again takes longer than that too. Holds last 5 s at most, so it
would never commit. We saw this on reading the ledger, not in a run. Such a statement now follows the log from its
snapshot and collects the suspects itself. At first that gave up whenever a *staged* write to the table lay in between,
because its pieces may be older than the snapshot. No staging spans a cut, so the search now goes back to the last one.

We tried to make the first version fail: 300,000 rows updated under two staged writers, with a ring of 1 KiB and holds
of 200 ms. It finished, in 40 s. Our guess is that the statement's own open staging held back a cut, and a waiting cut
keeps new stagings out, which gave it a quiet round. So the change removes a dependence on luck, and no failure that we saw.

## The longest hold

An `UPDATE` of keys starts over, so it needs a hold as long as itself. We ran `UPDATE t SET id = id + 1` on 1.5 million
rows while another client updated one of them every 10 ms. (One run each, side by side; unoptimised server, busy machine.)

| `log.max_hold_ms` | the statement | the other client's longest wait |
|---|---|---|
| 5,000, as it was | `40001` after 150 s | 5.2 s |
| 30,000 | done in 55 s | 17.2 s, and no error |

The short limit still parks the other writers, and gains nothing by it. So it is now 30 s, half of what a parked writer
will wait. A gateway asks for a multiple of its last round, so small statements still take short holds. The price is
that a gateway that dies under a long hold stops that table's writers for up to 30 s. Beyond the limit the statement
still fails, and `docs/sql.md` says so. Redoing only the moved keys that conflict would end that; it is not built.

## No longest hold

That limit broke the promise, so it went. Redoing only the moved keys would not have been enough: a repair runs the
statement's subqueries again, and those too can take any time. The limit had served two ends, which are now apart. A
gateway asks for as long as it needs, and the leader grants 2 s at a time, which the gateway renews. So a dead gateway
stops a table for 2 s, where it was 30.

Reading for other ways to the same `40001` found five. A lone statement gave up after two minutes of losses. It gave up
after a minute behind someone else's hold; it now lines up for one of its own. DDL did not wait for a hold, and could
undo every round. Some DDL made its changes unusable, where it can simply start over. And a holder could not begin to
stage while a cut waited for the staging of a writer that the hold had parked.

A sixth showed in a run. When other writers filled the delta, the horizon stopped waiting for the statement's snapshot. One
that runs for over half a second is now [pinned in the log](lasting-snapshots.md).

The price is that an `UPDATE` of millions of contended keys stops its table's writers for its whole length.

## Long transactions

Each `UPDATE` replayed all of its transaction's changes into an overlay, and had a guard of its own. Now one that names
a whole key looks only at that key's changes, and a transaction has one guard for each table. It still walks the list of
runs, so it is quadratic with a small constant; other predicates are as they were. From psql, one transaction of
`UPDATE t SET n = n + 1 WHERE id = …` (the same conditions):

| statements | 500 | 2,000 | 4,000 |
|---|---|---|---|
| before | 7.5 s | 41.6 s | stopped at 60 s |
| after | 3.3 s | 16.3 s | 29.9 s |

## Can the tests fail?

Three faults were planted in turn, and the seven tests of `tests/cluster/races.rs` were run.

| planted | tests that failed |
|---|---|
| no `Unchanged` guards | all 7 |
| no guards on hints | the 2 with large statements |
| void keys not sent with a staged commit | the same 2 |

The test written for stale hints, with small partial updates under constant folds, did **not** notice the second. A fold
would have to start and finish within one statement. `write_transactions.slt` forces that order with an open transaction, and did.

## One mistake

The first draft took a merge's hint from the transaction's own view of the row. With a `version_column`, apply may
ignore the transaction's earlier write, and would then have merged onto a row that never existed. A hint is always
the stored row.

## Locks on keys

A lock covered a whole table, so one contended counter stopped all its writers. A lock now covers the keys of the read set, whose hashes the leader
already has for every write. A statement that wants other keys at each try, as the consumer of a queue does, gains nothing by that, so its fourth
lock covers the table.

These are from `pgbench`, one run each on a busy machine. The second also has [updates with no query](pipelined-writes.md) and cheaper calls.

| | locks on tables | locks on keys |
|---|---|---|
| an insert alone, ms | 3.3 | 1.8 |
| beside 64 clients that increment another key, ms | 144 | 1.8 |
| those increments, a second | 138 | 205 |

The leader used to hand back a whole group, and name the locked tables. The client then sent every write to them alone for 100 ms, which would
have cost the stream its group commit. The leader now names the transactions that must wait, and the rest go together again at once.

## A round that never gets shorter

We expected a long `UPDATE` under the stream to suffer because the log forgets its recent keys. The search of the log already covers that. This did not work:

```
UPDATE orders SET tag = tag WHERE player_id % 30 = 7 AND (SELECT count(*) FROM generate_series(1, N) i WHERE md5(i::text) < 'a') > 0
```

It changes 90,000 rows, so its read set is the whole table. Each round ran the subquery again, for however few rows. The rounds did not shrink, so the third
took a table lock, **and the stream stopped for the remaining 15 s of the run.**

[`recheck.rs`](../crates/statements/src/sql/recheck.rs) now compares each conflicting row then and now. The condition is skipped if no column that it names has changed,
and the whole query if none that the statement names has. With that, the statement committed in 11.0 s, and the slowest acknowledgment took 1.0 s.
Each is one run on an overloaded machine, at 150,000 changes a second, with `log.bootstrap.recent_bytes` at 2 MiB. `N` was 15 million before, and 45 million after.

The last round still locks the table, and a stream that changes the condition's own columns still waits for the subquery. Keeping a subquery's rows between rounds would end that, and was not built.

A search gave up at 16 million keys, which is about eight seconds at two million changes a second. It now keeps only those that pass a bitmap of the statement's own keys. That was not timed.
