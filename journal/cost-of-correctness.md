# What the fixes cost

A directed review of `d69194e` found about 130 bugs, and later reviews found more. This page gathers what their fixes cost. [Each bug's page](bugs/README.md) has the detail.

## Speed

These are from [three alternating runs each](earlier-benchmarks.md#before-and-after-the-fixes) of `silt bench --size quick --warm-up 20 --measure 50`, in the order in which they were made.
That page also has an earlier comparison, with `0696dfe`, whose worst run had a dashboard p99 of 457 ms. The fixes from `ca3d962` to `0ea95f3a` have not been measured so, and [those since](#the-changes-since-0ea95f3a) have.

| | `d69194e` | `ca3d962` |
|---|---|---|
| acknowledgment p50, ms | 21, 21, 21 | **46, 44, 44** |
| acknowledgment p99, ms | 49, 48, 46 | **111, 100, 103** |
| dashboard p50, ms | 94, 85, 86 | 91, 86, 86 |
| dashboard p99, ms | 215, 189, 181 | 226, 176, 197 |
| query nodes' CPU for a dashboard, ms | 1,049, 1,054, 1,038 | **1,195, 1,149, 1,170** |
| the log's leader, cores | 1.23, 1.23, 1.24 | **1.47, 1.42, 1.43** |
| load, thousand rows a second | 975, 1,128, 1,082 | 1,027, 1,083, 1,157 |
| the checkpoint after that load, s | 8.6, 6.9, 5.2 | **13.9, 12.6, 13.5** |
| requests to the store, dollars an hour | 0.23, 0.21, 0.22 | **0.51, 0.51, 0.50** |

A transaction of the benchmark has many `COPY`s, and each now asks the log's leader for its catalog. That is the likely cause of the slower acknowledgments, but no fix was measured alone.
These are the changes that should show:

- **Plans.** Optimizer rules that were not sound are off. Some queries sort or hash twice, `DISTINCT … LIMIT` reads all its input, and a count of a union, a limit or a cross join reads its rows. On a huge
  series the last two went from milliseconds to over two seconds. See [limits](bugs/s-2-limits-move.md), [orderings](bugs/s-3-false-orderings.md) and [statistics](bugs/n-10-false-statistics.md).
- **What is not repeatable is computed once.** Such a [`WITH` query](bugs/s-6-with-query-run-twice.md) is kept whole, and its plan is not cached.
- **Arithmetic** on floats is checked, a wide `NUMERIC` becomes a float more slowly, and the shortcut for the top groups no longer serves sums of floats.
- **Shuffles** open [a stream for each partition](bugs/s-8-sorted-stages-deadlock.md), with [at most 512 KiB in flight](bugs/s-9-idle-cursors-stop-stages.md).
- **Writes.** Each write after a transaction's first [asks the log's leader](bugs/w-5-write-misses-alter.md) for its catalog. Each batch is [scanned twice more](bugs/d-1-a-write-outgrows-the-delta.md) to price it.
  A log node makes [one more small write for each sync](bugs/l-6-damage-taken-for-a-torn-tail.md).
- **Spills** are hashed, and key indexes are read twice when they are opened.
- **An idle cluster** sends the store [four small requests every two seconds](bugs/f-3-copy-on-the-same-bucket.md).

Two later fixes were timed alone, on a busy machine, and cost much:

- **A quotient of `NUMERIC`s that is compared, sorted or grouped** has [all of PostgreSQL's digits](bugs/d-85-rounded-numbers-decide.md). Over a million rows, `WHERE a / b > c` went from under 50 ms to about 1.4 s, and
  `ORDER BY a / b` from 0.15 s to 4 s. Such a condition prunes nothing. Cast to `float8` for speed.
- **A `CASE` with over four subqueries** [guards each of them](bugs/q-53-rarer-subqueries-unguarded.md). Eight over 20 million rows took 50 s, against 1.4 s.

These came after `0696dfe`. The benchmark meets few of them, and most have not been timed alone:

- **Sorts** that may spill are [Silt's own](bugs/o-31-wide-rows-do-not-spill.md), and hold their keys beside their rows. A query that meets wide rows starts again with shorter batches.
  An exchange [spills sooner](bugs/o-110-an-exchange-starves-its-sort.md).
- **Conditions.** The open rows are [copied for each operand that may fail](bugs/k-46-operands-guard-nothing.md), and a subquery behind a `CASE` [reads its outer rows two or three times](bugs/q-53-rarer-subqueries-unguarded.md).
- **Texts and numbers.** `ILIKE` and comparisons of arrays copy their operands, `LIKE` on a `CHAR(n)` prunes nothing, and a regular expression over megabytes [can be tens of times slower](bugs/x-6-searches-and-planning.md).
  `a / b * c` is [computed in 256 bits](bugs/k-20-edges-of-types.md).
- **A write to a table with a `version_column`** takes [two more round trips for each batch](bugs/k-23-ignored-upsert-is-returned.md), to count its rows.
  A bulk load into one reads its rows again if a key is repeated.
- **Each job, load and checkpoint** [looks for its new objects again](bugs/l-78-an-endpoint-that-moves.md), on [every log node and delta node](bugs/l-130-a-copy-still-wins.md). Once a minute, a node [sends a commit twice](bugs/a-60-a-write-in-doubt-commits-late.md).
- **Groups and orders.** A group by a float [keeps one more aggregate](bugs/s-120-grouping-by-a-float-lost-its-plans.md), and a query with a subquery over a sorted one [sorts again](bugs/s-125-a-subquery-shuffled-sorted-rows.md).
- **Arithmetic on a subquery's quotient,** and on [a wide cast](bugs/d-107-wide-cast-beside-a-column.md), keeps all its digits. In an unoptimized build, sums of those over 200,000 rows took 0.6 s and 7 s, against under 20 ms in an optimized one before.
- **A delta node** of 1 GiB [builds three replies at once](bugs/f-39-replies-fill-a-delta-node.md), where it built sixteen. A look-up in [an old snapshot](bugs/f-40-one-old-snapshot-passes-the-memory.md) of a million rows took 46 ms, against 5.
- **Planning.** `Describe` [plans a query up to twice more](bugs/s-155-fractions-of-parameters.md) if a number has no declared type, and a parameter beside `date_part` prunes nothing.
  So it does [a write or a time](bugs/s-158-parameters-of-writes-were-cut.md) that repeats a parameter. Arithmetic on [all the digits of a float](bugs/s-160-sums-with-the-digits-of-a-float.md) keeps them all.
  A query with `USING` [works out the types of each join of strings](bugs/f-168-a-merged-char-and-bpchar.md) once more.
  The queries of a role other than `silt` [take a semaphore at each poll](bugs/x-129-one-role-takes-every-planning-thread.md), their large ones [have one more task](bugs/x-135-permits-kept-while-waiting-for-a-turn.md), and a node has one more thread.
- **A node that writes** [lists the store's marks](bugs/k-30-leader-on-a-copy.md) every four seconds, and each job, checkpoint and load makes one more read.

## Availability

- Losing two log disks at once, or going on with an old log or an old copy of the bucket, [needs the operator's consent](bugs/l-4-log-goes-back.md). [The guide](../docs/deploy.md) says how to give it.
- A replaced log machine [does not come back by itself](bugs/a-1-replaced-log-node-still-counts.md).
- A node waits up to two seconds before its first write to the store. After a restart of every log node, it and `CHECKPOINT` wait eight.
- Of two transactions that alter one table, [the second gets `40001`](bugs/w-1-migration-empties-table.md). So does [a migration](bugs/w-6-migration-loses-rows.md) whose table is written meanwhile.
- An idle cursor [can be ended](bugs/o-7-idle-cursors-starve-others.md) when its node is full, and a query that makes no progress for three minutes fails.
- A join on an inequality [no longer spills](bugs/s-4-range-join-spills.md), and fails if its smaller side does not fit in memory.
- A node's first write to the store [needs another node that reaches it](bugs/k-30-leader-on-a-copy.md). After a restart of everything, folds [wait](bugs/l-71-a-vote-among-the-first.md) if an object is lost and [half of the nodes are absent](bugs/l-85-a-lost-object-and-an-absent-node.md).
- A leader that has lost the store [gives way after about 50 seconds](bugs/l-51-heir-without-the-store.md), and an outage of two minutes [fails a bulk load](bugs/l-53-load-waits-for-cut-off-replicas.md) at any step.
- While both replicas of a tablet are away, [all writes count against their budgets](bugs/f-35-a-checkpoint-waits-for-minutes.md). [A small disk](bugs/f-41-every-replica-has-a-small-disk.md) lowers a delta node's budget.
- A resend [cannot read](bugs/f-85-resend-after-views-trade-names.md) a table of its own beside one that has traded its name.
- A node that takes none of a reply's bytes for six seconds [loses that connection](bugs/f-73-a-full-socket-is-never-closed.md).
- No checkpoint finishes, and no job or bulk load, while any two log nodes or delta nodes [have different stores](bugs/l-130-a-copy-still-wins.md). All of them are asked each time, and one that is silent delays a job by two seconds. The wait [outlasts a change of leader](bugs/l-150-an-objection-is-forgotten.md). A store that has a new address and lacks an object needs the operator's consent.
- If the store is a bucket, [an export](bugs/a-110-an-export-goes-to-a-copy.md) and [a load through the log](bugs/o-137-a-load-reads-part-of-its-input.md) ask those nodes too, and take two seconds more while one is silent.
  They get `40001` while the nodes have different stores or no log node can read the store, and an export or [a load of no rows](bugs/o-139-a-load-of-no-rows-from-a-copy.md) also while its node cannot write there.
- A view with a semi join, or with a sort key after parentheses that hold other clauses, [may cause a needless `2BP01`](bugs/x-136-scopes-that-are-not-sure.md).
- An old view with `(t.*)` [takes PostgreSQL's meaning when it is dumped and restored](bugs/x-142-an-old-wildcard-in-a-dump.md).
- No checkpoint finishes [while no delta node can read the store](bugs/l-113-a-move-with-no-witness.md), and no job or bulk load [while no log node can](bugs/l-120-a-runner-with-no-witness.md).
- Writers [are slowed](bugs/a-36-a-chase-never-ends-under-a-flood.md) while a delta node's rebuild does not gain on them. The autoscaler [does not shrink](bugs/a-51-the-autoscaler-ignores-silent-nodes.md) while a running node is silent.
- `40003` can come [up to five seconds later](bugs/a-60-a-write-in-doubt-commits-late.md). A `REPEATABLE READ` write [gets `40001`](bugs/w-92-repeatable-read-across-a-rewrite.md) if its table has been rewritten since its snapshot.
- While a commit in doubt is undecided, [every write waits for it](bugs/o-100-a-delete-overtakes-a-write-in-doubt.md), even one that would change nothing.
- A block that has updated or deleted rows [gets `40001`](bugs/o-120-a-block-across-a-truncate.md) if a `TRUNCATE` overtakes it, even if those rows come back. `extra_float_digits` below 1 [is refused](bugs/o-121-extra-float-digits.md).
- The statement that adds an identity column [cannot also restart it](bugs/o-131-restart-of-a-new-identity.md).
- An upsert with `RETURNING` [can get `40001`](bugs/k-23-ignored-upsert-is-returned.md) in a block, if its table has a `version_column`.
- The catalog keeps [4 KiB of bounds for each new file](bugs/f-37-wide-files-fill-the-catalog.md), so a filter on a late column of a very wide table must read the files' footers.
- A role other than `silt` has [only a share](bugs/x-97-one-role-takes-a-budget.md) of each budget, so its longest statement and largest transaction are an eighth smaller.
- A transaction that replaces a view gets `40001` if [anything under the view changes](bugs/x-110-a-change-that-a-blind-one-overtakes.md) before it commits,
  and a replacement [can get `2BP01`](bugs/x-125-views-that-changed-their-columns-unseen.md) under another role's view.
- A column that a view uses [in four more kinds of place](bugs/x-130-names-that-a-views-text-hid.md) cannot be dropped, and the item `(t.*)` [now lists columns](bugs/x-134-a-wildcard-in-parentheses.md), both as in PostgreSQL.
- A `RANGE` frame of days [holds two more days of rows](bugs/k-150-a-rolling-window-runs-out-of-memory.md), and one that ends before its row [holds all the rows whose key is null](bugs/k-165-a-frame-loses-peers-without-a-key.md).
- Under `REPEATABLE READ`, [an upsert gets `40001`](bugs/a-111-a-repeatable-upsert-loses-an-update.md) if another has changed its row since the snapshot. So does [`DO NOTHING`](bugs/a-118-an-insert-yields-to-a-deleted-row.md) if the row has been deleted, and it looks its keys up twice.
- A `REPEATABLE READ` transaction that begins with [a command that does nothing](bugs/a-119-a-second-snapshot-after-an-idle-command.md) does not pin its snapshot durably.
- A write gets `40001` if it is overtaken by a transaction that [both changes a default and writes its table](bugs/a-116-an-old-default-replaces-a-newer-row.md). So does [a lone `COPY`](bugs/a-121-a-copy-fails-across-a-new-default.md).
  Partial updates with `RETURNING` [are held to the limit on a row](bugs/w-170-partial-updates-that-are-not-measured.md) as others are.
  It can also get that [needlessly](bugs/w-177-an-old-delete-fails-a-transaction.md), for a key that a delete outranks.
- A driver that keeps a statement's description [gets `0A000`](bugs/w-145-a-prepared-statement-changes-its-result.md) once the names or types of its result have changed. A named portal [holds its query from `Bind`](bugs/w-146-a-portal-sees-later-writes.md).
- A `silt scale` waits again for [a node that is restarted while it leaves](bugs/l-182-a-node-that-a-scale-forgets.md), and a repeated `silt up` [retires a delta node twice](bugs/l-174-an-interrupted-up.md).
- Spills and the disk cache leave the last gibibyte or tenth of a disk alone.

## Refusals and limits

[docs/sql.md](../docs/sql.md) lists them all. These are the ones that existing work is most likely to meet:

- A foreign key's `CASCADE`, `SET NULL` and `SET DEFAULT`, which were accepted and never carried out.
- An exact number that a plain `NUMERIC` would round (D-35 says which are taken for inexact), a literal of over 38 digits, a variance of floats beyond 1e140, and a new primary key of `JSONB`. A dump that has one must be edited.
- Dropping a column that a view uses, or a table that it [names as a `regclass`](bugs/l-177-a-regclass-in-a-view.md).
- `silt sql --dir` and `silt load --dir` [where the nodes' processes cannot be seen](bugs/l-179-a-folder-leads-to-another-cluster.md), as in another container.
- A bare carriage return in a load of text, which used to be data.
- A default that reads a table, and `set_config` in a view.
- A cast or a quotient that [would be rounded on its way into a key](bugs/k-40-cast-makes-two-keys-one.md), and a new key such as `2.0` in [an old `JSONB` key](bugs/k-41-old-jsonb-key.md).
- `ORDER BY` a whole row [inside a call or a window](bugs/o-61-null-fields-in-the-order-of-a-call.md), a binary array that does not start at 1, and a query that [sets the time zone and also uses it earlier](bugs/k-45-time-zone-from-set-config.md).
- A Parquet file whose [pages do not fit in memory](bugs/o-63-large-pages-of-duckdb.md), which took a node past `--memory` before.
- A column's name that [a subquery has twice](bugs/k-93-a-subquery-has-a-name-twice.md), [also in a nested query](bugs/f-150-an-ambiguous-outer-name.md), an ambiguous name [in a key or in `RETURNING`](bugs/f-163-ambiguous-names-in-keys-and-returning.md), a [window in a write](bugs/w-94-windows-and-only-in-writes.md), and `varchar(0)`, as in PostgreSQL.
- An old view that names the columns of [a `NATURAL JOIN` that had been a cross join](bugs/f-162-a-wildcard-of-a-join-in-parentheses.md), or that uses a name which such a subquery shares with another table.
- In `RETURNING`, [a column of `FROM` whose name or table is spelled like the target](bugs/f-172-returning-took-the-target.md), which had given the target's value.
- A change of a table that would [change what a view means](bugs/w-91-rewrite-under-a-view.md), or that lies under [a view that cannot be planned](bugs/x-80-more-ways-to-take-over-a-name.md).
- A cast to [a `NUMERIC` of over 38 digits](bugs/k-91-a-cast-to-a-wide-numeric.md) has 38, so `::numeric(65,30)` [can fail from 1e8](bugs/d-107-wide-cast-beside-a-column.md), in a stored view too.
- Parquet's [`VARIANT`](bugs/o-88-three-small-faults-of-loads.md), and a new table's key that has [fractions of a microsecond](bugs/o-87-keys-with-nanoseconds.md).
- Over [twenty-five levels of subqueries](bugs/f-110-nested-subqueries-never-end.md), and thousands of [mentions of a large item](bugs/f-111-copies-of-a-named-item.md) in `GROUP BY`.
- [Hundreds of windows, or thousands of aggregates](bugs/f-112-planning-that-goes-on.md), in one `SELECT`, and [the text of an array](bugs/f-133-calls-on-huge-values.md) of over 256 MiB.
- A row that [would be shown without its padding](bugs/s-150-refusals-of-padding.md), and a comparison of [a parameter of a type that Silt lacks](bugs/s-145-foreign-parameters-in-rows.md).
- [`clock_timestamp()`](bugs/d-144-the-clock-stood-still.md) in a view, under [a correlated `WITH` that is read twice](bugs/d-151-the-moving-clock-was-refused.md). A condition on it also prunes no scan.
- [A text of digits that names no relation](bugs/d-149-digits-as-a-regclass.md), if it is cast to `regclass` and is no literal.
- [Two rare quotients](bugs/s-162-fields-are-integers.md) of an `extract`.
- Absurd sizes of keys, names, defaults and DDL, and on a node of 1 GiB a result row of over 64 MiB.

Stored views now have PostgreSQL's meaning where Silt's was another. Of 218 views that a review wrote to try that, ten failed after the upgrade. All ten use rare forms.
Of 959 in a later trial, 30 failed, by the refusals above and their like. None of those was restored.

A load [refuses a folder that has an export's claim](bugs/w-154-half-an-export-is-loaded.md), even one that a complete export has left, and lists exported parts twice. A location that ends in a slash [no longer finds an object of that name](bugs/w-155-a-folder-and-an-object-of-one-name.md).
`silt demo` [refuses a folder that has a cluster](bugs/w-159-the-demo-overwrites-a-table.md), and `silt bench` a database that has one of its named tables. A node reports [an absent password file](bugs/w-158-a-deleted-password-file.md) only if it needs it.

A Parquet timestamp from before 1970 that has nanoseconds [loads a microsecond earlier](bugs/f-116-nanoseconds-and-list-views.md) than it did, and so may [a time from a bucket](bugs/f-141-nanoseconds-of-a-time.md). If it is a key, loading the file again adds a row.

A driver with strict types must send a decimal or a float [where PostgreSQL describes one](bugs/s-155-fractions-of-parameters.md). A stored view's [quotient of an outer field](bugs/s-157-quotient-of-an-outer-field.md) is now a `NUMERIC`, and so is [its quotient of a sum and a null](bugs/w-171-a-quotient-of-a-null.md).

A time zone that is an offset [is shown as in PostgreSQL](bugs/w-147-an-offset-changes-its-sign.md). A source that was named in dollar quotes [is now another source](bugs/w-148-settings-take-another-value.md).

A parameter that is declared as a text [is one beside `||`](bugs/w-151-a-text-parameter-beside-an-array.md), even if the other side is a `JSONB`.

`unnest` of an array of rows [is refused in `FROM`](bugs/x-138-unnest-of-rows.md), even if only the whole row is used.

Reading `pg_depend` [parses each view that groups](bugs/l-172-a-view-that-groups-by-a-key.md). A view's definition may show [aliases for a renamed table and its namesakes](bugs/l-191-a-renamed-table-in-a-definition.md), and then does not restore if it uses their whole rows. A few views [cannot be restored or replaced](bugs/l-196-views-that-are-not-restored-or-replaced.md) since those fixes.

`floor` and its like of an `extract` [give a `NUMERIC`](bugs/s-162-fields-are-integers.md), also in a stored view, and a quotient of that may take 50 times as long. `round` of a quotient of a `date_part` may take 7 times as long. A write that [joins a declared string to bytes](bugs/s-164-appended-bytes.md) may be planned twice, and `coalesce(bytes || ?, bytes)` of such a string is refused, as in PostgreSQL. A product with a parameter of over 28 places [may take 25 times as long](bugs/s-160-sums-with-the-digits-of-a-float.md).

A write that joins a text column to bytes [is refused](bugs/s-164-appended-bytes.md) if it has a computed text for a `BYTEA` column, even where the two are unrelated.

Clients now get a `CHAR(n)` [with its padding](bugs/d-37-char-has-one-set-of-rules.md), as the type `bpchar`.

In `SET instant = $1 WHERE at <= $1`, the parameter [is now a `TIMESTAMP`](bugs/s-158-parameters-of-writes-were-cut.md), as in PostgreSQL, so a driver may refuse a time with a zone.

## Formats

The data and protocol versions are both 15, so old and new nodes cannot run together, and there is no way back to `d69194e` after an upgrade.
[`version.rs`](../crates/core/src/version.rs) lists the new fields. The store has a new prefix, `line/`, and a new kind of object, [a bitmap's repair](bugs/a-38-restore-needs-a-replaced-bitmap.md), and an export's objects have new names.

## The changes since `0ea95f3a`

[The changelog](../CHANGELOG.md) lists them. Those up to `d4cf1995` were measured together, in [three alternating runs each](earlier-benchmarks.md#before-materialized-views).
They include [a scale for each `NUMERIC`](plain-numeric.md), [new rules for writes](what-blind-writes-promise.md), [one fence](one-fence.md) and [a cheaper build](build-time.md).
The tiles add up `BIGINT`s, and such a sum is now a `NUMERIC`, so that is where a cost was most likely. **None shows in a dashboard's wait or its CPU.**

A difference counts only if the new median is outside the old range.

| | `0ea95f3a`: median (range) | `d4cf1995`: median (range) | counts |
|---|---|---|---|
| dashboard p50, ms | 89 (85 to 95) | 86 (85 to 87) | no |
| dashboard p99, ms | 220 (205 to 288) | 223 (196 to 242) | no |
| acknowledgment p50, ms | 44 (42 to 47) | 45 (42 to 47) | no |
| acknowledgment p99, ms | 100 (94 to 110) | 104 (93 to 106) | no |
| query nodes' CPU for a dashboard, ms | 1,153 (1,107 to 1,238) | 1,198 (1,142 to 1,241) | no |
| the log's leader, cores | 1.45 (1.42 to 1.50) | 1.44 (1.40 to 1.48) | no |
| memory of all nodes, GiB | 28.6 (27.6 to 28.6) | 27.8 (27.6 to 28.4) | no |
| load, thousand rows a second | 1,079 (921 to 1,110) | 1,007 (817 to 1,030) | no, but slower in each pair: by 11%, 7% and 7% |
| the checkpoint after that load, s | 13.1 (12.6 to 14.3) | 13.3 (12.9 to 14.9) | no |
| p99 of an hour's tiles, ms | 176 (138 to 189) | 221 (185 to 228) | **25% worse** |
| p99 of the whole table's tiles, ms | 288 (186 to 300) | 302 (300 to 330) | **5% worse** |
| requests to the store, dollars an hour | 0.501 (0.495 to 0.503) | 0.516 (0.500 to 0.565) | **3% worse** |
| p50 of an hour's tiles, ms | 46.4 (45.0 to 48.2) | 44.7 (44.2 to 45.9) | 4% better |
| query nodes' memory, GiB | 18.6 (18.3 to 19.4) | 18.2 (17.9 to 18.7) | 2% better |
| query nodes' cores | 5.85 (5.77 to 5.92) | 5.72 (5.41 to 6.15) | 2% fewer, but fewer dashboards arrived in two of the runs |

The other waits of tiles, and the cores of the delta and the log, are inside the old range. With three runs each, two equal builds would differ by that rule in two figures of five,
so the small differences may be chance. No cause was looked for, and no change was measured alone. The load and the tail of the hour's tiles are the ones to measure again.

The benchmark has no `NUMERIC` column, no `CHECK`, no `version_column` and no load of files, so it says nothing of their cost. [Computing with plain `NUMERIC`](numeric-functions.md) and
[its storage](plain-numeric-storage.md) have their own times. Materialized views, restores and sources came after `d4cf1995`, and have not been measured so.

## The changes since `1cfe6aed`

Those up to `b0f37f44` were measured together, by `silt bench --size quick --warm-up 20 --measure 50`, in three alternating runs each on 32 cores. Every run counted, and each had a new seed.
The host was crowded in the first old run and in the last new one, whose CPUs waited 1,135 s and 512 s for it, against at most 52 s. Those two are the worst by far.

| | `1cfe6aed` | `b0f37f44` |
|---|---|---|
| dashboard p50, ms | 142, 67, 70 | 79, 64, 124 |
| dashboard p99, ms | 665, 211, 206 | 204, 223, 979 |
| acknowledgment p50, ms | 22, 10, 10 | 11, 10, 16 |
| acknowledgment p99, ms | 100, 30, 31 | 36, 31, 249 |
| query nodes' CPU for a dashboard, ms | 1,273, 1,151, 1,087 | 1,100, 1,088, 1,290 |
| the log's leader, cores | 1.17, 1.02, 1.05 | 1.08, 1.02, 1.19 |
| load, thousand rows a second | 600, 931, 877 | 886, 731, 833 |
| the checkpoint after that load, s | 15.0, 16.0, 14.3 | 18.3, 13.3, 16.8 |
| requests to the store, dollars an hour | 0.63, 0.58, 0.60 | 0.57, 0.64, 0.61 |

Every new median is inside the old range, but that range is wide, so a small cost could hide in it. Later fixes are not in these runs. The likeliest to show is H-20, by which a checkpoint reads its new objects back.
In three alternating runs each on a crowded machine, with a delta of 256 MiB, heavy writers got 323 to 344 batches through in 30 s with those later fixes, against 371 to 432. `CREATE SNAPSHOT` took 6 to 11 s, against 3 to 5.

Those up to `9339b63e`, which include H-20, were measured in the same way. All six runs counted, and no run's CPUs waited over 19 s for the host.

| | `1cfe6aed` | `9339b63e` | new median |
|---|---|---|---|
| dashboard p50, ms | 68, 60, 64 | 67, 66, 61 | inside the old range |
| dashboard p99, ms | 214, 161, 170 | 174, 195, 186 | inside |
| acknowledgment p50, ms | 10, 10, 10 | 10, 10, 9 | inside |
| acknowledgment p99, ms | 30, 84, 27 | 31, 30, 28 | inside |
| query nodes' CPU for a dashboard, ms | 1,043, 1,083, 1,004 | 1,104, 1,060, 1,017 | inside |
| the checkpoint after the load, s | 13.3, 18.0, 13.7 | 15.3, 12.6, 14.8 | inside |
| memory of all nodes, GiB | 30.0, 28.0, 26.7 | 29.7, 30.4, 29.2 | inside |
| load, thousand rows a second | 928, 939, 946 | 870, 803, 967 | **7% worse** |
| the log's leader, cores | 0.92, 0.93, 0.97 | 1.05, 1.05, 0.94 | **13% worse** |
| delta nodes' memory, GiB | 8.1, 7.8, 7.7 | 10.4, 9.4, 9.4 | **21% worse** |
| `GET`s from the store | 4,796, 6,333, 7,283 | 11,371, 9,703, 9,814 | **55% worse** |
| requests to the store, dollars an hour | 0.56, 0.58, 0.56 | 0.66, 0.65, 0.66 | **18% worse** |

Nobody's wait has changed. The last three rows are worse in every run, and the two before them in two runs of three. Reading objects back would explain the `GET`s, but no fix was measured alone.

## The fixes of raced writes, markers, proposals and undo

Those from `23853d40` to `fa64dbf8` were measured together, by `silt bench --size quick --warm-up 20 --measure 60`, in three alternating runs each on 32 AMD EPYC cores. Each run had a new seed, and all 19,564 answers that were checked were right.
The host was crowded in the last old run and the last two new ones, whose CPUs waited over 1,100 s for it, against at most 260 s. **The last old run did not count,** since its stream fell short.

| | `23853d40` | `fa64dbf8` |
|---|---|---|
| dashboard p50, ms | 56, 53, 346 | 46, 51, 85 |
| dashboard p99, ms | 174, 164, 1,085 | 152, 132, 506 |
| acknowledgment p50, ms | 10, 9, 135 | 8, 9, 15 |
| acknowledgment p99, ms | 45, 40, 1,767 | 24, 28, 176 |
| CPU for a change, µs | 18.2, 16.6, 19.8 | 17.4, 19.6, 21.0 |
| the log's leader, cores | 0.73, 0.71, 0.61 | 0.67, 0.68, 0.70 |
| delta nodes' memory, GiB | 7.9, 7.2, 8.5 | 7.7, 6.6, 7.0 |
| load, thousand rows a second | 977, 1,020, 968 | 1,140, 1,032, 781 |
| `GET`s from the store | 9,074, 8,132, 10,460 | 8,384, 7,515, 11,072 |

No cost shows, but the range is wide, so a small one could hide in it. No fix was measured alone, and later ones are not in these runs. This job has only blind writes, so it says nothing of the repairs of raced ones, which now read entries of the log.
