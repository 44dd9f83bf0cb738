# What the fixes cost

A directed review of `d69194e` found about 130 bugs, and later reviews found more. This page gathers what their fixes cost. [Each bug's page](README.md#bugs) has the detail.

## Speed

These are from [three alternating runs each](../docs/performance.md#before-and-after-the-fixes) of `silt bench --size quick --warm-up 20 --measure 50`, in the order in which they were made. Later fixes have not been measured.

| | `d69194e` | `0696dfe` |
|---|---|---|
| acknowledgment p50, ms | 23, 23, 24 | **55, 51, 54** |
| acknowledgment p99, ms | 50, 55, 69 | **114, 109, 389** |
| dashboard p50, ms | 96, 99, 103 | 103, 97, 110 |
| dashboard p99, ms | 261, 256, 382 | 231, 207, **457** |
| query nodes' CPU for a dashboard, ms | 1,125, 1,057, 1,077 | **1,277, 1,140, 1,158** |
| load, thousand rows a second | 940, 1,086, 898 | 958, 1,088, 1,040 |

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

## Availability

- Losing two log disks at once, or going on with an old log or an old copy of the bucket, [needs the operator's consent](bugs/l-4-log-goes-back.md). [The guide](../docs/deploy.md) says how to give it.
- A replaced log machine [does not come back by itself](bugs/a-1-replaced-log-node-still-counts.md).
- A node waits up to two seconds before its first write to the store. After a restart of every log node, it and `CHECKPOINT` wait eight.
- Of two transactions that alter one table, [the second gets `40001`](bugs/w-1-migration-empties-table.md). So does [a migration](bugs/w-6-migration-loses-rows.md) whose table is written meanwhile.
- An idle cursor [can be ended](bugs/o-7-idle-cursors-starve-others.md) when its node is full, and a query that makes no progress for three minutes fails.
- A join on an inequality [no longer spills](bugs/s-4-range-join-spills.md), and fails if its smaller side does not fit in memory.
- Spills and the disk cache leave the last gibibyte or tenth of a disk alone.

## Refusals and limits

[docs/sql.md](../docs/sql.md) lists them all. These are the ones that existing work is most likely to meet:

- A foreign key's `CASCADE`, `SET NULL` and `SET DEFAULT`, which were accepted and never carried out.
- An exact number that a plain `NUMERIC` would round (D-35 says which are taken for inexact), a literal of over 38 digits, a variance of floats beyond 1e140, and a new primary key of `JSONB`. A dump that has one must be edited.
- Dropping a column that a view uses.
- A bare carriage return in a load of text, which used to be data.
- A default that reads a table, and `set_config` in a view.
- About fifteen levels of nested `coalesce`, `BETWEEN` or boolean `CASE`.
- Absurd sizes of keys, names, defaults and DDL, and on a node of 1 GiB a result row of over 64 MiB.

Stored views now have PostgreSQL's meaning where Silt's was another. Of 218 views that a review wrote to try that, ten failed after the upgrade. All ten use rare forms.

## Formats

The data and protocol versions are both 12, so old and new nodes cannot run together, and there is no way back to `d69194e` after an upgrade.
[`version.rs`](../crates/core/src/version.rs) lists the new fields. The store has a new prefix, `line/`, and an export's objects have new names.
