# The bugs

One page for each bug that a directed review found, or a later one. [What the fixes cost](../cost-of-correctness.md) is gathered on one page.
A page says who found its bug, where that is known. Some pages from before `ca3d9625` do not: their bugs came from an independent review, an attack on a fix, or the fixer.

- [A-1: The answers of a replaced log node still count](a-1-replaced-log-node-still-counts.md)
- [A-2, X-17, X-5: A login and its `SET ROLE` are checked against an old catalog](a-2-login-checked-against-old-catalog.md)
- [A-7: pg_has_role gives stale answers](a-7-stale-pg-has-role.md)
- [A-10: A store that refuses a request gives `XX000`](a-10-store-refusal-is-internal.md)
- [A-11: One delta node that cannot reach the store stops `CHECKPOINT`](a-11-delta-node-without-the-store.md)
- [A-12: A leader whose link drops large packets goes on leading](a-12-leader-whose-link-drops-large-packets.md)
- [A-13: Two processes of one name are both up](a-13-two-processes-of-one-name.md)
- [A-20: An ordinary role's snapshot does not outlast a swap of its table](a-20-snapshot-lost-to-a-swap.md)
- [A-21: A delta node whose own chunks fill its disk never comes back](a-21-a-disk-that-its-own-chunks-fill.md)
- [A-22: A delta node that restores a checkpoint onto a full disk passes its memory](a-22-restore-onto-a-full-disk.md)
- [A-23: A snapshot loses a dropped table to the revocation of something else](a-23-a-drop-and-an-unrelated-revocation.md)
- [A-35: The leader misses that a tablet was written or dropped](a-35-the-scheduler-misses-a-tablet.md)
- [A-36: A delta node that is given a tablet stays `starting` for as long as a flood lasts](a-36-a-chase-never-ends-under-a-flood.md)
- [A-37: A query in stages fails with `XX000` after two query nodes trade addresses](a-37-traded-addresses-fail-a-shuffle.md)
- [A-38: A restore needs a damaged bitmap that a fold has replaced](a-38-restore-needs-a-replaced-bitmap.md)
- [A-50: `silt scale` takes a delta node that crashes while it retires for one that has retired](a-50-a-crash-is-taken-for-a-retirement.md)
- [A-51: The autoscaler shrinks while it knows nothing of a node's queue](a-51-the-autoscaler-ignores-silent-nodes.md)
- [A-52: A query fails on a small file that has been put right](a-52-a-cached-copy-outlasts-its-repair.md)
- [A-53: A lost file is reported as a snapshot that is too old](a-53-a-lost-file-is-taken-for-garbage.md)
- [A-60: A write in doubt commits long after its error, over acknowledged writes](a-60-a-write-in-doubt-commits-late.md)
- [A-62: A read waits for a delta node whose disk hangs, although the other replica is well](a-62-a-read-waits-for-a-hung-disk.md)
- [A-75: A lone `UPDATE` or `DELETE` missed the rows of a table that was truncated and filled again](a-75-update-across-a-truncate.md)
- [A-76: A new `SERIAL` column was filled with a default that the same statement set](a-76-default-of-a-new-serial.md)
- [A-77: A default of `NaN` made other people's writes fail](a-77-default-of-nan.md)
- [A-78: A delete in a `COPY` panicked on the default of the row before](a-78-delete-after-a-drawn-default.md)
- [A-91: A command can crash as it exits](a-91-a-crash-at-exit.md)
- [A-110: An export that goes to a copy of the store is acknowledged](a-110-an-export-goes-to-a-copy.md)
- [A-111: Under `REPEATABLE READ`, an upsert overwrote a newer change](a-111-a-repeatable-upsert-loses-an-update.md)
- [A-112: A `REPEATABLE READ` transaction took a second snapshot after a write of no rows](a-112-a-second-snapshot-after-an-empty-write.md)
- [A-113: After failed writes, the disk cache is never written again](a-113-the-disk-cache-after-failed-writes.md)
- [A-114: An upsert that was not counted is written after another's `TRUNCATE`](a-114-an-uncounted-upsert-after-a-truncate.md)
- [A-115: `LOCK` chose the snapshot of a `REPEATABLE READ` transaction](a-115-a-lock-chose-the-snapshot.md)
- [A-116: A row with an old default replaces one that was written after `SET DEFAULT`](a-116-an-old-default-replaces-a-newer-row.md)
- [A-117: A `REPEATABLE READ` transaction took a second snapshot after a `COPY` of no rows](a-117-a-second-snapshot-after-an-empty-copy.md)
- [A-118: Under `REPEATABLE READ`, `ON CONFLICT` yielded to a deleted row](a-118-an-insert-yields-to-a-deleted-row.md)
- [A-119: A command that does nothing does not choose the snapshot of queries](a-119-a-second-snapshot-after-an-idle-command.md)
- [A-120: The isolation level could not be set after a `LOCK`](a-120-an-isolation-level-after-a-lock.md)
- [A-121: A lone `COPY` fails across a new default that it does not take](a-121-a-copy-fails-across-a-new-default.md)
- [A-122: A row from before a new column or a wider type replaces a newer one](a-122-other-old-rows-that-replace-newer-ones.md)
- [A-123: A load takes part of a cancelled export once a rival has released its claim](a-123-a-rival-releases-the-claim.md)
- [A-124: A `REPEATABLE READ` query of a table that is newer than its snapshot gets `42P01` (open)](a-124-a-table-newer-than-the-snapshot.md)
- [A-125: A benchmark that refuses a running cluster has already resized it](a-125-a-refused-benchmark-resizes.md)
- [A-200: A worker on a copy of the store makes other nodes call a file lost](a-200-a-worker-on-a-copy.md)
- [A-201: Old marks stay after the leader has been on a copy](a-201-old-marks-stay.md)
- [A-202: A stranger's table of the same name opens a dropped table's past](a-202-a-strangers-table-opens-the-past.md)
- [A-204: A commit to a lost temporary table gets 42P01](a-204-a-lost-temporary-table.md)
- [A-209: `percentile_disc` and `mode` of a `JSONB` get `42883`](a-209-percentiles-of-jsonb.md)
- [A-230: `DISTINCT ON` from a rollup gives a row that is not in the table](a-230-distinct-on-from-a-rollup.md)
- [A-231: A rollup reads an array of dates in another order than its reader](a-231-an-array-of-dates.md)
- [A-233: A distinct count that is filtered by a joined table is too high](a-233-bits-in-every-branch.md)
- [A-234: A replaced view keeps its old rollup if only an infinite date differs](a-234-infinite-dates-print-alike.md)
- [A-235: One aggregate waits ten seconds again at each holder](a-235-a-wait-at-each-holder.md)
- [D-1, W-10: One write kills both replicas, again at every restart](d-1-a-write-outgrows-the-delta.md)
- [D-2, F-13, L-12: Long keys or a large default kill nodes, or keep a tablet from folding](d-2-long-keys-and-defaults-kill-the-log.md)
- [D-4, F-7, D-13, A-9: A failed export damages the next, or stays](d-4-exports-share-names.md)
- [D-5: Parquet is loaded with other values than it holds](d-5-parquet-loaded-with-other-values.md)
- [D-6: A fold needs many times the memory that it reserved](d-6-a-fold-outgrows-its-reservation.md)
- [D-7: One damaged object stops every table](d-7-damaged-object.md)
- [D-10: A small Parquet object kills query nodes](d-10-small-parquet-object-kills-nodes.md)
- [D-11: Read-only snapshots kill both delta nodes](d-11-old-snapshots-fill-the-delta.md)
- [D-14: silt load --create guesses types that change values](d-14-load-guesses-change-values.md)
- [D-15: A key index is not tied to its file](d-15-index-of-another-file.md)
- [D-20: A date in a view or a default changed with its reader](d-20-dates-in-views.md)
- [D-21: `silt load --create` took floats for text](d-21-floats-guessed-as-text.md)
- [D-22: `-0.0` was stored as a float's negative zero](d-22-minus-zero-literal.md)
- [D-23: A long number is stored as the short one beside it](d-23-long-number-stored-as-a-short-one.md)
- [D-24: A window that is ordered by a constant fails if its query reads no column](d-24-window-of-no-columns.md)
- [D-35: A plain `NUMERIC` refused the quotients of other programs](d-35-quotients-of-other-programs.md)
- [D-36: A `CHAR(n)` missed padded values in set operations and arrays](d-36-char-beside-varchar.md)
- [D-37, K-43, K-44, K-55, and part of Q-38: A `CHAR(n)` lost its type or its padding](d-37-char-has-one-set-of-rules.md)
- [D-50: A `TIMESTAMPTZ` in a view or a default changed with its reader's zone](d-50-instants-in-views.md)
- [D-51: A sort failed if its query read no column](d-51-sort-of-no-columns.md)
- [D-52: `INSERT … SELECT 1 ON CONFLICT` was a syntax error](d-52-on-conflict-after-a-select-list.md)
- [D-53: `nullif` gave its first argument in the type of the second](d-53-nullif-widens.md)
- [D-54: A transaction saw both the old and the new row of an old `JSONB` key](d-54-own-writes-to-a-jsonb-key.md)
- [D-70, D-71: Everyday writes from a feed of floats were refused, and a quotient could be taken for a key](d-70-floats-of-a-feed-refused.md)
- [D-72: A tiny quotient was equal to zero](d-72-tiny-quotient-is-zero.md)
- [D-73, D-74, D-78: More parameters with the wrong type or value](d-73-more-places-of-parameters.md)
- [D-75: A parameter is described as text in a call or a `UNION`](d-75-parameters-are-described-as-text.md)
- [D-79: A grouped view stored a label as an instant](d-79-label-stored-as-an-instant.md)
- [D-85, and parts of D-23 and K-20: A rounded number chose rows and merged groups](d-85-rounded-numbers-decide.md)
- [D-100: A write that compares a ratio with a rounded constant is refused](d-100-rounded-constant-refuses-a-write.md)
- [D-101: A ratio differs from its own copy](d-101-ratio-differs-from-its-copy.md)
- [D-102: Arithmetic on long numbers goes on after its statement has ended](d-102-long-arithmetic-is-not-cancelled.md)
- [D-103: Pages in the order of a ratio can skip a row](d-103-pages-by-a-ratio-skip-a-row.md)
- [D-104: An `inet` parameter was still compared as a text after a subquery](d-104-foreign-parameter-through-a-subquery.md)
- [D-105: A cast to `numeric(65,30)` fails from 100,000,000 where it is only compared with a constant](d-105-wide-cast-overflows.md)
- [D-106: An old view begins to overflow](d-106-old-view-overflows.md)
- [D-107: A cast to `numeric(65,30)` fails from 100,000,000 beside a column or in arithmetic](d-107-wide-cast-beside-a-column.md)
- [D-115: A quoted fraction beside `sum(bigint)` is refused](d-115-quoted-fraction-beside-a-sum.md)
- [D-125: A declared `NUMERIC(38,16)` did not round to the nearest](d-125-declared-scale-rounds-away.md)
- [D-126: A ratio from a ranking no longer found its stored copy](d-126-ratio-of-a-page-misses-its-copy.md)
- [D-127: A quotient with a wide cast differed from its stored copy](d-127-wide-number-differs-from-its-copy.md)
- [D-128: A quotient of a wide number ended in zeros](d-128-wide-quotient-loses-places.md)
- [D-129: A quotient of a wide cast could not be exported](d-129-wide-quotient-is-not-exported.md)
- [D-135: A replaced column was dropped before its default](d-135-a-replaced-column-is-dropped-too-early.md)
- [D-140: A path missed a value under a repeated name](d-140-a-path-through-a-repeated-name.md)
- [D-141: An array lost the sign of its zero in a recursion and in grouping sets](d-141-an-array-loses-the-sign-of-its-zero.md)
- [D-142: Old offsets of some zones are not those of PostgreSQL on Debian](d-142-zones-before-1970.md)
- [D-143: A product with a literal such as `1e-30` is not exact](d-143-products-of-extreme-literals.md)
- [D-144: `clock_timestamp()` stood still during a statement](d-144-the-clock-stood-still.md)
- [D-145: A cast to `name` cut nothing beside a catalog](d-145-a-cast-to-name-beside-a-catalog.md)
- [D-146: A group showed another draw of its random key](d-146-a-group-showed-another-draw.md)
- [D-147: A recursion of JSON refused a null or a quoted literal](d-147-a-null-in-a-recursion-of-json.md)
- [D-148: `format_type` dropped the modifier of a type that takes none](d-148-format-type-dropped-a-modifier.md)
- [D-149, D-150: Digits as a `regclass`, and three rare forms that fail (open)](d-149-digits-as-a-regclass.md)
- [D-151 to D-153, D-155: `clock_timestamp()` was refused, or went back (D-153 is open)](d-151-the-moving-clock-was-refused.md)
- [D-154: A negative index in a path through a repeated name](d-154-a-negative-index-under-a-repeated-name.md)
- [D-156: A window misses the null of a constant grouping key](d-156-a-window-over-a-constant-key.md)
- [D-157 to D-160: A `WITH` that is computed in full, and three forms of `regclass` (open)](d-157-what-an-attack-on-the-clock-and-regclass-found.md)
- [D-161: `unnest` of an array of rows is refused in `FROM` even where its columns are not listed (open)](d-161-whole-rows-of-unnest-are-refused.md)
- [D-162: A view's definition keeps the schema that its table has left](d-162-a-definition-keeps-an-old-schema.md)
- [D-163: A subquery's text that is joined to bytes is stored as other bytes](d-163-a-subquerys-text-beside-bytes.md)
- [D-164: `DISTINCT ON` a window over a constant key of grouping sets gets `42000` (open)](d-164-distinct-on-a-window-of-a-constant.md)
- [F-1: A failed sync is believed after a restart](f-1-failed-sync-believed.md)
- [F-2: A copy of a cluster, with its own addresses and store, takes the original over](f-2-copy-takes-the-original-over.md)
- [F-3: A copy of a cluster deletes the original's objects](f-3-copy-on-the-same-bucket.md)
- [F-4: A log disk of another cluster is accepted if its `identity` is gone](f-4-disk-of-another-cluster.md)
- [F-5: A damaged spill file gives a wrong answer](f-5-damaged-spill-file.md)
- [F-6: A put that is answered with 303 counts as stored](f-6-redirected-put.md)
- [F-8, F-14: A query's spill fills the log's disk, and a full disk is an internal error](f-8-a-spill-stops-the-log.md)
- [F-9: A delta node that cannot spill grows past its memory](f-9-a-delta-node-cannot-spill.md)
- [F-10: Queries wait for ever for a cache disk that hangs](f-10-hung-cache-disk.md)
- [F-11: A delta node never starts if its own stale indexes take the room for the new ones](f-11-stale-indexes-keep-a-delta-node-from-starting.md)
- [F-12: Commits with no rows take the log past its budget and its memory](f-12-commits-without-rows-skip-the-budget.md)
- [F-15: Only two folders above a new one are synced](f-15-folders-not-synced.md)
- [F-20: Many chunks of a few rows kill both replicas](f-20-chunks-of-one-row-kill-the-delta.md)
- [F-21: A rewrite of a file of arrays outgrows its node](f-21-arrays-are-read-back-whole.md)
- [F-22: A transaction of repeated upserts stops a feed for seconds](f-22-repeated-upserts-are-all-read-again.md)
- [F-24: Idle cursors hold the operators' budget for good](f-24-idle-cursors-hold-the-budget.md)
- [F-35, F-42: After two delta nodes restart under a flood, a `CHECKPOINT` waits for minutes](f-35-a-checkpoint-waits-for-minutes.md)
- [F-36: A log node whose disk has filled stays down when there is room again](f-36-a-log-node-exits-on-a-full-disk.md)
- [F-37: Thousands of files of very wide tables take a delta node past its memory (open)](f-37-wide-files-fill-the-catalog.md)
- [F-38: A few huge arrays among many nulls outgrow a delta node](f-38-huge-arrays-among-nulls.md)
- [F-39: Replies to many query nodes take a delta node past its memory](f-39-replies-fill-a-delta-node.md)
- [F-40: One old snapshot takes delta nodes past their memory](f-40-one-old-snapshot-passes-the-memory.md)
- [F-41: Replicas whose disks are all too small never come back](f-41-every-replica-has-a-small-disk.md)
- [F-43: Writers of small tables are refused because of a large one (not a bug)](f-43-small-tables-are-refused-too.md)
- [F-55: One paused query node holds up the queries of all the others](f-55-a-paused-reader-holds-up-the-others.md)
- [F-56: A log node that was emptied to make room waits for ever](f-56-a-log-node-waits-for-room-for-ever.md)
- [F-57: Writes are charged for chunks that they never begin](f-57-chunks-that-are-never-begun-are-charged.md)
- [F-58: A leader that is told to stop starts again if its disk is full](f-58-a-stopped-leader-starts-again.md)
- [F-70: A resend that renames tables reads the wrong ones](f-70-resend-after-renaming.md)
- [F-71, F-72: A whole row fails beside a table of its name, or in a query that groups by its key](f-71-whole-row-of-a-namesake.md)
- [F-73: Two paused query nodes hold up the queries of the others for ever](f-73-a-full-socket-is-never-closed.md)
- [F-74: Writes after a long migration are charged for chunks that they never begin](f-74-a-long-migration-is-charged.md)
- [F-75, F-87: A row loses the sign of a zero, and some equal rows differ](f-75-a-row-loses-the-sign-of-a-zero.md)
- [F-85: A resend still reads the wrong views and tables](f-85-resend-after-views-trade-names.md)
- [F-86: With the last manifest lost, queries wait and are not told why](f-86-queries-wait-for-a-lost-manifest.md)
- [F-88, F-89, F-90: A key beside a `ROLLUP`, and two mistaken names](f-88-a-key-beside-a-rollup.md)
- [F-91: Valid queries of whole rows and of keys fail (open)](f-91-names-that-a-row-forgets.md)
- [F-92, F-93, S-110, S-111: Rows were compared by their texts, and a group lost the sign of its zero](f-92-equal-values-with-two-spellings.md)
- [F-94: An aggregate that is ordered by a row overlooks null fields](f-94-an-aggregate-overlooks-null-fields.md)
- [F-100, F-101, F-102: `> ALL`, `mode` and `NULLS FIRST` mistake a row's null fields](f-100-null-fields-in-any-and-mode.md)
- [F-110: Thirty nested subqueries keep a thread for ever](f-110-nested-subqueries-never-end.md)
- [F-111: `GROUP BY 1, 1, 1, …` takes a node far past its memory](f-111-copies-of-a-named-item.md)
- [F-112: The planning of an absurd query goes on after its cancel (open)](f-112-planning-that-goes-on.md)
- [F-113, F-114: `median`, `strpos` and `concat` go on after their cancel](f-113-median-and-strpos.md)
- [F-115, F-117: A deep or a large plan fails in stages](f-115-deep-and-large-plans-in-stages.md)
- [F-116: Nanoseconds before 1970, and list views, are loaded with other values](f-116-nanoseconds-and-list-views.md)
- [F-130, F-131: Bytes in a Parquet struct lose their `\x`, and some dictionaries and maps are refused](f-130-parquet-bytes-dictionaries-and-maps.md)
- [F-132: `SELECT *` fails if `USING` joins a subquery that repeats a name](f-132-using-beside-a-repeated-name.md)
- [F-133: Calls on huge values go on after their cancel](f-133-calls-on-huge-values.md)
- [F-134, F-135: Two new limits fail queries that the last release answered](f-134-two-limits-were-too-low.md)
- [F-140: A deep plan still fails on several nodes once rows have been sent](f-140-a-deep-plan-after-other-rows.md)
- [F-141: A Parquet `TIME` is cut from a file, but rounded from a bucket](f-141-nanoseconds-of-a-time.md)
- [F-142: `SELECT *` of a full join with `USING` fails beside a namesake](f-142-a-merged-column-beside-its-namesake.md)
- [F-145: A side of a union cannot list a merged column beside its namesake](f-145-a-merged-column-in-a-union.md)
- [F-146: A key that `GROUP BY` has twice splits groups of equal values](f-146-a-key-that-is-written-twice.md)
- [F-150: An ambiguous outer name takes the first column](f-150-an-ambiguous-outer-name.md)
- [F-155: A `LATERAL` subquery saw the items after it](f-155-a-lateral-subquery-saw-later-items.md)
- [F-156: In a union, `*` gave a merged string the right side's type](f-156-a-merged-string-in-a-wildcard.md)
- [F-157 to F-161: Five rare forms failed](f-157-rare-keys-and-clauses-failed.md)
- [F-162: `t.*` of a join in parentheses had no columns](f-162-a-wildcard-of-a-join-in-parentheses.md)
- [F-163 and F-167: An ambiguous name was taken in the outermost keys and in `RETURNING`](f-163-ambiguous-names-in-keys-and-returning.md)
- [F-164: Names that mean one column, or none, were called ambiguous](f-164-names-that-were-called-ambiguous.md)
- [F-165: Two window calls that were simplified to one failed](f-165-two-windows-became-one.md)
- [F-166: A `RESTART` ran before the other alterations of its column](f-166-a-restart-ran-too-early.md)
- [F-168, F-174: An inner join merged a `CHAR(n)` and a `BPCHAR` with the padding of the first](f-168-a-merged-char-and-bpchar.md)
- [F-169: Three rare uses of a name fail (open)](f-169-names-that-are-not-found.md)
- [F-170 and F-171: A `LATERAL` subquery missed the column before it](f-170-a-lateral-subquery-missed-a-name.md)
- [F-172: `RETURNING` took the target for a column of `FROM`](f-172-returning-took-the-target.md)
- [F-173: A column that was listed twice could not be a key](f-173-a-column-listed-twice-as-a-key.md)
- [F-175: Two ambiguous names were taken](f-175-two-ambiguous-names-are-taken.md)
- [F-176 to F-178: A computed `CHAR` in `USING`, and two names that are refused (open)](f-176-what-an-attack-on-merged-names-found.md)
- [G-1: Rows are lost while a table is without its key](g-1-key-dropped-and-added.md)
- [G-2: A restored server is followed as if nothing had happened](g-2-restored-server-is-followed.md)
- [G-3: A partition that is attached before a crash is never copied](g-3-partition-attached-before-a-crash.md)
- [G-4: A label that is added and soon renamed keeps its old name](g-4-label-added-and-renamed.md)
- [G-5: A partition that is made and truncated together keeps its rows](g-5-partition-made-and-truncated.md)
- [G-6: A later change is shown before the DDL that came first](g-6-state-that-never-was.md)
- [G-7, A-264: A shard's value gets two forms once another shard widens its column](g-7-one-value-in-two-forms.md)
- [G-8: Shards that are added together lose every value of a column](g-8-shards-lose-a-column.md)
- [G-9: What a MariaDB takes in as a replica is skipped](g-9-mariadb-was-a-replica.md)
- [G-10: A source that found the log off skips that time](g-10-log-was-off.md)
- [G-11: A shard that is made again has its large tables hidden, and its small ones shown](g-11-shard-made-again-in-part.md)
- [G-12: An old cluster takes the restored one's slot](g-12-old-cluster-takes-the-slot.md)
- [G-13: A new copy stops the source if its other tables change by more than the delta holds](g-13-copy-beside-a-backlog.md)
- [G-14: A shard's first copy fails if the server makes it seem small](g-14-shard-seems-small.md)
- [G-15: The lag is 0 after a cut link](g-15-old-heartbeat.md)
- [G-16: A large row of another database stops the source](g-16-large-row-elsewhere.md)
- [G-17: A copy makes the server's writers fail with a deadlock](g-17-copy-deadlocks-writers.md)
- [G-40: A shard stalls for ten minutes when another widens a column](g-40-widening-stalls-other-shards.md)
- [G-50: A renamed label in a range over a domain is missed](g-50-label-in-a-range-over-a-domain.md)
- [G-51: New changes are shown before a comparison ends](g-51-changes-during-a-comparison.md)
- [G-60: MySQL restarts during Silt's upgrade, and no rows are compared](g-60-a-restart-during-the-upgrade.md)
- [G-62: Rows that MySQL got just before `DROP TABLE` never reach the mirror](g-62-rows-just-before-a-drop.md)
- [H-1: Retiring delta nodes loses the tables that were just dropped](h-1-scaling-loses-a-dropped-table.md)
- [A-250: An update turned a large array of enums or addresses, or a `varbit`, into null](a-250-more-large-values-become-null.md)
- [A-251: In a compacted topic, a source that was behind kept an old large value](a-251-compaction-hides-a-large-value.md)
- [A-252: A renamed column lost large values, and gave older rows its default](a-252-a-renamed-column.md)
- [A-253: Rows that moved along a deferrable key were lost](a-253-a-deferrable-key.md)
- [A-254: With a replica identity that is not the key, a delete removed the wrong row](a-254-a-made-up-key.md)
- [A-255: A `TRUNCATE` of one table emptied all that shared its topic](a-255-a-truncate-of-a-shared-topic.md)
- [A-256: Rows that went between two tries at the first snapshot stayed](a-256-a-snapshot-begins-again.md)
- [A-257: A `TIME` without a schema was read in the wrong unit](a-257-a-time-in-the-wrong-unit.md)
- [A-259: The lag was under a second while an open transaction held up a partition](a-259-lag-behind-an-open-transaction.md)
- [A-260: Debezium changed MySQL's large unsigned numbers and early dates](a-260-two-settings-for-mysql.md)
- [A-262: Records that expired during the copy after a `TRUNCATE` were missed](a-262-a-gap-in-a-truncates-copy.md)
- [A-263: Shards stop when a `NUMERIC` gets a greater scale](a-263-shards-and-a-greater-scale.md)
- [A-265: Many Kafka shards with large batches took a node past its memory](a-265-unpacked-batches-fill-a-node.md)
- [A-266: A `RECOPY` never ended while another table was often truncated](a-266-truncates-restart-a-copy.md)
- [A-270: After tablets have moved, a restart loses the tables that were then dropped](a-270-a-restart-after-a-move-ends-an-undo.md)
- [A-271: A copy of the bucket that was cut short becomes the store](a-271-a-copy-cut-short.md)
- [A-272: A moved store is taken for whole although it lacks a snapshot's files](a-272-a-move-without-the-past.md)
- [A-273: After an interrupted shrink, the delta nodes cannot grow while one is down](a-273-growth-waits-for-a-draining-node.md)
- [A-274: At an election, a namesake displaces a live node](a-274-a-namesake-wins-an-election.md)
- [A-276: New tables go to delta nodes that never come up](a-276-tables-on-nodes-that-never-came-up.md)
- [A-278: A copy of a cluster takes the original's slot](a-278-copy-of-a-cluster-takes-the-slot.md)
- [A-290: A parameter before `BETWEEN` has another type at each end](a-290-a-parameter-before-between.md)
- [A-291: A swap divides a transaction that has a bulk load](a-291-a-bulk-load-across-a-swap.md)
- [A-292: A transaction truncates the table that was swapped for the one it wrote](a-292-ddl-across-a-swap.md)
- [A-293: A correlated subquery in an `IN` list is taken for a constant](a-293-a-subquery-in-a-list.md)
- [A-294: `= ANY` of a `REAL` and a quoted number rounds its subject](a-294-an-array-of-reals.md)
- [A-295: A moved store is taken for whole although it lacks a table that was just dropped](a-295-a-move-just-after-a-drop.md)
- [A-296: `COPY` refuses well-quoted CSV as ambiguous](a-296-a-delimiter-in-quotes.md)
- [A-297: `CASE` of a `UUID` with two constant arms gets `XX000`](a-297-a-case-of-uuids.md)
- [A-298: A partition that only some files have is ignored](a-298-a-partition-of-some-files.md)
- [A-299: A leap second without colons becomes another key](a-299-a-packed-leap-second.md)
- [A-300: An event trigger holds up a source](a-300-event-trigger-holds-up-a-source.md)
- [A-301: Giving a source another user costs a copy](a-301-another-user-costs-a-copy.md)
- [A-302: A new partition whose first row changes far ahead costs a copy](a-302-first-row-changed-far-ahead.md)
- [A-303: A new label that an older transaction uses costs a copy](a-303-new-label-in-an-older-transaction.md)
- [A-304: A new label that takes another's name is missed](a-304-label-takes-anothers-name.md)
- [A-305: A shard that fails in a later copy leaves its part](a-305-failed-shard-leaves-its-part.md)
- [A-306: A new label in a range is renamed unnoticed](a-306-renamed-label-in-a-range.md)
- [A-307: An update hides the truncation of a new partition](a-307-first-key-comes-back-by-an-update.md)
- [C-31: Another user of the machine can stop the log](c-31-any-local-user-is-obeyed.md)
- [C-32: A plain password goes to any database that answers](c-32-plain-password-to-a-database.md)
- [E-1: After `REASSIGN OWNED`, the old owner can still undrop a table](e-1-reassign-owned-misses-dropped-tables.md)
- [E-2: Dropping a table undoes a `REVOKE` on its schema](e-2-drop-undoes-revoke-of-schema.md)
- [E-3: In the past, a view runs its new owner's query with its old owner's rights](e-3-view-lends-former-owners-rights.md)
- [E-4: A `REVOKE` does not reach a view that asks `pg_has_role`](e-4-lost-role-opens-a-view.md)
- [A-320: Leaving a role opens the rows that it hid](a-320-leaving-a-role-opens-rows.md)
- [A-321: Renaming a role changes the past of a view whose rows name roles](a-321-a-renamed-role-in-the-past.md)
- [A-322: A `REVOKE` that takes nothing spoils the undo of other tables](a-322-an-idle-revoke-spoils-undo.md)
- [A-323: A copy whose store has the same URL drops the original's backups](a-323-a-copy-with-the-same-url.md)
- [A-324: A view of whole rows means something else in the past](a-324-whole-rows-in-the-past.md)
- [A-325: A view that bars members by `pg_auth_members` lets a new member read the past](a-325-catalogs-in-a-view-of-the-past.md)
- [A-326: After a restore in place, a repeated `TRUNCATE` ends the undo of the first](a-326-a-truncation-after-a-restore.md)
- [A-340: A repeated batch undoes the changes after a snapshot's rows](a-340-repeated-batch-of-a-snapshot.md)
- [A-341: A snapshot of some rows in a compacted topic empties the table](a-341-filtered-snapshot-in-a-compacted-topic.md)
- [A-342: The rest of a half-sent transaction is dropped after a failover](a-342-half-sent-transaction-at-a-failover.md)
- [A-343: After a `TRUNCATE` and a failover, only each second's first row is taken](a-343-truncate-before-a-failover.md)
- [A-344: A failover of MariaDB just after a `DROP TABLE` stops the source](a-344-failover-after-a-drop-table.md)
- [A-345: A column that is added as the last is dropped has no default in older rows](a-345-column-added-as-the-last-is-dropped.md)
- [A-346: A column that is sent in place of another gets its values](a-346-column-sent-in-place-of-another.md)
- [A-347: An upgrade amid Connect's repeats leaves rows in the past](a-347-upgrade-amid-repeats.md)
- [A-348: A MySQL user with two connections no longer goes on](a-348-two-connections-to-mysql.md)
- [A-370: A replica's own old writes undo newer rows](a-370-old-writes-of-a-replica.md)
- [A-371: A recovery that skips a transaction is missed](a-371-skipped-transaction.md)
- [A-372: A restore that leaves the log alone is missed](a-372-restore-beside-the-log.md)
- [A-373: A row that only the new primary has is missed](a-373-row-of-the-new-primary.md)
- [A-374: `ANALYZE` on a followed replica loses rows, or stops the source](a-374-analyze-on-a-replica.md)
- [A-375: A view shows another column after `ADD COLUMN … AFTER`](a-375-view-counts-columns.md)
- [A-376: A failover stops the source if the replica's log lacks its last transaction](a-376-replica-lacks-the-last-in-its-log.md)
- [A-377: A partition that another role makes stops the source](a-377-partition-of-another-role.md)
- [A-378: A wider `NUMERIC` or a moved column stops a source that has views](a-378-column-moves-or-widens-under-a-view.md)
- [A-379: A migration that makes and uses an enum costs a copy](a-379-new-enum-in-one-migration.md)
- [A-380: A partition's first row under a savepoint costs a copy](a-380-first-row-under-a-savepoint.md)
- [A-381: A new column and then a new partition cost a copy](a-381-new-column-then-partition.md)
- [A-382: Statements in other databases have every table copied](a-382-statements-in-other-databases.md)
- [A-383: A new password after a failover costs a copy](a-383-password-after-a-failover.md)
- [A-384: Three odd values differ between the copy and the log](a-384-odd-values-by-copy-and-log.md)
- [A-410: A cascade that only the new primary has is missed](a-410-cascade-of-the-new-primary.md)
- [A-411: `SET STATEMENT` hides a logged query's writes](a-411-query-under-set-statement.md)
- [A-564: `CREATE TABLE … AS VALUES` hides a function's writes](a-564-query-of-values.md)
- [A-743: A backslash hides the query of a logged `CREATE TABLE`](a-743-a-query-after-a-backslash.md)
- [A-620: A server that ends idle transactions is never followed again](a-620-an-idle-comparison.md)
- [A-621: Two slow servers hold up every comparison of their node](a-621-comparisons-hold-each-other-up.md)
- [A-622: Another shard's new column spoils a comparison](a-622-a-column-spoils-a-sum.md)
- [A-412: Another role's partition stops the source if its first writer is older](a-412-open-writer-and-anothers-partition.md)
- [A-413: A label that only the new primary has stops the source](a-413-label-of-the-new-primary.md)
- [A-414: With two connections, a comparison beside the follower never ends](a-414-comparison-with-two-connections.md)
- [A-415: The same URL with no password does not confirm a new server](a-415-same-url-in-a-pause.md)
- [E-5: `UNDROP` undoes a `REVOKE` and a `DROP OWNED`](e-5-undrop-undoes-revoke.md)
- [E-6: After a source's new copy, `VACUUM FULL` names no snapshot or clone](e-6-notice-forgets-a-copied-mirror.md)
- [E-7: A materialized view leaks the groups that it hides](e-7-materialized-view-leaks-groups.md)
- [E-8: The `DELETE` that erases a row leaves its key on every log node](e-8-erased-key-in-the-heat.md)
- [E-9: A suspended rollup writes a row's value to `node.log`](e-9-row-in-a-log-file.md)
- [E-10: After `DROP` and `UNDROP`, the past ignores what was done to the table](e-10-undropped-table-is-a-stranger.md)
- [A-541: A former owner keeps its grants](a-541-a-former-owner-keeps-its-grants.md)
- [A-542: An open snapshot outlasts a `REVOKE` on an undropped table](a-542-a-snapshot-outlasts-a-revoke.md)
- [A-544: A former owner reads the past of a table that `1cfe6aed` undropped](a-544-the-past-of-an-old-undrop.md)
- [E-11: A view whose owner has lost its table can still be read in the past](e-11-view-outlives-its-owners-right.md)
- [E-12: The history shows a password that has spaces round its `=`](e-12-password-with-spaces.md)
- [E-13: `current_user` keeps its old name after `ALTER ROLE … RENAME`](e-13-current-user-after-a-rename.md)
- [H-2: `RESTORE TABLE` after a swap puts back another table's rows](h-2-a-name-means-another-table.md)
- [H-3: After `TRUNCATE` and `DROP` in one commit, `UNDROP` gives an earlier table](h-3-truncate-and-drop-at-once.md)
- [H-4: A restore in place forgets a snapshot with a lifetime](h-4-a-restore-forgets-a-snapshot.md)
- [H-5: A restore in place forgets the dropped tables that its checkpoint saved](h-5-a-restore-forgets-dropped-tables.md)
- [H-6: In the past, a view shows rows that it has never shown](h-6-a-view-means-something-else.md)
- [H-7: A rehearsal's backup replaces the real one](h-7-a-rehearsal-replaces-the-backup.md)
- [H-8: A backup has the rows of temporary tables](h-8-temporary-rows-in-a-backup.md)
- [H-9: `silt restore` says that Silt is up while tables cannot be read](h-9-a-restore-is-up-too-soon.md)
- [H-10: A table with a name from before its limit cannot be undropped](h-10-an-old-table-is-not-undropped.md)
- [H-11 (C-1): A passing fault ends `UNDROP` for good](h-11-a-passing-fault-ends-an-undo.md)
- [H-12: Two backups with `--keep` leave nothing to restore](h-12-two-backups-at-once.md)
- [H-14: An interrupted restore is refused when it is run again](h-14-a-restore-is-not-run-again.md)
- [H-15: The documented restore of a large dump leaves a table with a `NOT VALID` check empty](h-15-a-check-before-its-rows.md)
- [H-16: After `RESTORE TABLE` from a namesake, `VACUUM FULL` does not name the table's clones](h-16-notice-forgets-clones.md)
- [H-20: A new file that is damaged, and not absent, is not made again](h-20-a-damaged-new-file.md)
- [H-21: A rehearsal that backs up first is what a restore gives](h-21-a-rehearsal-is-the-latest-snapshot.md)
- [H-30: A lost file that `1cfe6aed` wrote cannot be made again](h-30-a-file-from-before-an-upgrade.md)
- [H-40: `UNDROP` fails under both names after `ALTER SCHEMA … RENAME`](h-40-a-dropped-table-of-a-renamed-schema.md)
- [H-41: `UNDROP` gives rows that no snapshot ever had](h-41-a-repeated-truncate-before-a-drop.md)
- [H-42: A new `silt backup` of a cluster that still runs `1cfe6aed`](h-42-a-backup-of-an-older-build.md)
- [H-43: `silt node --restore-from` cannot choose a snapshot](h-43-nodes-cannot-choose-a-snapshot.md)
- [H-44: The packs of a saved pin are not read back](h-44-a-pins-pack-is-not-read-back.md)
- [H-45: A moved store is not checked if its last mark is damaged](h-45-a-damaged-mark-hides-a-move.md)
- [H-46: `UNDROP` gets `40001` for ever if a key index is damaged](h-46-a-copy-of-a-damaged-index.md)
- [H-47: A damaged table keeps each starting query node from serving for two minutes](h-47-warming-a-damaged-table.md)
- [A-540: After `UNDROP`, a table no longer shares its `SERIAL` with its `LIKE` copies](a-540-an-undropped-lender.md)
- [A-543: A borrowed `SERIAL` starts again at 1 after `UNDROP` or `BEFORE TRUNCATE`](a-543-a-borrower-starts-again.md)
- [A-546: Two restores of one backup give the same `SERIAL` values](a-546-two-restores-skip-alike.md)
- [A-545: A `TRUNCATE` by `1cfe6aed` is displaced when it is repeated after the upgrade](a-545-a-truncation-repeated-across-the-upgrade.md)
- [A-740: `UNDROP` parts a table that was once swapped in from its staging table](a-740-an-undropped-table-that-was-swapped-in.md)
- [A-741: Dropping the table from before a swap parts the new one from its staging table](a-741-the-table-from-before-a-swap.md)
- [A-742: A failed `silt load --create` displaces the dropped table of that name](a-742-a-failed-load-displaces-a-dropped-table.md)
- [A-744: A table that is undropped after a restore gives the values of lost transactions](a-744-an-undrop-after-a-restore.md)
- [A-745: `UNDROP` does not join a staging table that was restored or restarted meanwhile](a-745-a-restarted-borrower.md)
- [A-840: A swap that drops the old table and calls `setval` parts the new one from its staging table](a-840-a-swap-that-calls-setval.md)
- [A-841: A swap that first drops the last old table parts the new one from its staging table](a-841-a-nightly-swap.md)
- [A-842: A table that is given an heir is parted from its own copies](a-842-a-copy-of-a-copy.md)
- [A-843: `UNDROP` of the table from before a swap takes the live table's sequence](a-843-undrop-after-a-swap.md)
- [A-844: A driver's lone `ALTER SYSTEM` or export gets the warning `25001`](a-844-a-warning-for-a-lone-statement.md)
- [A-845: A repeatable clone lacks a column that was dropped after its snapshot](a-845-a-repeatable-clone-of-a-dropped-column.md)
- [A-846: A staging table from before the upgrade is parted from a table that is rebuilt after it](a-846-a-staging-table-of-the-release.md)
- [A-859: `pg_get_serial_sequence` is null for a table that the open transaction made](a-859-the-sequence-of-an-uncommitted-table.md)
- [H-49: `UNDROP` fails in the transaction that renames its schema](h-49-an-undrop-beside-its-schemas-rename.md)
- [A-701: A clone of many files passes the budget of their list](a-701-a-clone-in-pieces.md)
- [A-702: `RESTORE TABLE` is refused if its table has over half of the list of files](a-702-a-restore-beside-its-own-files.md)
- [H-50: A repeatable clone has a column that was replaced after its snapshot](h-50-a-repeatable-clone-of-a-replaced-column.md)
- [H-48: Two kinds of copy pass for a backup's author](h-48-a-copy-passes-for-a-backups-author.md)
- [A-565: The upgraded cluster is refused after an interrupted backup of `1cfe6aed`](a-565-an-unnoted-backup-of-the-release.md)
- [A-640: A snapshot from after a table was mended cannot be restored from](a-640-a-mended-table-is-saved-as-damaged.md)
- [A-641: Many damaged tables slow the restart of a delta node](a-641-carried-tablets-one-at-a-time.md)
- [A-350: A lost file that a later fold has replaced is never made again](a-350-a-replaced-file-is-lost.md)
- [A-351: Some 500 clones expire the last hour's snapshots](a-351-clones-expire-snapshots.md)
- [A-352: Dropping a damaged table frees no checkpoint while an old transaction is open](a-352-a-pin-needs-a-dropped-table.md)
- [A-353: A query of a damaged snapshot gets `40001` for ever](a-353-a-damaged-snapshot-is-too-old.md)
- [A-354: A clone whose snapshot ends meanwhile reports damage](a-354-a-clone-reports-false-damage.md)
- [A-450: A weekly backup is refused once it has begun together with an hourly one](a-450-two-backups-share-a-checkpoint.md)
- [A-451: A fold, or a `VACUUM FULL` (A-452), makes a quiet damaged table stop checkpoints](a-451-a-quiet-damaged-table.md)
- [A-453: After a restore in place, a cluster is told that it never had its own last backup](a-453-an-offer-is-lost-with-the-log.md)
- [A-454: A lost delta node's tablets overfill the others' disks](a-454-survivors-disks-are-overfilled.md)
- [A-470: A quoted number before `ANY` of an array of columns fails](a-470-a-quoted-number-before-any.md)
- [A-471: A quoted item of a mixed list loses the type of the other constants](a-471-a-quoted-item.md)
- [A-472: A quoted subject has one type for all the columns of its list](a-472-a-quoted-subject.md)
- [A-473: Any view of nulls may be given other types](a-473-a-view-of-nulls.md)
- [A-474: A table may take the name of a sequence](a-474-a-table-named-as-a-sequence.md)
- [A-475: DDL that did nothing is recorded as a change after a rollback](a-475-idle-ddl.md)
- [A-476: A sequence's name may be longer than PostgreSQL keeps](a-476-a-long-sequence-name.md)
- [A-390: An `ALTER TABLE` that rewrites a table counts as its last `TRUNCATE`](a-390-a-rewrite-passes-for-a-truncation.md)
- [A-391: Any copy of a cluster passes for the author of the backups of `1cfe6aed`](a-391-an-upgraded-copy.md)
- [A-392: A table that `1cfe6aed` undropped can be undropped again by its former owner](a-392-undropped-before-the-upgrade.md)
- [H-22: `silt check` passes over snapshots that have a lifetime](h-22-a-check-skips-snapshots.md)
- [I-10: A log node that is refused for its store has already displaced the running one](i-10-refused-node-displaces-another.md)
- [I-11: The last shard cannot drop its table and add it again](i-11-last-shard-cannot-return.md)
- [J-1: `BETWEEN $1 AND now()` picks other rows than two comparisons](j-1-between-had-one-type.md)
- [J-2: A quoted item of `IN`, `CASE` or `ANY` takes the wrong type](j-2-quoted-items-of-lists.md)
- [J-3: `SET k = EXCLUDED.k` is dropped for a plain `NUMERIC` key](j-3-an-assigned-numeric-key.md)
- [J-4: After `ALTER … TYPE NUMERIC`, a default has the old column's scale](j-4-the-scale-of-a-default.md)
- [A-500: `LOCK` does not protect a swap from a later commit](a-500-a-swap-under-a-lock.md)
- [A-501: An open write lands in a table that has been rotated away](a-501-a-write-across-a-rename.md)
- [A-502: A transaction misses its own write when its table's name moves on](a-502-a-name-that-moves-on.md)
- [A-503: An open `INSERT … SELECT` brings truncated rows back](a-503-truncated-rows-return.md)
- [A-504: An open `RESTORE TABLE` gives values of a `SERIAL` again](a-504-a-restore-and-new-serials.md)
- [A-505: A string that copies no row and truncates loses rows](a-505-a-string-that-drains-a-table.md)
- [A-506: `CLONE` and `RESTORE TABLE` are no part of a migration](a-506-clones-and-restores-in-migrations.md)
- [A-507: A reload that renames its table is not protected](a-507-a-reload-that-renames.md)
- [A-523: A pooled connection is spoiled by the loss of no temporary table](a-523-an-empty-temporary-schema.md)
- [A-508: A clone of a table that is swapped meanwhile is empty, or fails](a-508-a-clone-of-a-swapped-table.md)
- [A-509: A command waits for hours if its node loses power](a-509-a-command-outwaits-a-power-cut.md)
- [A-510: A rename hides a transaction's own DDL from `CLONE` and `RESTORE`](a-510-a-rename-hides-own-ddl.md)
- [A-511: `LOCK` misses a replaced column, and a swap that is undone](a-511-a-lock-misses-ddl.md)
- [A-560: A pair of quotes makes a load divide a file of semicolons at its commas](a-560-quotes-in-a-field.md)
- [J-7: Two clones under `REPEATABLE READ` show half of a transaction](j-7-repeatable-clones.md)
- [J-8: A parameter before `BETWEEN` is not read as a `REAL` or a text](j-8-a-parameter-before-between.md)
- [A-580: DDL hides the loss of a temporary table](a-580-ddl-hides-a-lost-temporary-table.md)
- [A-581: A temporary table that was rolled back counts as lost](a-581-a-temporary-table-rolled-back.md)
- [A-582: A transaction copies one table, and empties the next of that name in its path](a-582-a-namesake-along-the-path.md)
- [A-583: A writer that renames its schema misses a rotation](a-583-a-writer-renames-its-schema.md)
- [A-584: Truncated rows come back by a later statement](a-584-truncated-rows-return-later.md)
- [A-660: A restart stops all writes while another log node's disk hangs](a-660-a-pledge-on-a-hung-disk.md)
- [A-661: A short cut stops all writes while the store is slow](a-661-a-revocation-in-a-slow-store.md)
- [A-662: Two log nodes go on ignoring a third that reaches both](a-662-pledges-across-a-cut.md)
- [A-663: Log nodes that stop in turn do not start at new addresses](a-663-pledges-to-old-addresses.md)
- [A-681: A repeatable clone is blamed for another's DDL](a-681-a-repeatable-clone-fails.md)
- [A-703: A view of `pg_stat_activity` shows a dropped namesake's past rows](a-703-a-name-from-the-sessions.md)
- [A-704: The advisor's record of aggregates fills a query node](a-704-kept-demands.md)
- [J-9: A parameter is read as another number in each place](j-9-a-number-with-several-places.md)
- [A-780: A grouped view with an alias such as `region` is not restored](a-780-an-alias-that-looks-like-a-type.md)
- [A-781: An `UPDATE` misses rows, since its `SET` types a parameter before its `WHERE`](a-781-the-place-that-is-read-first.md)
- [A-782: After `RENAME COLUMN`, a grouped view is restored into PostgreSQL as nulls](a-782-a-grouped-view-of-an-altered-table.md)
- [A-783: Compiled regular expressions fill a query node](a-783-kept-patterns-fill-a-node.md)
- [A-799: A view is not restored if only a whole row needs its grouped key](a-799-a-key-for-a-whole-row.md)
- [J-10: An open insert loses a value to a column that is copied and dropped](j-10-a-column-that-is-copied-and-dropped.md)
- [A-785: An `OFFSET` after parentheses came after the `LIMIT` inside them](a-785-an-offset-after-parentheses.md)
- [A-786, A-787: A column's move stops a write with nothing to lose, and misses one to an empty table](a-786-writes-across-a-columns-move.md)
- [A-788: A lone `COPY` gets `40001` across another's `ADD` and `DROP COLUMN`](a-788-a-lone-copy-across-a-columns-move.md)
- [A-789: A number whose first place is no comparison is read as another number in each place](a-789-a-number-that-is-not-first-compared.md)
- [A-900: A number that `GROUP BY` repeats gets the type of a later place](a-900-a-number-that-group-by-repeats.md)
- [A-901: A parameter that is a frame's offset and is also compared gets `42000`](a-901-a-number-in-a-frame.md)
- [A-902: A number is typed by the wrong place in an aggregate's `FILTER`, and in a `MERGE`](a-902-filters-and-merges-are-read-in-turn.md)
- [A-903: An open insert of a null is missed by a migration that turns nulls into values](a-903-a-null-across-a-columns-move.md)
- [A-904: An open write gets `40001` across `DROP COLUMN` and then `ADD COLUMN`](a-904-a-drop-and-then-an-add.md)
- [J-11: `IF NOT EXISTS` fails for the name of a sequence](j-11-if-not-exists-and-a-sequence.md)
- [A-682: A lock under `REPEATABLE READ` misses a swap that is undone](a-682-a-repeatable-lock.md)
- [A-684: Two inch marks make a load divide a file of tabs at its commas](a-684-inch-marks.md)
- [A-685: A view of `enabled_roles` shows a dropped namesake's past rows](a-685-enabled-roles-of-a-namesake.md)
- [A-686: A parameter between a `VARCHAR` and a `CHAR` ignores the former's spaces](a-686-a-range-of-varchar-and-char.md)
- [A-680: Two splits of every tablet fail an open transaction](a-680-splits-pass-for-a-truncation.md)
- [A-600: A snapshot ends a warning while a busy row keeps a wrong large value](a-600-a-busy-row-ends-a-warning.md)
- [A-601: A column that returns in a snapshot of some rows gets no warning](a-601-a-column-returns-in-a-snapshot.md)
- [A-602: An unchanged array beside compressed texts becomes null](a-602-an-array-beside-compressed-texts.md)
- [A-603: A column that shards gain in turn raises a false alarm](a-603-shards-gain-a-column.md)
- [A-604: A snapshot of one shard raises a false alarm](a-604-a-snapshot-of-one-shard.md)
- [A-700: Kept plans fill a query node](a-700-kept-plans-fill-a-node.md)
- [A-800: A resumed copy from MySQL loses rows of a partitioned table](a-800-the-order-of-partitions.md)
- [A-801: An interrupted copy starts over if its `ascii` keys have a question mark](a-801-keys-with-a-question-mark.md)
- [A-803: One lost mark and one lost file stop every fold](a-803-one-lost-mark.md)
- [A-804: A partitioned table of MySQL with a prefix in its key is never copied](a-804-partitions-are-sorted.md)
- [A-905: A partitioned table of MySQL whose key begins with few values is copied from its start after each cut](a-905-partitions-with-few-first-values.md)
- [A-784: Once the plan cache is full, a new dashboard's plans are not kept](a-784-new-plans-are-not-kept.md)
- [A-847: Log nodes disagree about the upgrade, and checkpoints stop](a-847-log-nodes-disagree-about-the-upgrade.md)
- [A-920: A staging table that was rebuilt from itself parts from its table at a swap](a-920-a-staging-table-that-copies-itself.md)
- [A-940: A table that is undropped and swapped back has no sequence of its own](a-940-a-table-that-is-swapped-back.md)
- [A-942: A staging table that is restarted and filled in the transaction that drops its lender replaces rows](a-942-a-staging-table-restarted-in-a-swap.md)
- [A-943: A clone that is swapped in gives its staging table's keys](a-943-a-clone-that-is-swapped-in.md)
- [A-944: A copy that is being made while its lender is dropped gives its table's keys](a-944-a-copy-made-while-its-lender-goes.md)
- [A-945: After `UNDROP`, a table that was rebuilt and widened stops at its old limit](a-945-a-rebuilt-table-is-held-to-its-old-limit.md)
- [A-946: `UNDROP` of a copy moves the sequence of an unrelated table](a-946-an-unrelated-heir.md)
- [A-950: Rows that are staged after a swap's `setval`, in its transaction, get keys that the table gives again](a-950-rows-staged-after-a-swaps-setval.md)
- [A-947: A mirror of a topic with only its table's name misses a `TRUNCATE`](a-947-a-topic-with-only-its-tables-name.md)
- [A-948: An upgraded mirror misses a `TRUNCATE` of all partitions](a-948-a-truncate-of-all-partitions.md)
- [A-941: A nightly swap that begins by dropping the last old table gives keys twice](a-941-a-nightly-swap-gives-keys-twice.md)
- [A-949: A copy's `setval` is lost if its transaction drops the lender](a-949-a-setval-that-is-lost.md)
- [A-921: A repeatable clone has later rows if its table is dropped meanwhile](a-921-a-repeatable-clone-of-a-dropped-table.md)
- [A-960: A key of `GROUP BY` that is spelled in two ways does not type its number](a-960-a-key-in-two-spellings.md)
- [A-961: A number that is compared with a `NUMERIC`, and is a frame's offset, loses its type](a-961-a-numeric-in-a-frame.md)
- [A-962: `currval` gives an earlier key in a nightly swap](a-962-currval-in-a-nightly-swap.md)
- [J-2b: A volatile or large subject has one type for its whole list](j-2b-a-volatile-subject.md)
- [J-6: A transaction copies one table and then empties another of the same name](j-6-copy-then-delete-across-a-swap.md)
- [J-5: A `CHAR(n)[]` that is stored in a text column loses its padding](j-5-an-array-of-chars-as-text.md)
- [H-13: A materialized view with a join is not restored from a dump](h-13-a-joining-view-in-a-dump.md)
- [Z-5: The history lists DDL that was rolled back](z-5-ddl-that-was-rolled-back.md)
- [C-10: The history of queries loses DDL, and doubles statements](c-10-the-history-loses-ddl.md)
- [C-13: The list of sessions leaves out a silent node without a word](c-13-sessions-of-a-silent-node.md)
- [A-232: A rollup fails an average that the scan computes](a-232-a-wide-average.md)
- [C-3: A delete that compaction had forgotten was missed](c-3-a-forgotten-delete.md)
- [C-4: Deleted rows came back after a crash of Kafka Connect](c-4-repeats-bring-rows-back.md)
- [C-5: Part of a dropped shard's first copy comes into view](c-5-part-of-a-dropped-shard.md)
- [C-6: A Kafka shard's `RECOPY` empties it in view of queries](c-6-kafka-shard-emptied.md)
- [C-7: A shard that is larger than a commit stops at a new copy or a `TRUNCATE`](c-7-large-shard-stops.md)
- [C-8: A Kafka shard's older rows lacked a new column's default](c-8-a-shard-lacks-a-default.md)
- [C-11: A second `TRUNCATE` ends the undo of the first](c-11-a-repeated-truncate.md)
- [C-12: `COPY` merges partitions, and guesses a delimiter](c-12-copy-guesses.md)
- [C-14: A lost file is never made again, and the log that has its rows is deleted](c-14-a-lost-file-is-not-made-again.md)
- [C-19: A node that dies just after a shrink stops dashboards](c-19-a-loss-just-after-a-shrink.md)
- [T-1: Idle sessions with `silt.as_of` take a query node past its memory](t-1-idle-readers-of-the-past.md)
- [T-2: A restart with hundreds of materialized views passes `--memory`](t-2-a-restart-with-many-views.md)
- [T-3: Writes that spill to a hung disk stop their node's other statements](t-3-writes-that-spill-to-a-hung-disk.md)
- [C-21: One damaged table stops every table's checkpoints](c-21-a-damaged-table-stops-checkpoints.md)
- [A-642: A join with a large array parameter runs in tiny batches](a-642-array-parameters-shorten-batches.md)
- [A-643: A full list of files fails a source for good](a-643-a-full-list-of-files-fails-a-source.md)
- [T-10: A flood of connections closes a slow login](t-10-a-flood-closes-a-slow-login.md)
- [C-22: Key indexes fill both replicas' disks, and a drop does not free them](c-22-key-indexes-fill-the-disks.md)
- [A-275: A query node that stops cuts transactions off after 20 s](a-275-a-short-drain.md)
- [A-277: A steep shrink takes the delta nodes that stay past their memory](a-277-a-steep-shrink-of-delta-nodes.md)
- [C-27: A cache disk that takes seconds for each read is still used](c-27-a-slow-cache-disk.md)
- [C-28: A reader waits ten seconds for a rollup that nobody asked for](c-28-waiting-for-an-unasked-rollup.md)
- [A-355: One query of the past fills the delta nodes' disks](a-355-old-chunks-fill-the-disks.md)
- [A-356: Queries of the past fill the disks with old key indexes](a-356-old-key-indexes-fill-the-disks.md)
- [A-357: A dropped table whose key indexes no longer fit is not saved](a-357-a-dropped-table-that-does-not-fit.md)
- [K-200: Deleting most rows does not free full delta disks](k-200-deleting-rows-frees-no-disk.md)
- [K-201: A hung disk takes all of a delta node's threads, and folds wait for it](k-201-a-hung-disk-takes-every-thread.md)
- [C-24: A run that wakes after `DROP SOURCE` leaves a slot or a publication](c-24-slot-left-after-drop-source.md)
- [C-26: A copy starts over at any failure](c-26-a-copy-starts-over.md)
- [A-623: A resumed copy never ends if the log cannot be read](a-623-a-resumed-copy-never-ends.md)
- [A-724: A resumed copy loses a key with a null element](a-724-a-key-with-a-null-element.md)
- [G-61: A table of MySQL whose key is no integer is copied from its start after any fault](g-61-a-table-that-is-one-range.md)
- [I-1, A-258, A-261 and C-2: what Debezium's records do not tell](i-1-what-records-do-not-tell.md)
- [I-2: An update of a replica identity's column turned a large array into null](i-2-an-identity-hides-an-array.md)
- [I-3: A power cut hides commits under `sync_binlog = 0`](i-3-unsynced-binary-log.md)
- [I-4: DDL that PostgreSQL loses in a crash wipes a column](i-4-ddl-lost-in-a-crash.md)
- [I-5: A Connect worker's clock decided what a `TRUNCATE` removed](i-5-a-clock-decides-a-truncate.md)
- [I-6: `ANALYZE UPDATE` is missed if it is logged as a statement](i-6-analyze-update.md)
- [I-7: DDL that awaits a standby is shown apart from its rows](i-7-ddl-awaits-a-standby.md)
- [I-8: A fresh update was taken for a repeat](i-8-an-update-is-taken-for-a-repeat.md)
- [I-9: A change of `lc_monetary` doubles rows](i-9-money-in-two-spellings.md)
- [Y-1: A key that moved to another partition got its old changes last](y-1-a-moved-key-gets-old-changes-last.md)
- [Y-2: A restored MySQL is followed as if nothing had happened](y-2-restored-mysql-is-followed.md)
- [Y-11: Records that Kafka deleted from an awaited topic were missed](y-11-a-gap-in-an-awaited-topic.md)
- [Y-12: `CONNECTION` to another database goes on with the old one](y-12-connection-to-another-database.md)
- [Y-20: A crash between the halves of a change of key stopped the source](y-20-a-crash-between-two-halves.md)
- [Y-21: A database that had gone back was followed in silence](y-21-a-database-goes-back.md)
- [Y-22: A broker that was restored from its disk was followed in silence](y-22-a-restored-broker.md)
- [Y-40: A run without the log is missed, if the source never connects to it](y-40-log-was-off-unseen.md)
- [C-32: A plain password goes to a broker that nobody has checked](c-32-plain-password-to-kafka.md)
- [Y-50: A tombstone that is parted from its delete removes a later row](y-50-stray-tombstones.md)
- [Y-51: CREATE SOURCE fails on a topic that has just been made](y-51-a-topic-with-no-leader-yet.md)
- [Y-52: A column that returns, or that Debezium had left out, is wrong in older rows](y-52-columns-that-return.md)
- [Y-53, Y-54 and Y-56: what a topic does not show](y-53-what-a-topic-cannot-show.md)
- [Y-55: A moved key goes back, or loses a change, when very many are sent again](y-55-moved-key-goes-back.md)
- [Y-60: A copy of a compacted topic drops the only record of a row](y-60-repeat-outlives-its-first-record.md)
- [Y-62: A column that takes the name of its dropped neighbor shows that one's values](y-62-name-of-a-dropped-neighbor.md)
- [A-393 to A-397: Kafka mirrors across the upgrade](a-393-kafka-mirrors-across-the-upgrade.md)
- [A-760: A Kafka mirror that `1cfe6aed` made stays wrong with no `error`](a-760-warnings-of-upgraded-kafka-mirrors.md)
- [A-860: A `TRUNCATE` of one table of a shared topic empties the mirror](a-860-a-truncate-among-unknown-tables.md)
- [A-861: A repeated snapshot is missed if the topic was empty at the upgrade](a-861-a-snapshot-after-an-empty-topic.md)
- [A-862: A column returns unnoticed across the upgrade](a-862-a-return-across-the-upgrade.md)
- [A-863: Two false alarms of an upgraded Kafka mirror](a-863-false-alarms-after-the-upgrade.md)
- [A-864: A whole snapshot does not end a warning if Kafka deletes its first rows](a-864-a-snapshot-that-kafka-trims.md)
- [A-865: Repeats from before a doubt count as mended rows](a-865-repeats-count-as-mended-rows.md)
- [A-866: An upgraded mirror turns the text '007' into 7](a-866-a-text-after-an-empty-topic.md)
- [Y-57: A snapshot that goes on from its last try empties the table](y-57-a-resumed-snapshot.md)
- [Y-58: A column that is added amid a transaction's writes raises a false alarm](y-58-a-column-amid-a-transaction.md)
- [A-420 to A-429: gaps and false alarms in a Kafka source's warnings](a-420-gaps-in-kafka-warnings.md)
- [A-427: A blocking snapshot amid deletes leaves a false warning](a-427-false-alarm-after-a-snapshot.md)
- [A-429: A column that returns in a shared topic is wrong in silence](a-429-columns-of-a-shared-topic.md)
- [Y-61: A snapshot of some rows ends the warning about a column](y-61-partial-snapshot-ends-a-warning.md)
- [Y-64: A snapshot in the middle of a transaction hangs a Kafka source](y-64-a-snapshot-amid-a-transaction.md)
- [Y-65: A column that becomes TEXT keeps Debezium's spelling](y-65-a-column-that-becomes-text.md)
- [Y-66: Many changes and a snapshot of some rows end a warning](y-66-a-busy-table-ends-a-warning.md)
- [Y-80: A column's warning ends early once Kafka has deleted the record that raised it](y-80-a-warning-ends-with-its-record.md)
- [Y-81: A late change that MySQL's `TRUNCATE` waited for stops a Kafka source](y-81-a-change-that-a-truncate-waited-for.md)
- [Y-82: A second restore that only another topic shows is missed](y-82-a-second-restore.md)
- [Y-83: A late change of a moved key takes its row back from an incremental snapshot](y-83-a-row-goes-back-from-an-incremental-snapshot.md)
- [Y-67: A change of key just before a blocking snapshot stops the source](y-67-a-change-of-key-before-a-snapshot.md)
- [A-720: An unchanged small array becomes null if it has left its row](a-720-a-small-array-that-left-its-row.md)
- [A-721: A column that returns between two snapshots of some rows gets no warning](a-721-a-column-returns-between-snapshots.md)
- [A-722: A lost change is dropped once every partition has got past it](a-722-marks-of-several-runs.md)
- [A-723: A compacted topic drops the changes that a crash had lost](a-723-lost-changes-in-a-compacted-topic.md)
- [Y-68: The first transaction after a restore loses all but its first change](y-68-the-first-transaction-after-a-restore.md)
- [A-725: A snapshot's rows before a crash of Connect hang a table, or let rows go back](a-725-a-snapshot-before-a-rewind.md)
- [A-820: Two connectors of one prefix stop a source as if its database had been restored](a-820-two-connectors-of-one-name.md)
- [A-821: A rough interval is written in silence to a column that was text](a-821-a-rough-interval-in-a-text.md)
- [A-822: A true null in place of 20 enums stops the source](a-822-a-small-array-of-enums-becomes-null.md)
- [A-823: A quiet table hangs behind a snapshot's rows](a-823-a-quiet-table-hangs.md)
- [A-824: The first transaction after a move loses changes if the table was once truncated](a-824-a-move-after-a-truncate.md)
- [A-825: A restore that undoes only the last transaction is missed](a-825-a-restore-of-one-transaction.md)
- [A-826: A break in a large incremental snapshot keeps a warning](a-826-a-break-in-a-snapshot.md)
- [A-827: A change of key during a snapshot of several tables raises a false alarm](a-827-a-snapshot-of-several-tables.md)
- [Y-63: Some repeated snapshots leave deleted rows with no warning](y-63-repeated-snapshot-goes-uncounted.md)
- [A-520: An update turns an array of 600 bytes into null](a-520-array-in-a-crowded-row.md)
- [A-521: Records with no key double a row](a-521-records-with-no-key.md)
- [A-522: Changes from before a blocking snapshot are written over it](a-522-changes-from-before-a-snapshot.md)
- [A-524: A last column that is renamed and retyped is null in older rows](a-524-rename-with-a-new-type.md)
- [A-525: Some constant defaults reach older rows wrongly](a-525-constant-defaults.md)
- [A-526: A key's last transaction from MySQL is written again after a crash of Connect](a-526-last-transaction-is-repeated.md)
- [A-430: A copy of the store that has half of a file is taken for whole](a-430-half-a-file.md)
- [A-431: A renamed reader gets another role's past rows](a-431-a-renamed-reader.md)
- [A-432: A `REVOKE` does not hold in the past of a view that reads `information_schema`](a-432-rights-in-information-schema.md)
- [A-561: `current_role` gives a renamed reader another role's past rows](a-561-other-spellings-of-the-reader.md)
- [A-562: A `REVOKE` stops holding in a view's past once its table is renamed](a-562-a-revoke-before-a-rename.md)
- [A-563: A new role reads the past rows of a dropped role of its name](a-563-a-dropped-roles-namesake.md)
- [A-433: A copy that lacks `restores/` becomes the store](a-433-a-copy-without-restores.md)
- [A-434: A literal before `BETWEEN` has one type for both ends](a-434-a-literal-before-between.md)
- [A-435: A parameter in a row before `BETWEEN` is compared as text](a-435-a-parameter-in-a-row.md)
- [A-436: A `GRANT` goes to a table that was swapped in](a-436-a-grant-after-a-swap.md)
- [A-437: A write between two renames hides a swap of columns](a-437-a-write-between-renames.md)
- [A-438: The draft of a killed query node stays in the store](a-438-a-draft-stays.md)
- [A-439: A consent to an incomplete store covers later copies too](a-439-an-old-consent.md)
- [A-440: A load gets `XX001` if a worker's endpoint leads to a copy](a-440-a-shuffle-in-a-copy.md)
- [A-441: One quote makes `COPY` divide a file of tabs at its commas](a-441-a-quote-picks-the-delimiter.md)
- [Y-41: A new copy of a topic stops at a row that it lacks](y-41-recopy-stops-at-a-missing-row.md)
- [Z-1: The editor says "Done" of writes that were rolled back](z-1-done-but-rolled-back.md)
- [Z-2: Cancel can end a query that was never shown](z-2-cancel-hits-a-later-query.md)
- [Z-3: Dead nodes stay green](z-3-dead-nodes-stay-green.md)
- [Z-4: The editor's chart prints other numbers than its grid](z-4-a-chart-with-other-numbers.md)
- [A-761: While a node is silent, Cancel hits a later query, or calls a running one ended](a-761-cancel-while-a-node-is-silent.md)
- [A-762: A picture that a selection holds looks current](a-762-a-held-picture-stays-green.md)
- [A-763: The editor says "Rolled back" of what took effect](a-763-rolled-back-but-done.md)
- [A-764: The history misses DDL that `EXECUTE` runs, and lists that of a skipped resend](a-764-ddl-by-execute-and-in-a-resend.md)
- [AD-1: A repeatable read fails with another query's fetch](ad-1-a-repeatable-read-fails-with-a-shared-fetch.md)
- [AD-2: A pinned snapshot's wait passes to other queries, and adds up](ad-2-a-pinned-wait-passes-to-other-queries.md)
- [AD-3: A rollup's changes copy a dictionary's word for each new row](ad-3-a-rollup-of-a-repeated-long-text.md)
- [AD-4: `live_rows` is null in a pinned snapshot that is read by replay](ad-4-live-rows-of-a-replayed-snapshot.md)
- [AD-5: A pinned reader that waits for dead replicas stops reads of sound tables](ad-5-a-pinned-wait-holds-up-sound-tables.md)
- [AD-6: A repeatable read gives up just as its silent replicas have been replaced](ad-6-a-repeatable-read-gives-up-as-replicas-are-replaced.md)
- [AH-1: A copy whose lease runs out while it mends starts over](ah-1-a-lost-lease-spoils-a-mend.md)
- [AH-2: Copies that wait for their turn behind a full delta keep their locks](ah-2-waiting-copies-keep-their-locks.md)
- [AH-3: A followed table that takes another's name leaves its source copying for ever](ah-3-a-table-takes-anothers-name.md)
- [AH-4: A renamed or dropped table still loses its last changes](ah-4-a-retired-table-still-loses-changes.md)
- [AH-5: Last spaces beside a `CHAR(n)`, in a list or among choices](ah-5-last-spaces-in-lists-and-choices.md)
- [AH-6: A table that is rewritten and then dropped leaves rows that never stood together](ah-6-a-rewritten-and-dropped-table.md)
- [AH-7: Adding a topic again takes a source past the stop at a policy's column](ah-7-a-topic-is-added-again.md)
- [AL-1: A plan of the past shows what a policy hides](al-1-a-plan-of-the-past.md)
- [AL-2: A returning policy knows an undropped table's columns only by name](al-2-a-policy-over-an-undropped-table.md)
- [AL-3: `silt.nodes` says `up` for a node that is far behind (open)](al-3-sql-shows-a-lagging-node-up.md)
- [AL-4: `EXPLAIN ANALYZE` through an owner's view counts the rows that a policy hides](al-4-a-plan-counts-hidden-rows.md)
- [AL-5: A log node with a hung disk, and a query node without the catalog, stay ready](al-5-ready-with-a-hung-disk.md)
- [AL-6: A numbered `DROP SNAPSHOT` takes effect on a resend](al-6-a-numbered-drop-of-a-snapshot.md)
- [AL-7: A `FILL` that says that nothing was written leaves its column held](al-7-a-fill-that-fails-has-committed.md)
- [AR-1: A cursor that stays open costs nothing in the history of queries (open)](ar-1-a-long-cursor-costs-nothing.md)
- [AR-2: Some values change a fingerprint (open)](ar-2-values-change-a-fingerprint.md)
- [AR-3: `silt load --append` drops a partition that lies below its locations](ar-3-an-append-drops-a-deeper-partition.md)
- [AR-4: `--create --append` reads every location in the first one's format](ar-4-every-location-in-the-first-format.md)
- [AR-5: An `ALTER SYSTEM` before its string's number takes effect on a resend (open)](ar-5-alter-system-before-a-number.md)
- [AR-6: A load and a first `silt up` do not tell of a refusal by KMS (open)](ar-6-a-refusal-by-kms-is-not-told.md)
- [AU-1: A restore in place gives up the tables that were just dropped, if their manifest is away](au-1-a-restore-gives-up-tables-just-dropped.md)
- [AU-2: A backup or a restore fails over a link of 10 Mbit/s or less](au-2-links-of-under-ten-mbit.md)
- [AU-3: `silt check --from` does not say that it has skipped a tablet's rows](au-3-a-check-skips-rows-in-silence.md)
- [AU-4: `silt backup` waits for ever for a query node that is paused while it takes the snapshot](au-4-a-backup-waits-for-a-paused-node.md)
- [AU-5: OP-3 is still there if the lost cluster last ran a build of data version 17](au-5-an-old-mark-spares-nothing.md)
- [AU-6: `silt check` passes a bucket that cannot be restored in place](au-6-a-check-skips-the-object-cluster.md)
- [AU-7: A restore in place loses a dropped table that was undropped and dropped again after the checkpoint](au-7-a-restore-loses-a-table-dropped-twice.md)
- [AU-8: `UNDROP` from a large saved log takes a delta node far past its memory](au-8-a-large-saved-log.md)
- [AW-1: A write failed on rows of a subquery that it never needed](aw-1-a-write-computes-what-it-does-not-need.md)
- [AW-2: Two blocks both committed if the row that guarded them was their own, or gone at the end](aw-2-a-guard-on-an-own-or-absent-row.md)
- [AW-3: After 30 seconds, each statement of a block on its own rows read the log again](aw-3-each-statement-searches-the-log.md)
- [AW-4: A write was refused if a kept scalar subquery had a lateral item](aw-4-a-kept-subquery-with-unnest.md)
- [AW-5: An appending load hid a write of the same values](aw-5-a-load-ends-the-search.md)
- [AW-6: A block that read its own row late forgot a conflict](aw-6-a-late-read-forgives-a-conflict.md)
- [AW-7: `DO NOTHING RETURNING` started over for rows that it left alone](aw-7-do-nothing-starts-over.md)
- [AX-1: After an appending load, each statement of a block read the log again](ax-1-searches-after-a-load.md)
- [AX-2: An `UPDATE` started over although its recheck needed no subquery](ax-2-a-needless-start-over.md)
- [AX-3: A `RETURNING` of two rows failed on rows that it never needed](ax-3-a-small-returning-keeps-subqueries.md)
- [AX-4: A rolling restart ends a repeatable read that shares a slow query's list of parts](ax-4-a-shared-list-is-refused.md)
- [CI-1: The test of a spread table counts hedges](ci-1-a-test-counts-hedges.md)
- [CI-2: A cancelled export spoils the next one](ci-2-a-cancelled-exports-claim.md)
- [CI-3: The scheduler counts a load twice](ci-3-a-load-counted-twice.md)
- [CI-4: A failed run does not name its tests](ci-4-a-failure-with-no-name.md)
- [CI-5: The test of many scans has a wrong baseline](ci-5-a-wrong-baseline.md)
- [CI-6: The test of erasure meets a probe](ci-6-a-probe-in-the-store.md)
- [CI-7: The test of a revoked role gets the other refusal](ci-7-the-other-refusal.md)
- [CI-10: An upload that is cancelled as it begins is never aborted](ci-10-an-upload-with-no-id.md)
- [CN-1: Each source keeps the buffer of its largest row](cn-1-sources-keep-their-largest-buffers.md)
- [CN-2: Large rows in several sources at once take a node past `--memory`](cn-2-large-rows-of-many-sources.md)
- [CN-3: A paused node blocks all writers of a MySQL table](cn-3-a-paused-node-blocks-mysqls-writers.md)
- [CN-4: A paused node keeps its copy's locks and snapshots](cn-4-a-paused-node-keeps-its-snapshots.md)
- [CN-5: `lag_seconds` is too small after an interrupted copy](cn-5-the-lag-is-too-small-after-a-copy.md)
- [CN-6: After one row of over 128 MiB, none of the named remedies works](cn-6-no-remedy-for-a-huge-row.md)
- [CN-7: A source's transaction that outgrows the node's disk is tried for ever](cn-7-a-transaction-outgrows-the-disk.md)
- [CN-8: A binary log that is purged during a later copy fails the source](cn-8-a-log-purged-during-a-later-copy.md)
- [CN-9: A source that a full delta holds up does not say so](cn-9-a-held-up-source-says-nothing.md)
- [CN-10: A shard's `TRUNCATE` and reload is starved by other shards](cn-10-a-starved-reload.md)
- [CO-1: A tablet that has split or moved forgets its deleted keys](co-1-a-tablet-that-has-ended-forgets-deleted-keys.md)
- [CO-2: Large resends pass the log's budget, and fill its disks](co-2-resends-fill-the-log.md)
- [CO-3: A partial update is priced by the row that it read, and not by the one that it merges onto](co-3-partial-updates-of-rows-that-grow.md)
- [CO-4: A `DROP SNAPSHOT` in doubt removes a later snapshot of that name](co-4-a-late-command.md)
- [CO-5: A terminated session gets `57P01` for a write that commits](co-5-a-terminated-commit.md)
- [CO-6: Statements about snapshots take effect after `57014`](co-6-a-snapshot-after-its-timeout.md)
- [CO-7: A slow lone write fails when others fill the delta](co-7-a-slow-lone-write-in-a-full-delta.md)
- [DS-1: A large table cannot be undropped, cloned, restored or bulk loaded](ds-1-a-large-table-cannot-be-brought-back.md)
- [DS-2: Nodes that fall 4,096 edits behind never catch up](ds-2-nodes-never-catch-up.md)
- [DS-3: One long compaction stops writes to every table](ds-3-one-long-compaction.md)
- [DS-4: One large transaction stops every other write of over 1 MiB](ds-4-one-large-transaction.md)
- [DS-5: Expired markers are never removed](ds-5-expired-markers-stay.md)
- [DS-6: Open `REPEATABLE READ` transactions stop checkpoints](ds-6-open-snapshots-stop-checkpoints.md)
- [DS-7: `silt check` holds all the keys of a tablet](ds-7-a-check-of-a-large-tablet.md)
- [Z-6: A reload can change the role](z-6-a-reload-changes-the-role.md)
- [Y-3: A column that became a text or a float kept its old type](y-3-values-are-changed-to-fit.md)
- [Y-4: Two MariaDBs with one id are mixed](y-4-two-mariadbs-with-one-id.md)
- [Y-5: DDL that a filter keeps from the log shifts columns](y-5-filtered-ddl.md)
- [Y-6: Rows that traded keys got each other's large values](y-6-traded-keys-trade-large-values.md)
- [Y-7: A comment's first word is taken for the statement's](y-7-comment-before-ddl.md)
- [Y-8: Adding a table again turned a newer column's defaults into nulls](y-8-a-default-becomes-null.md)
- [Y-9: A key that goes by `DROP INDEX` is not noticed](y-9-drop-index-primary.md)
- [Y-10: An XA transaction that was prepared before a copy is lost](y-10-xa-prepared-before-a-copy.md)
- [K-2: An acknowledged INSERT of a generated key adds no row](k-2-generated-key-adds-no-row.md)
- [K-3, W-24: A plain `NUMERIC` dropped digits, and merged keys](k-3-plain-numeric-rounds.md)
- [K-4: A cancelled join keeps the node's threads](k-4-cancelled-join-keeps-threads.md)
- [K-5: A delta node with a full or hung disk stays `up`, and stops the stream for good](k-5-a-delta-node-with-a-failed-disk-stays-up.md)
- [K-6: A resend's RETURNING gives keys that do not exist](k-6-resend-returns-unwritten-keys.md)
- [Q-9, K-7, D-12: Equal values were told apart in groups and keys](k-7-equal-values-told-apart.md)
- [K-8: A sum of differences of times lost its hours](k-8-sum-of-differences.md)
- [K-9: The `NaN` of a sum was below all numbers](k-9-nan-of-a-sum.md)
- [K-11: A delta node that runs out of descriptors never recovers](k-11-a-delta-node-runs-out-of-descriptors.md)
- [K-12: A condition on one table is run on the other table of a join, and fails there](k-12-filter-copied-across-join.md)
- [K-15: UPDATE, DELETE and MERGE can read the hidden key](k-15-hidden-key-can-be-read.md)
- [K-17: `make test` did not install or pin all that it needs](k-17-unpinned-judges.md)
- [K-18: The actions of a foreign key are accepted and never carried out](k-18-foreign-key-actions-ignored.md)
- [K-20: Arithmetic at the edge of a type gave another number](k-20-edges-of-types.md)
- [K-21, K-13, K-22: A query does not know its transaction's time and settings](k-21-two-times-in-a-transaction.md)
- [K-23: An upsert that its version voids is counted, and returns the stored row](k-23-ignored-upsert-is-returned.md)
- [K-24: Writes stopped if one log node restarted while another was away](k-24-restart-while-another-is-away.md)
- [K-30, L-50: A node on a copy of the store splits the cluster's objects between two stores](k-30-leader-on-a-copy.md)
- [K-31: A drop gives an old snapshot a right back](k-31-a-drop-gives-a-right-back.md)
- [K-33: The column that `USING` merges from an `INT` and a `BIGINT` is an `INT`](k-33-merged-integers.md)
- [K-40: A cast made two `NUMERIC` keys one](k-40-cast-makes-two-keys-one.md)
- [K-41: An old `JSONB` key could have two equal rows](k-41-old-jsonb-key.md)
- [K-42: Trailing spaces count in a `CHAR(n)` column from before data version 12](k-42-old-char-columns.md)
- [K-45: `set_config('TimeZone', …)` took effect only after its query](k-45-time-zone-from-set-config.md)
- [K-46: An operand of `OR`, `AND` or a boolean `coalesce` does not guard the next](k-46-operands-guard-nothing.md)
- [K-56, K-76: Arrays with nulls or with -0 were compared wrongly](k-56-order-of-arrays.md)
- [K-57: A cast to `JSONB[]` or `JSON[]` gave an array of texts](k-57-cast-to-an-array-of-json.md)
- [K-58, K-59: Patterns had other cases and classes of letters, and `TRIM` forgot its side](k-58-cases-of-letters-and-trim.md)
- [K-75, K-77: A `BPCHAR` column lost its trailing spaces](k-75-bpchar-column-lost-its-spaces.md)
- [K-90: A column that is selected beside `t.*` loses its name](k-90-a-column-beside-a-wildcard.md)
- [K-91: A cast to a `NUMERIC` of over 38 digits loses its fraction in a function](k-91-a-cast-to-a-wide-numeric.md)
- [K-92: A number in an aggregate's `ORDER BY` is taken for a position](k-92-a-number-in-the-order-of-an-aggregate.md)
- [K-93: A name that a subquery has twice means the first column, and the second is renamed](k-93-a-subquery-has-a-name-twice.md)
- [K-94: Some `CASE`s and casts have other names than in PostgreSQL, which can change an order](k-94-the-names-of-cases-and-casts.md)
- [K-95: `(-1)`, `+1` and the numbers in `mod` are `BIGINT`s](k-95-a-signed-integer-is-a-bigint.md)
- [K-96: A cross join of three small series runs out of memory](k-96-small-batches-of-a-cross-join.md)
- [K-97: More rare syntax fails (open)](k-97-more-rare-syntax.md)
- [K-98: A few rare results have another type or name, and a few bad arguments are accepted](k-98-more-rare-values.md)
- [K-120: A long name is not found in a catalog after a cast](k-120-long-name-is-not-found.md)
- [K-121: A stored view with `lag` of a text and a number fails](k-121-old-view-with-lag-fails.md)
- [K-122: An old default with `float(64)` refuses every insert](k-122-old-default-refuses-writes.md)
- [K-123: A wide cast that is a key of groups cannot be compared](k-123-wide-cast-as-a-key.md)
- [K-130, K-131: A frame of days is wrong where the clocks change](k-130-frames-where-the-clocks-change.md)
- [K-132, K-133: An array of differences loses its days, and intervals have no median](k-132-arrays-and-medians-of-intervals.md)
- [K-134, K-135: Values of two types meet in the narrower one](k-134-values-of-two-types.md)
- [K-136, K-137: Four rare calls are wrong, and a subquery of arrays fails](k-136-rare-calls.md)
- [K-150: A rolling window of days runs out of memory](k-150-a-rolling-window-runs-out-of-memory.md)
- [K-151 to K-154: Two refusals stop old definitions, and two totals are a hair off](k-151-refusals-zeros-and-microseconds.md)
- [K-165: A frame that ends `PRECEDING` lost rows whose key is null](k-165-a-frame-loses-peers-without-a-key.md)
- [K-170: A distinct zero lost its sign](k-170-a-distinct-zero-loses-its-sign.md)
- [K-171: The arguments of `EXECUTE` keep their own types](k-171-arguments-keep-their-types.md)
- [K-172: A null in a Parquet list of JSON was lost](k-172-a-null-in-a-list-of-json-is-lost.md)
- [K-180: A nearer table of the same name hid an outer column from a `WITH` query](k-180-a-nearer-table-took-an-outer-name.md)
- [K-181: The refusal of `B'1010'` showed the parser's insides](k-181-a-bit-string-showed-the-parser.md)
- [KN-2: A table that is dropped while damaged is given up, or holds up every checkpoint](kn-2-a-damaged-table-that-is-dropped.md)
- [KN-3: A block might empty another table than the one that it archived (not a bug)](kn-3-an-archive-across-a-swap.md)
- [KN-4: A dropped table loses its last changes](kn-4-a-dropped-table-loses-its-last-changes.md)
- [KN-5: Two stray marks make an old copy of the store pass for it](kn-5-two-stray-marks.md)
- [KN-14: Without TLS, whoever answers gets MySQL's password](kn-14-mysqls-password-without-tls.md)
- [KN-17: An erased row stays in a pack in which another table is damaged](kn-17-an-erased-row-in-a-damaged-pack.md)
- [KN-23: A change of leader puts off the loss of a delta node](kn-23-an-election-puts-off-a-loss.md)
- [KN-26: An export whose node dies leaves its objects, and blocks its folder](kn-26-an-export-whose-node-dies.md)
- [L-2: One commit of many upserts stops the log for a minute](l-2-many-read-sets-stall-the-log.md)
- [L-3, D-3, A-8: A node with the wrong store joins, and takes rows with it](l-3-wrong-store.md)
- [L-4, A-3: A log that has gone back starts without a word](l-4-log-goes-back.md)
- [L-5: A replaced leader acknowledges a write that the cluster then drops](l-5-replaced-leader-acknowledges.md)
- [L-6: One flipped bit on each log disk silently drops entries](l-6-damage-taken-for-a-torn-tail.md)
- [L-8, D-8, A-6: A leader's wrong clock brings deleted rows back](l-8-markers-and-the-wall-clock.md)
- [L-9: The delta has no budget while no delta node is in step](l-9-no-budget-without-a-report.md)
- [L-13: `silt down` leaves nodes running if `silt scale` is under way](l-13-down-meets-scale.md)
- [L-20: A copy of a cluster answers with the original's rows](l-20-copy-reads-the-original.md)
- [L-21, L-22: A node on a fresh copy of the store takes rows with it](l-21-fresh-copy-of-the-store.md)
- [L-35: No checkpoint finishes while the leader cannot reach the store](l-35-leader-without-the-store.md)
- [L-36: A log node that is slow to hear from the others refuses the operator's consent](l-36-consent-that-comes-late.md)
- [L-37: With rare renewals, a node on a copy of the store still takes rows with it](l-37-copy-and-rare-renewals.md)
- [L-38: The simulation takes a true alarm for a fault](l-38-true-alarm-fails-the-simulation.md)
- [L-51, L-52: No checkpoint finishes although a log node can write to the store](l-51-heir-without-the-store.md)
- [L-53: A bulk load waits for half an hour if a delta node cannot reach the store](l-53-load-waits-for-cut-off-replicas.md)
- [L-54: A resend's `lastval()` gives a key that does not exist](l-54-resend-gives-lastval.md)
- [L-55, L-56: A forgotten upload is reported as damage, and a cancelled one is left in the store](l-55-unfinished-uploads.md)
- [L-57: A log node that has used the operator's consent refuses it a moment later](l-57-consent-and-an-old-answer.md)
- [L-58: Rows are folded into the mount point of a shared folder that is unmounted](l-58-unmounted-folder.md)
- [L-70: A node whose link to the store is slow is never allowed to write](l-70-a-permit-that-always-lapses.md)
- [L-71, L-76: After a restart, the first nodes to answer can move the cluster to a copy of its store](l-71-a-vote-among-the-first.md)
- [L-72, L-73, L-74: Counting an upsert makes writes fail or stall](l-72-the-price-of-a-count.md)
- [L-75: A stranger can keep nodes from connecting to each other](l-75-a-flood-of-handshakes.md)
- [L-77: Rows are folded into a store that has restarted without its disk](l-77-a-store-without-its-disk.md)
- [L-78: A running node's endpoint comes to lead to a fresh copy of the store](l-78-an-endpoint-that-moves.md)
- [L-85: After a restart, one lost object and one absent node stop the folds of every table](l-85-a-lost-object-and-an-absent-node.md)
- [L-110: An incomplete copy becomes the store if `AWS_ENDPOINT_URL_S3` leads to it](l-110-an-endpoint-by-another-variable.md)
- [L-111: No checkpoint finishes in a store that is slow to show new objects](l-111-a-checkpoint-looks-only-once.md)
- [L-112: A leader that moves to a copy leaves behind delta nodes that have yet to write](l-112-a-witness-that-has-not-written.md)
- [L-113: A leader whose endpoint moves while its witnesses are silent leaves the original behind](l-113-a-move-with-no-witness.md)
- [L-114: A restore needs a damaged bitmap or key index that a job has replaced (open)](l-114-a-restore-needs-replaced-objects.md)
- [L-120: A runner whose endpoint moves while the leader is silent folds rows into the copy](l-120-a-runner-with-no-witness.md)
- [L-121: One file that is lost before its first checkpoint stops every table's writes](l-121-a-lost-file-stops-all-checkpoints.md)
- [L-122: One mark that lands in an empty store makes it pass for the cluster's](l-122-a-stray-mark-in-an-empty-store.md)
- [L-130: A leader whose endpoint moves can still leave the original behind](l-130-a-copy-still-wins.md)
- [L-131: One delta node whose endpoint has moved stops a leader that has the original](l-131-one-stray-writer-stops-a-leader.md)
- [L-140: Two marks that land in an empty store make it pass for the cluster's](l-140-two-marks-in-an-empty-store.md)
- [L-141: A load says that its input has changed when an endpoint leads to a copy](l-141-a-load-blames-its-input-for-a-copy.md)
- [L-142: A table gives `XX001` for seconds after its damaged object has been put back](l-142-damage-outlasts-its-repair.md)
- [L-150: A new leader forgets that a node has another store](l-150-an-objection-is-forgotten.md)
- [L-151: A node that has missed a deleted object stops folds or loads once it loses the store](l-151-a-false-objection-stands.md)
- [L-152: A load that begins on a copy of the store is told that its input does not exist](l-152-a-load-on-a-copy-finds-no-input.md)
- [L-153: A table whose rebuild is slow still names damage that has been mended](l-153-a-slow-rebuild-names-mended-damage.md)
- [L-154: Jobs fail in a store that is slow to show new marks](l-154-a-slow-mark-fails-jobs.md)
- [L-170, L-171: A dump did not restore a table with a `version_column` or a quoted `order_by`](l-170-a-dump-of-a-versioned-table.md)
- [L-175: `orders.*` failed beside `FROM public.orders`](l-175-a-wildcard-of-a-table-with-a-schema.md)
- [L-176: A view's definition was cut short after an alias such as `settings`](l-176-a-definition-is-cut-short.md)
- [L-183: Two forms that PostgreSQL's dumps and asyncpg write are refused](l-183-more-forms-of-dumps-and-drivers.md)
- [L-172, W-150: The dump of a view that groups by a primary key did not restore](l-172-a-view-that-groups-by-a-key.md)
- [L-173: A large table is restored without its primary key](l-173-a-large-table-loses-its-key.md)
- [L-174: `silt up` could not be interrupted while it removed nodes](l-174-an-interrupted-up.md)
- [L-177: A `regclass` in a view was looked up by each reader](l-177-a-regclass-in-a-view.md)
- [L-178: Three small faults of restores (partly open)](l-178-small-faults-of-restores.md)
- [L-179: `silt sql --dir` and `silt load --dir` could reach another cluster](l-179-a-folder-leads-to-another-cluster.md)
- [L-180: `string_agg` ran out of memory if its separator was a cast](l-180-a-separator-that-is-a-cast.md)
- [L-181: A constant key of grouping sets made other items null, and a sort could not repeat a set](l-181-two-forms-of-dumped-views.md)
- [L-182: A node that was started during a `silt scale` outlived `silt down`](l-182-a-node-that-a-scale-forgets.md)
- [L-190: A dump fails if a sequence is not named after just one column](l-190-names-of-sequences.md)
- [L-191: A view's definition lost a renamed table that it named with its schema](l-191-a-renamed-table-in-a-definition.md)
- [L-192: Some rare requests of drivers and dumps fail (open)](l-192-rare-requests-of-drivers.md)
- [L-193: A view that grouped by a key and an expression no longer restored into PostgreSQL](l-193-a-key-that-a-view-did-not-need.md)
- [L-194: Any role could keep a table from being dropped](l-194-a-regclass-in-a-closed-schema.md)
- [L-195: `DISTINCT ON` could not have `GROUPING` of a constant key](l-195-a-constant-key-in-distinct-on.md)
- [L-196: Three kinds of views cannot be restored or replaced](l-196-views-that-are-not-restored-or-replaced.md)
- [L-197: A view did not restore into PostgreSQL if one computed key contained another](l-197-a-computed-key-inside-another.md)
- [L-198: A view does not restore if a grouped alias is also a joined table's column](l-198-an-alias-that-is-a-joined-column.md)
- [L-199: `DISTINCT ON` a constant key cannot be sorted by it (open)](l-199-distinct-on-a-constant-key.md)
- [L-200: A view does not restore into PostgreSQL if it spells a computed key in two ways](l-200-a-key-spelled-in-two-ways.md)
- [L-201: A view does not restore if its subquery repeats an outer computed key](l-201-a-subquery-repeats-a-computed-key.md)
- [LM-1: Partial updates of spilled rows make a table unreadable](lm-1-partial-updates-of-spilled-rows.md)
- [LM-2: Remembered replies take all three log nodes past `--memory`](lm-2-remembered-replies.md)
- [LM-3: One `DROP TABLE` beside views stops the whole cluster](lm-3-a-drop-beside-many-views.md)
- [LM-4: Look-ups by key in spilled rows take delta nodes past `--memory`](lm-4-look-ups-in-spilled-rows.md)
- [LM-5: A rollup of a column with a long default exhausts both delta nodes](lm-5-a-rollup-of-a-long-default.md)
- [LM-6: An open write across `ADD COLUMN … DEFAULT` exhausts its query node](lm-6-a-write-across-a-long-default.md)
- [LM-7: Tablets within the limit take delta nodes past `--memory`](lm-7-the-most-tablets.md)
- [LM-8: The catalog that is allowed does not fit log nodes](lm-8-a-million-columns.md)
- [LM-9: Staged rows that a full disk refuses stay in memory](lm-9-staged-rows-on-a-full-disk.md)
- [LM-10: A restart of both delta nodes ends a repeatable read](lm-10-a-restart-of-both-replicas-ends-a-repeatable-read.md)
- [LM-11: Statements within the listed limits are refused](lm-11-unlisted-limits-of-statements.md)
- [LM-12: Compacting the markers of long keys passes `--memory`](lm-12-markers-of-long-keys.md)
- [LM-13: One `GRANT` of a role that has thousands of others stops the whole cluster](lm-13-a-grant-of-many-roles.md)
- [M-1: An hourly rollup puts `date_bin` slots on the wrong local day](m-1-utc-bins-on-local-days.md)
- [M-2: A threshold that was applied in UTC is trusted in another zone](m-2-a-threshold-of-utc.md)
- [M-3: A replaced view keeps its old rollup](m-3-arrays-that-print-alike.md)
- [M-4: A statement waits ten seconds for each of its aggregates](m-4-a-wait-for-each-aggregate.md)
- [MV-1: A table that is often truncated never finishes a move](mv-1-a-truncated-table-never-moves.md)
- [MV-2: A bulk load forgets a table's deleted keys if its tablet moves](mv-2-a-bulk-load-forgets-deleted-keys.md)
- [MV-3: Paused delta nodes end a snapshot, and stop all checkpoints](mv-3-paused-replicas-end-a-snapshot.md)
- [MV-4: A node that is cut off from the log says for ever that it is ready](mv-4-ready-while-cut-off.md)
- [MV-5: `RETURNING` leaves out a row that a `TRUNCATE` lets in](mv-5-returning-across-a-truncate.md)
- [MV-6: `live_rows` is null in a snapshot that can be read](mv-6-live-rows-is-null-in-an-old-snapshot.md)
- [MV-7: A lone `MERGE` into a versioned table fails once the delta is half full](mv-7-a-saved-pin-has-no-markers.md)
- [MV-8: A fault of a few seconds ends every snapshot that is older than 5.5 minutes](mv-8-a-short-silence-ends-old-snapshots.md)
- [N-1: `price % 1` was always 0](n-1-remainder-of-a-decimal.md)
- [N-2: `t.user` was the session's user](n-2-keyword-after-a-dot.md)
- [N-3: The rows of a set shared one `gen_random_uuid()`](n-3-one-uuid-for-a-set.md)
- [N-4: `WHERE random() < 0.1` moves below groups, windows and joins](n-4-volatile-filters-move.md)
- [N-5: Rewrites copied a volatile expression, or shared one among rows](n-5-draws-copied-or-shared.md)
- [N-6: `array_agg` and `string_agg` in a window come out backwards](n-6-windows-read-backwards.md)
- [N-10: Totals are answered from statistics that are not true](n-10-false-statistics.md)
- [N-11: Different expressions compare as equal, and one replaces the other](n-11-unequal-expressions-are-equal.md)
- [N-12: Expressions are matched by their printed names](n-12-expressions-matched-by-name.md)
- [N-13: A quotient of a `sum` lost its fraction in subqueries and arrays](n-13-quotient-in-a-subquery.md)
- [N-14: Above a `UNION`, a literal took the first side's type](n-14-literal-above-a-union.md)
- [N-15: A correlated total of no rows was computed in UTC, or became null](n-15-totals-of-no-rows.md)
- [N-16: `ARRAY(…)`, `string_agg` and `json_agg` lose the order of their query](n-16-collected-out-of-order.md)
- [N-17: A value was rounded to its neighbour's type](n-17-rounded-to-a-neighbour.md)
- [N-18: Rare forms with another meaning](n-18-rare-forms.md)
- [N-21, K-14, K-25: Columns whose names collide, and a quoted date in `VALUES`](n-21-calls-that-print-alike.md)
- [O-3: A fleet stays overloaded after the fault has ended](o-3-overload-outlasts-its-cause.md)
- [O-4: A scan of wide unfolded rows takes both delta nodes past their memory](o-4-a-scan-of-wide-unfolded-rows.md)
- [O-6: A task that fails for memory stops its node's reads](o-6-failed-task-keeps-permits.md)
- [O-7: Idle cursors starve other queries of permits and memory](o-7-idle-cursors-starve-others.md)
- [O-8: A query that others have crowded out is told not to retry](o-8-crowded-out-of-memory.md)
- [O-9: After an interrupted `silt scale`, the next reports nodes that are gone](o-9-interrupted-scale.md)
- [O-19: Replica groups wait for each other, or hand over to nodes that are down](o-19-rosters-wait-for-each-other.md)
- [O-30: A delta node that cannot spill takes half a minute to apply a large commit](o-30-a-full-disk-all-but-stops-a-delta-node.md)
- [O-31: Sorts, groups and windows of wide rows fail instead of spilling](o-31-wide-rows-do-not-spill.md)
- [O-32: A query that spills to a hung disk waits for ever](o-32-a-spill-to-a-hung-disk.md)
- [O-33: Many `ALTER`s of a wide table take a delta node past its memory](o-33-wide-chunks-after-alter.md)
- [O-45: Long statements that come at once wait for each other](o-45-long-statements-wait-for-each-other.md)
- [O-60: `DISTINCT ON` keeps the wrong row if a sort key has both zeros](o-60-distinct-on-and-the-two-zeros.md)
- [O-61: A window, an aggregate or `DISTINCT ON` that is ordered by a row with `NULLS FIRST` misplaces null fields](o-61-null-fields-in-the-order-of-a-call.md)
- [O-62: Joins, and some windows and functions, fail instead of spilling](o-62-what-does-not-spill.md)
- [O-63: A small node refuses an ordinary file of DuckDB's that it used to load](o-63-large-pages-of-duckdb.md)
- [O-85: A JSON member in capitals replaced the one that names the column](o-85-a-name-in-capitals.md)
- [O-86: `silt load --create` rounded later Parquet files to the types of the first](o-86-types-of-the-first-file.md)
- [O-87: `silt load --create` made a key that drops nanoseconds](o-87-keys-with-nanoseconds.md)
- [O-88: A `VARIANT`, a local `REAL` and a byte order mark were loaded wrongly](o-88-three-small-faults-of-loads.md)
- [O-100: A delete that finds nothing overtakes a write in doubt](o-100-a-delete-overtakes-a-write-in-doubt.md)
- [O-101: Four small faults of loads and exports](o-101-small-faults-of-loads-and-exports.md)
- [O-102: A UUID or JSON inside a Parquet struct, and the sign of a key's zero](o-102-fields-of-structs-and-the-sign-of-a-key.md)
- [O-110: An exchange takes all of a query's memory, and the sort that reads it fails](o-110-an-exchange-starves-its-sort.md)
- [O-111: A Parquet map inside a list or a struct is loaded as Arrow displays it](o-111-maps-inside-lists-and-structs.md)
- [O-120: A block committed half before a `TRUNCATE` and half after it](o-120-a-block-across-a-truncate.md)
- [O-121: `extra_float_digits = 0` was accepted and ignored](o-121-extra-float-digits.md)
- [O-122: A lone write failed if its table was replaced more often than it could finish](o-122-a-table-that-keeps-being-replaced.md)
- [O-130: A UUID or JSON inside a Parquet list or map lost its form](o-130-uuids-and-json-in-parquet-lists.md)
- [O-131: A new identity column was numbered from a `RESTART` in the same statement](o-131-restart-of-a-new-identity.md)
- [O-135: Two query nodes that pause at once held up the queries of the others](o-135-two-paused-readers.md)
- [O-136: One call that outgrows the overflow takes a node past its memory (open)](o-136-a-call-outgrows-the-overflow.md)
- [O-137: A load on a copy of the store is acknowledged with only a part of its input](o-137-a-load-reads-part-of-its-input.md)
- [O-138: A deposed leader strikes off the objections that its successor keeps](o-138-a-deposed-leader-strikes-off-objections.md)
- [O-139: A load is acknowledged if the part of its input that a copy has holds no rows](o-139-a-load-of-no-rows-from-a-copy.md)
- [O-140: A load takes part of an export that was cancelled as it released its claim](o-140-an-export-cancelled-at-its-end.md)
- [O-141: `silt bench --dir` stops the cluster that it finds, even if it refuses to run there (open)](o-141-the-benchmark-stops-a-cluster.md)
- [O-142: A cancelled export releases the claim of the next](o-142-a-cancelled-export-releases-another-claim.md)
- [O-143: A cancelled export leaves its parts if the store refuses puts](o-143-a-cancelled-export-leaves-its-parts.md)
- [O-141: `silt bench --dir` stopped the cluster that it found, even if it refused to run there](o-141-the-benchmark-stops-a-cluster.md)
- [OP-2: A restore in place deletes sound history, because another table lacks a file](op-2-a-restore-forgets-sound-history.md)
- [OP-3: The old cluster deletes a live table's files after a restore in place](op-3-the-old-cluster-deletes-revived-files.md)
- [OP-4: `silt check` says that nothing is damaged when damage holds checkpoints up](op-4-a-check-passes-by-an-old-checkpoint.md)
- [OP-5: `silt check` passes over dropped tables and most snapshots](op-5-a-check-passes-over-the-past.md)
- [OP-6: A backup, a restore and a check fail over a link of 100 Mbit/s](op-6-transfers-fail-on-a-slow-link.md)
- [OP-7: A backup in a folder that takes five seconds to list cannot be used](op-7-a-slow-folder-cannot-be-listed.md)
- [OP-8: `silt backup`, `check` and `sql` hang if the first query node is paused](op-8-commands-hang-on-a-paused-node.md)
- [OP-9: The 1,025th restore of a transaction gets a retryable error for ever](op-9-many-restores-are-refused-for-ever.md)
- [OP-10: `silt check --from` calls a sound backup damaged](op-10-a-check-calls-a-sound-backup-damaged.md)
- [OP-20: A mark that reaches two stores, and then a stray one, make an old copy pass for the store](op-20-a-mark-in-both-stores.md)
- [OS-1: A worker passes `--memory` threefold to send a joined text](os-1-a-worker-sends-a-joined-text.md)
- [OS-2: One idle cursor takes every file descriptor of the query nodes](os-2-a-cursor-takes-every-descriptor.md)
- [OS-3: `count(a ORDER BY b)` leaves out rows whose `b` is null](os-3-a-count-with-an-order.md)
- [OS-4: A large table cannot be joined to a series of three](os-4-a-large-table-beside-a-series.md)
- [OS-5: Small sorted arrays neither fit nor spill](os-5-small-sorted-arrays.md)
- [OS-6: Over 2 GiB of distinct `BYTEA`s panic](os-6-two-gibibytes-of-distinct-bytes.md)
- [OS-7: An exchange with no room to spill gets `XX000`](os-7-an-exchange-loses-its-error-code.md)
- [OS-8: Parquet with over 32,768 row groups is called malformed](os-8-many-row-groups.md)
- [OS-9: `regr_count(DISTINCT a, a)` gets `XX000`](os-9-distinct-pairs-of-one-value.md)
- [OS-20: A dumped view's whole row has a column's old name in PostgreSQL](os-20-a-restored-row-has-old-names.md)
- [OS-21: A repeated parameter that is a `SMALLINT` takes any `INT`](os-21-a-smallint-parameter-takes-any-int.md)
- [Q-1, S-5: A former key of a group is still taken to be unique](q-1-false-dependencies.md)
- [Q-4: A name in `ORDER BY` or `HAVING` meant the wrong column](q-4-names-in-order-by.md)
- [Q-5: A subquery read another table's column than the one it named](q-5-outer-names-captured.md)
- [Q-6: A `NUMERIC` did not become the nearest float](q-6-nearest-float.md)
- [Q-7: A number of over 38 digits became a float, or was rounded](q-7-long-numbers.md)
- [Q-8, N-19: Text was parsed with another meaning](q-8-text-parsed-otherwise.md)
- [Q-10: Two rare forms of `DISTINCT`](q-10-rare-forms-of-distinct.md)
- [Q-11, N-22, S-10, S-11: Valid queries panic or give `XX000`](q-11-valid-queries-fail.md)
- [Q-20: The `ORDER BY` after a query in parentheses was not that query's](q-20-order-outside-parentheses.md)
- [Q-21: A key could fail to find its item](q-21-keys-spelled-otherwise.md)
- [Q-35: One call was taken for two](q-35-one-call-taken-for-two.md)
- [Q-36: A column that `USING` merges was computed from both sides](q-36-merged-column-of-both-sides.md)
- [Q-37: A `WITH` inside a recursive query was drawn once for each term](q-37-inner-with-drawn-twice.md)
- [Q-38, and part of K-47: Some rare forms had other answers than in PostgreSQL, or none](q-38-rare-forms.md)
- [Q-39: Five rare forms fail](q-39-rare-forms-fail.md)
- [Q-52: Fifteen nested `coalesce`, `BETWEEN` or `CASE` are refused](q-52-deep-nesting-is-refused.md)
- [Q-53: A `CASE` guards only some of its subqueries](q-53-rarer-subqueries-unguarded.md)
- [Q-70: Each guarded subquery doubled the plan](q-70-guards-double-the-plan.md)
- [Q-71: The merged column of an inner join was a cast of the narrower side](q-71-merged-column-of-the-wider-side.md)
- [Q-72: A condition did not guard the next on the small side of a join](q-72-guard-on-the-small-side.md)
- [Q-73: Grouping by a `CASE` that is never null failed](q-73-case-that-is-never-null.md)
- [Q-74: A join tried every pair of rows if its key was on both sides of an `OR`](q-74-key-inside-an-or.md)
- [Q-75: Calls and `CASE`s that nest by turns take exponential time to plan](q-75-calls-and-cases-by-turns.md)
- [Q-76: A subquery in a guard had two values](q-76-guard-drawn-twice.md)
- [Q-85: A recursive `UNION` dropped rows](q-85-recursive-union-drops-rows.md)
- [Q-86: A transaction that had written a table read its `CHAR(n)` columns as texts](q-86-own-writes-lose-the-padding.md)
- [Q-87: One parameter was a timestamp in one place and a date in another](q-87-one-parameter-of-two-types.md)
- [Q-88: `IS DISTINCT FROM` a quoted literal failed in a select list](q-88-distinct-from-a-quoted-literal.md)
- [Q-89: A grouped view still stored a label as an instant](q-89-namesakes-in-a-grouped-view.md)
- [Q-90: A right join merges strings in the wrong type](q-90-merged-strings.md)
- [Q-91: Two items of one column were one key of a rollup](q-91-one-column-as-two-keys.md)
- [Q-100: The sides of a union were matched by name](q-100-sides-of-a-union-were-matched-by-name.md)
- [Q-101: A correlated subquery failed if the query around it had the same aggregate](q-101-one-aggregate-inside-and-outside-a-subquery.md)
- [Q-102, Q-103: Some keys of `GROUP BY` and `DISTINCT ON` failed](q-102-two-keys-had-one-name.md)
- [Q-104: A side of a set operation failed if a wildcard gave it one name twice](q-104-a-side-of-a-union-repeated-a-name.md)
- [Q-105: An alias was taken for a key of `ORDER BY` that is spelled like it](q-105-an-alias-posed-as-a-sort-key.md)
- [Q-120: `DISTINCT` was dropped over groups of an outer join](q-120-distinct-is-dropped-over-an-outer-join.md)
- [Q-121: Two windows over one key get `42P20`](q-121-two-windows-of-one-key.md)
- [Q-122: A position in `DISTINCT ON` of a subquery meant an outer column](q-122-a-position-in-distinct-on.md)
- [Q-124: A column and its cast as two keys of grouping sets](q-124-a-key-and-its-cast.md)
- [Q-125: `x` and `+x` as two keys of `DISTINCT ON` fail](q-125-a-key-and-its-plus-in-distinct-on.md)
- [Q-126: Two spellings of one column are one key of grouping sets](q-126-two-spellings-of-a-rolled-up-key.md)
- [R-1: A batch's runs share one `statement_timeout`](r-1-one-timeout-for-a-batch.md)
- [R-2: A busy cluster takes an old copy for its store](r-2-a-stray-mark.md)
- [R-3: A node deletes a file in a folder that is not its store](r-3-a-wrong-folder-is-swept.md)
- [R-4: A new cluster is refused the ports of one that was just stopped](r-4-a-port-outlasts-its-node.md)
- [R-5: A running cluster takes an old copy that has no marks](r-5-an-old-copy-with-no-marks.md)
- [R-6: `rows_copied` counts a copy twice as it ends](r-6-a-copy-counted-twice.md)
- [S-1: Each worker took its own rows for a `LIMIT`](s-1-limit-on-each-worker.md)
- [S-2, Q-2, Q-3, N-9, K-10: Limits move, shrink or vanish](s-2-limits-move.md)
- [S-3, S-7, N-7, N-8: Rows are taken to be in an order that they are not in](s-3-false-orderings.md)
- [S-4: A join on an inequality that is short of memory repeats or loses its unmatched rows](s-4-range-join-spills.md)
- [S-6: A `WITH` query that was read twice was run twice](s-6-with-query-run-twice.md)
- [S-8, O-1: A large sorted query in stages deadlocks](s-8-sorted-stages-deadlock.md)
- [S-9, O-2: A few idle cursors stop every query in stages](s-9-idle-cursors-stop-stages.md)
- [S-12: A catalog function of a column fails now and then when it is spread](s-12-function-that-workers-lack.md)
- [S-20, N-20: A value is computed for a row that the query keeps from it](s-20-values-computed-too-soon.md)
- [S-21, K-16: Valid queries of the new generator fail](s-21-valid-stacks-fail.md)
- [S-22: A recursion or a series is shuffled, and `DISTINCT ON` ignores its sorted subquery](s-22-unsorted-order-lost.md)
- [S-23: Two `WITH` queries that are written alike share their random values](s-23-two-with-queries-taken-for-one.md)
- [S-24: A condition is tested on rows that an earlier one has removed](s-24-conditions-tested-together.md)
- [S-25, Q-50: A subquery fails although no row needs it](s-25-subquery-that-no-row-needs.md)
- [S-40: A column of a subquery hides an outer table of the same name](s-40-a-column-hides-an-outer-table.md)
- [S-41 to S-44: A cast leaves out a step](s-41-casts-that-leave-out-a-step.md)
- [S-45, S-46: Sorting a select list that has a set](s-45-a-sort-shuffles-a-set.md)
- [S-47: Valid queries from other projects' tests fail](s-47-valid-queries-of-other-projects-fail.md)
- [S-48: Inside a `WITH` query, its name does not mean the table](s-48-a-with-query-sees-itself.md)
- [S-49: A subquery is sorted by the outer query's column](s-49-a-subquery-is-sorted-by-an-outer-column.md)
- [S-50, S-51: Rare forms from other projects' tests](s-50-rare-forms-of-other-projects-tests.md)
- [S-52: `IN` tests the subquery's own column in place of the outer one](s-52-in-tests-the-inner-column.md)
- [S-70: A column beside a wildcard loses its name](s-70-a-column-beside-a-wildcard-loses-its-name.md)
- [S-71: A name that a subquery repeats gets a number](s-71-a-repeated-name-gets-a-number.md)
- [S-85: A number that has not committed is said to have](s-85-a-new-number-is-called-committed.md)
- [S-86: A parameter beside `JSONB` is a text, and one in `date_part` fails](s-86-parameters-beside-jsonb-and-in-date-part.md)
- [S-87: A subquery or a function in `FROM` cannot name the row of an outer table](s-87-the-row-of-an-outer-table.md)
- [S-88: Three small faults of rows and of JSON](s-88-rows-and-unions-of-json.md)
- [S-89: Some rare forms fail (open)](s-89-rare-ranges-and-subqueries.md)
- [S-90: Trailing spaces were lost or ignored in five rare places](s-90-trailing-spaces-in-rare-places.md)
- [S-91: Old views of three forms cannot be read](s-91-old-views-of-refused-forms.md)
- [S-100: More rare forms fail, and three parameters are described as text (open)](s-100-more-rare-forms-that-fail.md)
- [S-101: Some old views are still refused (open)](s-101-old-views-that-are-still-refused.md)
- [S-120, S-121: Grouping by a float lost its filters, and its distinct counts no longer spilled](s-120-grouping-by-a-float-lost-its-plans.md)
- [S-122: A zero in a key let a late change overwrite newer rows](s-122-a-zero-in-a-key-let-a-late-change-win.md)
- [S-123: A misplaced condition of `ON CONFLICT` was skipped](s-123-a-misplaced-condition-was-skipped.md)
- [S-124: Some uses of rows with `JSONB` were refused, in old views too](s-124-rows-with-jsonb-that-were-refused.md)
- [S-125: A subquery in the select list shuffled the rows of a sorted one](s-125-a-subquery-shuffled-sorted-rows.md)
- [S-145: An `inet` parameter was still compared as a text in a row, or by `DISTINCT ON`](s-145-foreign-parameters-in-rows.md)
- [S-150, S-151: Refusals of padding stopped stored views and ordinary loads](s-150-refusals-of-padding.md)
- [S-155: A parameter beside `sum(bigint)` or `extract` was described as an integer](s-155-fractions-of-parameters.md)
- [S-156: A comparison with all the digits of a float overflowed](s-156-long-constants.md)
- [S-157: A quotient of an `extract` of the outer query lost its fraction](s-157-quotient-of-an-outer-field.md)
- [S-158, S-159, S-168: A parameter with several places was described by a narrow one, so drivers cut it](s-158-parameters-of-writes-were-cut.md)
- [S-160, S-166: A sum or a product with all the digits of a float overflowed](s-160-sums-with-the-digits-of-a-float.md)
- [S-161: `INSERT … SELECT` typed a parameter by its condition first](s-161-insert-was-taken-for-an-update.md)
- [S-162, S-163: Whole fields of a time are integers, which shows in rare quotients and in halves](s-162-fields-are-integers.md)
- [S-164, S-167, S-169: A string that was appended to a `BYTEA` was stored as other bytes](s-164-appended-bytes.md)
- [S-170, S-171, S-172: A parameter that is joined to bytes has the wrong type in rare writes](s-170-rare-joins-with-bytes.md)
- [TC-1: A look-up that peeks copies every waiting change to its keys](tc-1-a-peek-has-no-budget.md)
- [TC-2: A few look-ups keep a large commit from being applied](tc-2-peeks-keep-a-commit-from-being-applied.md)
- [TC-3: A summary takes `-0` for `0`, and then applies the query's filter to that](tc-3-a-summary-takes-minus-zero-for-zero.md)
- [TO-1: `silt load --create --append` rounds the values of every location but the first](to-1-an-append-rounds-later-locations.md)
- [TO-2: Sorting by a column that was added with a long default takes delta nodes past their memory](to-2-a-long-default-in-a-sort-key.md)
- [TO-3: An append that waits for a checkpoint never ends](to-3-an-append-waits-for-ever.md)
- [TO-4: An upgrade changes the answers of views over system tables](to-4-views-over-system-tables.md)
- [TU-1: `EXPLAIN` through a view prints values of rows that a policy hides](tu-1-a-plan-shows-a-hidden-value.md)
- [TU-2: On a mirror from Kafka, dropping or renaming a policy's column opens every later row](tu-2-a-topic-drops-a-policys-column.md)
- [TU-3: A policy that `UNDROP` or a clone brings back can pass every row](tu-3-a-policy-that-returns-is-stale.md)
- [TU-4: In the past, a policy passes every row once its subquery's column has been dropped](tu-4-a-policy-of-the-past-loses-a-column.md)
- [TU-5: An open `CLONE` commits a stale policy if another session renames a column of its subquery](tu-5-an-open-clone-commits-a-stale-policy.md)
- [TU-6: A value that ends in a space has two types beside a `CHAR(n)`](tu-6-last-spaces-beside-a-char.md)
- [U-1: A load that a swap overtakes is divided between two tables](u-1-a-load-across-a-swap.md)
- [U-2: A partitioned frame of pandas loses its ids](u-2-a-partitioned-range-index.md)
- [U-3: Six kinds of keys are changed to fit](u-3-keys-changed-to-fit.md)
- [U-4: `--create` guesses a type that moves a time into the next year](u-4-a-guess-rounds-a-time.md)
- [U-5: A local file that is replaced is mixed with its successor](u-5-a-replaced-file.md)
- [U-6: A failed `--create` leaves its table, and the next `--key` does nothing](u-6-a-table-left-behind.md)
- [U-7: JSON in UTF-16 is refused from a bucket once it is large](u-7-large-json-in-utf-16.md)
- [U-8: `-infinity` does not travel between Silt and DuckDB](u-8-minus-infinity.md)
- [US-1: `MERGE` wrote nulls if a `WHEN` had a top-N subquery](us-1-a-merge-writes-nulls.md)
- [US-2: `UPDATE … FROM (row_number())` gave a number twice beside another writer](us-2-a-recheck-runs-subqueries-again.md)
- [US-3: A large `DO UPDATE` or `RETURNING` ran its subquery for each batch](us-3-each-batch-runs-its-subquery.md)
- [US-4: `IN`, `EXISTS` and `NOT EXISTS` take quadratic time if a key repeats on both sides](us-4-repeated-keys-in-a-semi-join.md)
- [US-5: `array_agg` in a window gets `53200` on 10,000 short rows](us-5-small-arrays-in-a-window.md)
- [US-6: `DISTINCT ON` fails if `ORDER BY` has its keys in another order and spelling](us-6-distinct-keys-in-another-order.md)
- [W-1, L-1: Two copies of a migration empty a table](w-1-migration-empties-table.md)
- [W-2: Rows are committed under another schema](w-2-rows-under-another-schema.md)
- [W-3, A-5: A write with RETURNING commits, and then reports an error](w-3-error-after-commit.md)
- [W-5, A-4: A write inside BEGIN misses an ALTER that was acknowledged before it](w-5-write-misses-alter.md)
- [W-6: A migration destroys rows that others wrote meanwhile](w-6-migration-loses-rows.md)
- [W-7: LOCK TABLE is forgotten if one write follows it in a string](w-7-lock-forgotten.md)
- [W-8, L-7: DDL that was planned for an older table or view is applied to the newer one](w-8-ddl-on-newer-table.md)
- [W-9: ON CONFLICT DO UPDATE erases a column that it does not name](w-9-on-conflict-erases-column.md)
- [W-11: Writes of wide rows take a query node far past its memory](w-11-wide-rows-read-at-once.md)
- [W-12: An INTERVAL(p) default takes another column's value](w-12-rounded-interval-default.md)
- [W-13: DateStyle is accepted and ignored](w-13-date-style-ignored.md)
- [W-14, D-9: A load of text drops rows, and reports success](w-14-loads-drop-rows.md)
- [W-15: A value in a VALUES list is changed to suit its neighbours](w-15-values-changed-by-neighbours.md)
- [W-16, W-31: An ALTER changes what a view means](w-16-alter-changes-a-view.md)
- [W-17: The writes of a REPEATABLE READ transaction each read a new snapshot](w-17-repeatable-read-writes.md)
- [W-18: CHECKPOINT and DISCARD commit half of a query string](w-18-half-a-string-commits.md)
- [W-19: ON CONFLICT DO UPDATE does not see its statement's WITH](w-19-on-conflict-misses-with.md)
- [W-20: With some drivers, a lone UPDATE fails because of other writers](w-20-flush-before-sync.md)
- [W-21: A float is rounded differently when it is stored than when it is cast](w-21-float-rounded-twice-ways.md)
- [W-22: now() has two values in one statement](w-22-two-values-of-now.md)
- [W-23: A _deleted row takes its key or its version from a constant default](w-23-delete-takes-default.md)
- [W-25: A COPY of generated keys that meets an ALTER floods the log](w-25-copy-floods-log.md)
- [W-26: Smaller differences that store or return a wrong value](w-26-smaller-differences.md)
- [W-30: A lone INSERT fails because its sequence is restarted](w-30-lone-insert-meets-a-restart.md)
- [W-32: A REPEATABLE READ write to a newer table fails with an internal error](w-32-repeatable-write-to-a-newer-table.md)
- [W-45, W-46: An ALTER takes something else in a view for its table or its column](w-45-with-query-taken-for-its-table.md)
- [W-47: Two queries of one name still share their random values](w-47-with-queries-spelled-otherwise.md)
- [W-48: RETURNING and ON CONFLICT see other rows of a WITH than their statement did](w-48-with-computed-again-in-a-write.md)
- [W-49, K-32: A `WITH` query is shared by too many readers, or by too few](w-49-with-query-has-no-identity.md)
- [W-50: A Flush gets no reply while half a Close follows it](w-50-flush-before-half-a-close.md)
- [W-51, Q-51: A whole row in a view keeps its old columns, and a list of its fields does not](w-51-whole-row-keeps-old-columns.md)
- [W-60: A query in a resend sees its changes twice](w-60-resend-sees-its-changes-twice.md)
- [W-61: The autoscaler removes the last query node that serves](w-61-autoscaler-removes-the-last-node.md)
- [W-80: A transaction missed its own writes, and then committed them](w-80-writes-hidden-from-a-first-sending.md)
- [W-81: A resend still showed its changes twice](w-81-resend-through-a-replaced-table.md)
- [W-82: A parameter in `coalesce` took away the name of its result](w-82-parameter-renames-a-result.md)
- [W-83: A query in a resend fails on what the transaction has made](w-83-query-in-a-resend-fails.md)
- [W-91: A rewrite broke a view, or changed its answer](w-91-rewrite-under-a-view.md)
- [W-92: A `REPEATABLE READ` write read rows from before a rewrite](w-92-repeatable-read-across-a-rewrite.md)
- [W-93: An empty query left a pipeline's writes uncommitted](w-93-empty-string-after-a-pipeline.md)
- [W-94, W-95: A write took a window function, and did not take `ONLY`](w-94-windows-and-only-in-writes.md)
- [W-96: A deep view that could not be planned never gave its error](w-96-deep-view-never-fails.md)
- [W-105: A string with a syntax error committed its first part](w-105-a-syntax-error-after-a-commit.md)
- [W-106: `RETURNING` showed the last row of a key that was given twice](w-106-returning-a-key-twice.md)
- [W-107, W-109: `ALTER TABLE` set a default too early, and `EXECUTE` took any number of arguments](w-107-order-of-defaults.md)
- [W-108: A default's trailing spaces differed after its column is retyped](w-108-spaces-of-a-retyped-default.md)
- [W-110: Some rare forms of statement fail (open)](w-110-rare-forms-of-writes.md)
- [W-120 to W-123: Four small faults of writes](w-120-four-small-faults-of-writes.md)
- [W-135, W-136: Statements that PostgreSQL refuses wrote surprising rows](w-135-aggregates-in-values-and-defaults.md)
- [W-145: After an `ALTER`, a driver decoded a prepared statement's rows by an old description](w-145-a-prepared-statement-changes-its-result.md)
- [W-146: A portal saw the writes that followed its `Bind`](w-146-a-portal-sees-later-writes.md)
- [W-147: A time zone that is an offset changed its sign when it was read again](w-147-an-offset-changes-its-sign.md)
- [W-148: A start-up option or a `SET` took another value than in PostgreSQL](w-148-settings-take-another-value.md)
- [W-151: A text parameter that was joined to an array was read as an array, and a UUID could not be joined to a text](w-151-a-text-parameter-beside-an-array.md)
- [W-152: `$1::pg_catalog.int4` was described as a text](w-152-a-qualified-cast-of-a-parameter.md)
- [W-153: `COPY FROM STDIN` ignored a cancel while it computed defaults](w-153-a-copy-outlives-its-timeout.md)
- [W-149: ADBC and Polars could not make a table with a list](w-149-the-word-array-in-a-column.md)
- [W-170: Under `REPEATABLE READ`, partial updates of one key were not measured](w-170-partial-updates-that-are-not-measured.md)
- [W-171: A prepared quotient got `0A000` when its parameter was null](w-171-a-quotient-of-a-null.md)
- [W-172: A search path kept its dollar quotes](w-172-a-search-path-in-dollar-quotes.md)
- [W-173: A qualifier may name another schema than its table's](w-173-a-qualifier-with-another-schema.md)
- [W-174: `set_config` takes effect when a named portal is bound](w-174-a-portal-changes-a-setting-at-bind.md)
- [W-175: A late version failed a `REPEATABLE READ` transaction whose rows nobody had changed](w-175-a-late-version-fails-its-transaction.md)
- [W-176: `pg_restore --clean` fails over a table with a `version_column`](w-176-a-clean-restore-of-a-versioned-table.md)
- [W-177: A change that an old delete outranks failed a `REPEATABLE READ` transaction](w-177-an-old-delete-fails-a-transaction.md)
- [W-178: A null on the left of `EXCEPT` or `INTERSECT` is a text](w-178-a-null-before-except.md)
- [W-179: Repeatable upserts of whole rows were added up to one row that is too long](w-179-whole-rows-that-were-added-up.md)
- [W-180: `SET` takes a placeholder for its value](w-180-set-takes-a-placeholder.md)
- [W-181: A commit searches the log once for each statement, and can take minutes](w-181-a-search-for-each-statement.md)
- [W-182: Values that later versions have replaced count towards the limit on a row (open)](w-182-replaced-values-count-towards-a-row.md)
- [W-183: `SET` takes a placeholder as a part of a name](w-183-a-placeholder-in-a-name.md)
- [W-154: A load took half an export](w-154-half-an-export-is-loaded.md)
- [W-155: `s3://b/x/` also loaded the object `x`](w-155-a-folder-and-an-object-of-one-name.md)
- [W-156: Describing a query kept a `REPEATABLE READ` transaction from writing](w-156-a-description-forbids-writes.md)
- [W-157: A driver gets a `ROW` value as text](w-157-a-row-is-sent-as-text.md)
- [W-158: No query node started once the file of the first password had been deleted](w-158-a-deleted-password-file.md)
- [W-159: `silt demo` and `silt bench` overwrote rows of a cluster that they found](w-159-the-demo-overwrites-a-table.md)
- [WR-1: A lone `REPEATABLE READ` write lost updates](wr-1-a-lone-repeatable-write-loses-updates.md)
- [WR-2: A lone `DELETE` deleted a row that was inserted after it began](wr-2-a-delete-takes-a-new-row.md)
- [WR-3: `DO UPDATE … WHERE` did not guard the rows that it skipped](wr-3-an-upsert-does-not-guard-skipped-rows.md)
- [WR-4: After an `UPDATE`, a block saw half of another transaction](wr-4-a-block-sees-half-a-transaction.md)
- [WR-5: Two blocks updated one row, and both committed](wr-5-two-updates-of-one-row-both-commit.md)
- [WR-6: A raced `UPDATE` of long keys takes the log's leader past `--memory`](wr-6-a-raced-update-of-long-keys.md)
- [WR-7: A lone `UPDATE` that fits got `54000` because of another writer](wr-7-a-raced-update-is-too-large.md)
- [WR-8: A lone `ON CONFLICT` that sets every column gave up behind a lock](wr-8-an-upsert-gives-up-behind-a-lock.md)
- [WR-20: A block misses a write of the same values once the log has forgotten it (open)](wr-20-a-write-that-the-log-has-forgotten.md)
- [X-1, W-4, K-1: A correctly quoted name or literal becomes other SQL](x-1-printed-sql-becomes-other-sql.md)
- [X-2, L-10: A short transaction of DDL takes the cluster down, again at every restart](x-2-ddl-expands-without-bound.md)
- [X-3: `approx_percentile_cont` aborts the node](x-3-centroids-abort-node.md)
- [X-4: The word `WHEN` defeats the limit on depth](x-4-when-defeats-depth-limit.md)
- [X-6, O-46: Searches, frames and physical planning that cannot be cancelled](x-6-searches-and-planning.md)
- [X-7: Half a kilobyte of SQL makes the planner allocate without end](x-7-planning-without-bound.md)
- [X-8, O-5: Much of a query node's memory is in no budget](x-8-memory-in-no-budget.md)
- [X-9: Anyone who reaches the HTTP port can kill the node](x-9-http-port-fills-memory.md)
- [X-10, L-11: A role with no privilege uses up every source, or the log's memory](x-10-one-role-takes-every-source.md)
- [X-11: `EXPLAIN` shows the values that a view hides](x-11-explain-shows-hidden-values.md)
- [X-12: A default reads tables with the rights of whoever inserts](x-12-default-reads-tables.md)
- [X-13: Rights go to the wrong role or table when a name or an id is used again](x-13-rights-go-astray.md)
- [X-14: Five bytes from one client block every other client's long statements](x-14-five-bytes-block-long-messages.md)
- [X-15: Other users of the machine can read a locked cluster](x-15-files-readable-by-all.md)
- [X-16: Two ways round a role's time limit](x-16-ways-round-a-time-limit.md)
- [X-18: A cross join of three series gives an internal error](x-18-cross-join-of-three-series.md)
- [X-20: A view changes its reader's session](x-20-view-changes-session.md)
- [X-21: `CREATEROLE` can become a superuser](x-21-createrole-becomes-superuser.md)
- [X-22: `REPEATABLE READ` keeps revoked rights on the system tables](x-22-old-snapshot-keeps-statistics.md)
- [X-23: A prepared statement that executes itself ends the node](x-23-execute-runs-itself.md)
- [X-24: One client takes every connection](x-24-one-client-takes-every-connection.md)
- [X-26: A type's name with many `[]` ends the node](x-26-dimensions-of-a-regtype.md)
- [X-35, X-36: Ordinary sessions fill the budget for long rows and unnamed statements](x-35-long-rows-wait-for-their-own-parameters.md)
- [X-37, X-38: A Parquet object gets round the checks of D-10](x-37-parquet-hides-its-size.md)
- [X-39: A huge Parquet page, or a footer that lies, takes a query node past its memory](x-39-parquet-pages.md)
- [X-50, X-51: The RPC port takes a client's certificate, and any number of strangers](x-50-a-clients-certificate-passes-for-a-nodes.md)
- [X-52: Any role learns the size of any table](x-52-sizes-of-unreadable-tables.md)
- [X-53, X-54: A parameter does not take the type of its place](x-53-parameters-take-the-wrong-type.md)
- [X-70: A new column took over a name in another role's view](x-70-column-takes-over-a-name.md)
- [X-80 to X-82: Other ways to take over a name in another role's view](x-80-more-ways-to-take-over-a-name.md)
- [X-90: A column took over a name in a view that had yet to commit](x-90-a-blind-change-under-a-new-view.md)
- [X-95, X-96: Two more ways for a blind change to pass a view by](x-95-a-blind-change-under-a-replaced-view.md)
- [X-97 to X-100: A role with no privilege took a node's budgets from all others](x-97-one-role-takes-a-budget.md)
- [X-110, X-111: A change that a blind one overtook showed hidden values](x-110-a-change-that-a-blind-one-overtakes.md)
- [X-112: A busy role's small queries failed while their memory was free](x-112-small-queries-of-a-busy-role.md)
- [X-125 to X-127: Three more ways for a view to gain a column unseen](x-125-views-that-changed-their-columns-unseen.md)
- [X-128: A select list could not begin with a column or a table called `top`](x-128-a-column-called-top.md)
- [X-129: One role's statements kept every thread that plans queries](x-129-one-role-takes-every-planning-thread.md)
- [X-130 to X-133: Four places where a name in a view came to mean another column](x-130-names-that-a-views-text-hid.md)
- [X-134: `SELECT DISTINCT(t.*)` gave one column](x-134-a-wildcard-in-parentheses.md)
- [X-135: A role that waited for its turn kept the permits for large queries](x-135-permits-kept-while-waiting-for-a-turn.md)
- [X-136, X-140: A name in a view came to mean another column beside a semi join, or in a sort key after parentheses](x-136-scopes-that-are-not-sure.md)
- [X-137: `RETURNING (t.*)` and `ROW((t.*))` gave the row as one value](x-137-more-wildcards-in-parentheses.md)
- [X-138: `unnest` in `FROM` gives a table's rows as one column](x-138-unnest-of-rows.md)
- [X-139: A view needlessly keeps a column from being dropped or added (open)](x-139-needless-refusals-under-views.md)
- [X-141: A sort key after parentheses did not see the `WITH` inside them](x-141-a-with-inside-parentheses.md)
- [X-142: An old view with `(t.*)` changes when it is dumped and restored](x-142-an-old-wildcard-in-a-dump.md)
- [X-143: Two rare forms with parentheses fail (open)](x-143-two-forms-with-parentheses.md)
- [X-144: A reader's error quoted a row that its view hides](x-144-an-error-quotes-a-hidden-row.md)
- [A forced shuffle is hedged, so a test waits for a retry that never comes](forced-shuffle-is-hedged.md)
- [One call of a function goes on after its cancel (part of X-6)](long-calls-go-on-after-cancel.md)
- [A nested-loop join counts its strings eight times](nested-loop-join-overcounts-strings.md)
- [A test of replica groups counts hedges as workers](roster-test-counts-hedges.md)
- [A test of what a scan fetches races a split](scan-test-races-a-split.md)
- [`silt up` waits five minutes for a log that has stopped](silt-up-misses-a-log-that-stops.md)
